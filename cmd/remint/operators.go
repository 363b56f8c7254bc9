package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

func addOperatorFlags(command *cobra.Command, info *protocol.OperatorInfo, defaultText string) {
	command.Flags().StringVar(&info.Operator, "operator", "", "the public `NAME` of the party that runs the node (default: "+defaultText+")")
	command.Flags().StringVar(&info.Contact, "contact", "", "the public `ADDRESS` at which to reach that party in an outage (default: "+defaultText+")")
}

// formatOperator quotes the untrusted text of info, which escapes control characters. The result is empty or
// begins with a space.
func formatOperator(info protocol.OperatorInfo) string {
	if info == (protocol.OperatorInfo{}) {
		return ""
	}
	return fmt.Sprintf(" operator=%q contact=%q", info.Operator, info.Contact)
}

// printOperatorShares prints how many members of each role each operator runs, in descending order.
func printOperatorShares(output io.Writer, listMembers func(peer.Role) []protocol.Member) {
	for role := range peer.Gateway {
		members, nodeCounts := listMembers(role), map[string]int{}
		for _, member := range members {
			nodeCounts[member.Operator]++
		}
		fmt.Fprintf(output, "%-11s %d nodes\n", role, len(members))
		compareShares := func(a, b string) int { return cmp.Or(nodeCounts[b]-nodeCounts[a], cmp.Compare(a, b)) }
		for _, operator := range slices.SortedFunc(maps.Keys(nodeCounts), compareShares) {
			label, nodeCount := strconv.Quote(operator), nodeCounts[operator]
			if faultBound := peer.ComputeFaultBound(len(members)); operator == "" {
				label = "without an operator name"
			} else if nodeCount > faultBound {
				label += fmt.Sprintf(", MORE THAN f=%d", faultBound)
			}
			fmt.Fprintf(output, "  %4d %5.1f%% %s\n", nodeCount, 100*float64(nodeCount)/float64(len(members)), label)
		}
	}
}
