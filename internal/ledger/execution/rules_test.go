package execution_test

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	p "github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

// Commit 198a0f1, which knows only rules version 1, computed the expected ID from the same transactions.
// They conflict heavily, and include the forms of version 2 and keys of small order.
func TestRules1GivesTheReleasedResults(t *testing.T) {
	data, err := os.ReadFile("testdata/rules-1-transactions.bin")
	require.NoError(t, err)
	var transactions []p.RawTransaction
	require.NoError(t, wire.Decode(data, wire.Func(func(c *wire.Codec) { wire.List(c, &transactions, len(data)) })))
	// An absent RulesVersion means 1.
	s := &scenario{accountCount: 6, balance: 150, committee: newCommittee(p.Parameters{Work: 2, Fee: 1, ChunkTransactions: 64, CongestionLimit: 2})}
	for group := range slices.Chunk(transactions, 100) {
		s.blocks = append(s.blocks, makeBlock(uint64(len(s.blocks)+1), 8, group))
	}
	outputs := s.executeBlocks(t)
	if actual, expected := outputs[len(outputs)-1].Executed.Result.Header.ComputeID().String(), "76a9b59a28e9413c1d2c6c002ad7650959ac43af6252c5becbc7117ccce28dd3"; actual != expected {
		t.Errorf("result ID %s, expected %s", actual, expected)
	}
}
