//go:build !fakecrypto

package membership

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/mutator"
	"github.com/remint/remint/internal/wire"
)

// The leaving member and an executor send messages with arbitrary fields during a replacement (I19).
func TestReplacementCompletesDespiteMutatedFields(t *testing.T) {
	counts := map[wire.MessageType]int{}
	for seed := range uint64(8) {
		f := newFixture(t, seed)
		fieldMutator := mutator.New(mutator.Config{
			Random: f.Random(),
			ListFaulty: func(peer.ID) []peer.ID {
				return []peer.ID{f.machines[0].ID(), f.executors[0].ID()}
			},
			Repair: func(_ peer.ID, message node.Message) {
				mutated, isUpdate := message.(*update)
				if isUpdate && mutated.proposal != nil {
					mutated.state.approvedID = mutated.proposal.ComputeID()
				}
			},
			AdmitMessage: func(_ peer.ID, message node.Message) bool {
				counts[message.Spec().Type]++
				return true
			},
		})
		f.wrapEnv = fieldMutator.WrapEnv
		for _, m := range slices.Concat(f.machines[1:], f.executors[1:]) {
			m.Restart()
		}
		f.approveProposal(f.makeReplacement(), 0, 1, 2, 3, 4, 5, 6)
		f.waitForQuorum(5 * time.Minute)
		f.RunFor(time.Minute)
		require.NotEmpty(t, f.getReport(3).Proposals)
	}
	declarations, err := mutator.ListDeclarations(".")
	require.NoError(t, err)
	for _, declaration := range declarations {
		require.NotZero(t, counts[declaration.Type], "mutations of the message type of %s", declaration.Position)
	}
}
