package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
)

func TestOperatorShares(t *testing.T) {
	var genesis protocol.Genesis
	for _, operator := range []string{"", "Bolt", "\x1b[2J", "Bolt"} {
		genesis.Consensus = append(genesis.Consensus, protocol.Member{OperatorInfo: protocol.OperatorInfo{Operator: operator}})
	}
	var output strings.Builder
	printOperatorShares(&output, genesis.GetMembers)
	require.Contains(t, output.String(), `consensus   4 nodes
     2  50.0% "Bolt", MORE THAN f=1
     1  25.0% without an operator name
     1  25.0% "\x1b[2J"
`)
}
