package execution_test

import (
	"errors"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

func TestVerifyChunkAcceptsOnlyHonestFields(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := generateScenario(rapid.Uint64().Draw(t, "seed"))
		// Only a chunk with enough work is verified on several threads.
		s.committee.Parameters.Work = rapid.SampledFrom([]uint64{2, 2, 2, 2500}).Draw(t, "work")
		for _, output := range s.executeBlocks(t) {
			header := &output.Executed.Result.Header
			for index, chunk := range output.Executed.Result.Chunks {
				data := output.ChunkData[index]
				if digest, err := execution.VerifyChunk(market.Application{}, s.committee, header, &chunk, data); err != nil || digest != output.WorkDigests[index] {
					t.Fatalf("height=%d chunk=%d: digest=%s error=%v, expected %s", header.Height, index, digest, err, output.WorkDigests[index])
				}
				fields := []*protocol.Hash{&chunk.DataHash, &chunk.BatchesHash, &chunk.StartRoot, &chunk.EndRoot, &chunk.OutcomesRoot, &chunk.WritesRoot, &chunk.WorkHash}
				fieldIndex, expected := rapid.IntRange(0, len(fields)-1).Draw(t, "fieldIndex"), execution.ErrWrongChunk
				if fields[fieldIndex][0] ^= 1; fieldIndex == 0 {
					expected = execution.ErrWrongData
				}
				if _, err := execution.VerifyChunk(market.Application{}, s.committee, header, &chunk, data); !errors.Is(err, expected) {
					t.Fatalf("height=%d chunk=%d fieldIndex=%d: error=%v, expected %v", header.Height, index, fieldIndex, err, expected)
				}
			}
		}
	})
}

// transferChunk is an honest chunk with one transfer from account 10 to account 40.
type transferChunk struct {
	scenario
	output *execution.Output
}

func newTransferChunk(t reporter) *transferChunk {
	s := scenario{committee: newCommittee(protocol.Parameters{Work: 2, Fee: 1, ChunkTransactions: 8, CongestionLimit: 4}), accountCount: 64, balance: 100}
	transaction := protocol.Transaction{
		ChainID: s.committee.ChainID, Account: 10, ExpiryMs: 2 * startTimeMs, Payload: market.Operation{Kind: market.Transfer, To: 40, Amount: 5}.Encode(),
	}
	s.blocks = []testBlock{makeBlock(1, 1, []protocol.RawTransaction{transaction.Sign(keys[0])})}
	return &transferChunk{s, s.executeBlocks(t)[0]}
}

// verifyData verifies the chunk with data in place of its own, and a DataHash that matches data.
func (c *transferChunk) verifyData(data []byte) error {
	chunk := c.output.Executed.Result.Chunks[0]
	chunk.DataHash = protocol.HashChunkData(data)
	_, err := execution.VerifyChunk(market.Application{}, c.committee, &c.output.Executed.Result.Header, &chunk, data)
	return err
}

func TestVerifyChunkRequiresExactProof(t *testing.T) {
	c := newTransferChunk(t)
	trie := buildGenesis(t, c.accountCount, c.balance)
	feePool, sender, nonces, recipient := contract.MakeFeePoolKey(), contract.MakeAccountKey(10), contract.MakeNonceKey(10, 0), contract.MakeAccountKey(40)
	for name, test := range map[string]struct {
		keys     []state.Key
		expected error
	}{
		"exact":             {[]state.Key{feePool, sender, nonces, recipient}, nil},
		"missing fee pool":  {[]state.Key{sender, nonces, recipient}, state.ErrMissingProof},
		"missing sender":    {[]state.Key{feePool, recipient}, state.ErrMissingProof},
		"missing recipient": {[]state.Key{feePool, sender, nonces}, state.ErrMissingProof},
		"padded":            {[]state.Key{feePool, sender, nonces, recipient, contract.MakeAccountKey(60)}, execution.ErrWrongChunk},
	} {
		if err := c.verifyData(wire.Encode(&protocol.ChunkData{Batches: c.blocks[0].batches, Proof: trie.Prove(test.keys)})); !errors.Is(err, test.expected) {
			t.Errorf("%s: error=%v, expected %v", name, err, test.expected)
		}
	}
}

func TestVerifyChunkRejectsEveryChangedByte(t *testing.T) {
	c := newTransferChunk(t)
	for index := range c.output.ChunkData[0] {
		data := slices.Clone(c.output.ChunkData[0])
		data[index] ^= 1
		if !errors.Is(c.verifyData(data), execution.ErrWrongChunk) || !errors.Is(c.verifyData(data[:index]), execution.ErrWrongChunk) {
			t.Errorf("data changed or truncated at index=%d: expected ErrWrongChunk", index)
		}
	}
}

func TestBuildChunkDataRepeatsTheExecutedData(t *testing.T) {
	for seed := range uint64(40) {
		s := generateScenario(seed)
		trie := buildGenesis(t, s.accountCount, s.balance)
		parent := &protocol.ResultHeader{StateRoot: trie.Root()}
		for _, output := range s.executeBlocks(t) {
			sealed := &protocol.SealedBlock{Block: output.Executed.Block, Effects: output.Executed.Effects}
			sealed.Record.Approved.Result = output.Executed.Result
			actual := execution.BuildChunkData(market.Application{}, s.committee, trie, parent, sealed)
			if parent = &output.Executed.Result.Header; !slices.EqualFunc(actual, output.ChunkData, slices.Equal) || trie.Root() != parent.StateRoot {
				t.Fatalf("seed=%d height=%d: the chunk data or the root differs from that of ExecuteBlock", seed, parent.Height)
			}
		}
	}
}

func FuzzVerifyChunk(f *testing.F) {
	c := newTransferChunk(f)
	f.Add(c.output.ChunkData[0])
	f.Fuzz(func(t *testing.T, data []byte) {
		if err := c.verifyData(data); (err == nil) != slices.Equal(data, c.output.ChunkData[0]) {
			t.Fatalf("data=%x: error=%v, expected nil for the honest data only", data, err)
		}
	})
}
