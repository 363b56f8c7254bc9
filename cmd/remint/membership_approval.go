package main

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

// approvalFlags are the flags of every command that approves a proposal.
type approvalFlags struct {
	state       *stateFlags
	absentNames []string
}

func addApprovalFlags(command *cobra.Command) *approvalFlags {
	a := &approvalFlags{state: addStateFlags(command)}
	command.Flags().StringSliceVar(&a.absentNames, "absent", nil,
		"the `NAME` of a consensus node that is known to be down, or of a leaving executor whose blocks are given up (repeatable)")
	return a
}

// findAbsentKeys returns the node keys of absentNames, which must be at most f consensus nodes that stay in change, and
// executors that leave.
func (a *approvalFlags) findAbsentKeys(
	committee *protocol.Committee, change *protocol.Change,
) ([]eddsa.PublicKey, error) {
	holders := committee.Changes().ListNextMembers(change, peer.Consensus)
	var nodeKeys, executorKeys []eddsa.PublicKey
	for _, name := range a.absentNames {
		nodeKey, found := findNodeKey(committee, name)
		if found && protocol.FindKey(committee.Executors, nodeKey) >= 0 && slices.Contains(change.Leaving, nodeKey) {
			executorKeys = append(executorKeys, nodeKey)
			continue
		}
		if !found || protocol.FindKey(holders, nodeKey) < 0 {
			return nil, fmt.Errorf("absent=%q, expected the name or node key of a consensus node of epoch %d "+
				"that does not leave, or of an executor that does",
				name, committee.Epoch)
		}
		if !slices.Contains(nodeKeys, nodeKey) {
			nodeKeys = append(nodeKeys, nodeKey)
		}
	}
	faultBound := peer.ComputeFaultBound(len(holders))
	if len(nodeKeys) > faultBound {
		return nil, fmt.Errorf("--absent names %d consensus nodes, expected at most f=%d", len(nodeKeys), faultBound)
	}
	return append(nodeKeys, executorKeys...), nil
}
