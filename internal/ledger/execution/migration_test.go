package execution_test

import (
	"encoding/binary"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
)

// makeUpgradedCommittee returns the epoch in which a ledger with a genesis of protocol.Rules5 has the rules of committee.
func makeUpgradedCommittee(committee *protocol.Committee) *protocol.Committee {
	previous, next := *committee, *committee
	previous.Parameters.RulesVersion = protocol.Rules5
	next.Epoch, next.Previous, next.Transition = 1, &previous, new(protocol.Transition)
	return &next
}

// itemCounter is registers with a migration that counts the items, which it finds with Seek.
type itemCounter struct{ registers }

var itemCountKey, itemCursorKey = makeByteKey(9, 0), makeByteKey(9, 1)

func (itemCounter) RunMigrationStep(s contract.MigrationState, budget int) (isFinished bool) {
	for range budget {
		key, isFound := s.Seek(market.MakeItemKey(0, contract.GetCounter(s.Get(itemCursorKey))))
		_, serial, isItem := market.ParseItemKey(key)
		if !isFound || !isItem {
			return true
		}
		s.Set(itemCountKey, contract.EncodeCounter(contract.GetCounter(s.Get(itemCountKey))+1))
		s.Set(itemCursorKey, contract.EncodeCounter(serial+1))
	}
	return false
}

func TestMigrationRunsOneVerifiedStepInEachBlock(t *testing.T) {
	const itemCount = 300
	s := generateRegisterScenario(1)
	s.application, s.accountCount, s.committee = itemCounter{}, itemCount, makeUpgradedCommittee(s.committee)
	c, reference := newCluster(t, s, 1, 0), s.newReference(t)
	for index, next := range append(s.blocks, makeBlock(4, 8, s.blocks[0].batches[0].Transactions)) {
		output := c.executeBlock(t, next)
		reference.checkOutput(t, next, output)
		values, result := reference.ledger.Values, &output.Executed.Result
		require.EqualValues(t, min(128*(index+1), itemCount), contract.GetCounter(values[itemCountKey]))
		require.Equal(t, index >= 2, contract.IsMigrationFinished(values[contract.MakeMigrationKey()]))
		for chunkIndex := range result.Chunks {
			verifyChunk := func(application execution.Application) error {
				_, err := execution.VerifyChunk(application, s.committee, &result.Header, &result.Chunks[chunkIndex], output.ChunkData[chunkIndex])
				return err
			}
			require.NoError(t, verifyChunk(itemCounter{}))
			require.Equal(t, chunkIndex == 0 && index <= 2, verifyChunk(registers{}) != nil, "height=%d chunk=%d", index+1, chunkIndex)
		}
	}
}

// seekingMigration is finished at once if no key follows start.
type seekingMigration struct {
	registers
	start     state.Key
	skipsSeek bool
}

func (m seekingMigration) RunMigrationStep(s contract.MigrationState, _ int) (isFinished bool) {
	if s.Get(m.start); m.skipsSeek {
		return true
	}
	_, isFound := s.Seek(m.start)
	return !isFound
}

func TestVerifierRejectsAMigrationStepThatHidesASuccessor(t *testing.T) {
	s, start := generateRegisterScenario(1), contract.MakeKey(contract.TableAccount, 100, 200, 0)
	s.application, s.accountCount = seekingMigration{start: start, skipsSeek: true}, 300
	s.committee = makeUpgradedCommittee(s.committee)
	output := s.executeBlocks(t)[0]
	result := &output.Executed.Result
	_, err := execution.VerifyChunk(seekingMigration{start: start}, s.committee, &result.Header, &result.Chunks[0], output.ChunkData[0])
	require.ErrorIs(t, err, state.ErrMissingProof)
}

// BenchmarkMigrationStep verifies a full chunk of transfers without a step, and with one after half of the keys are migrated.
func BenchmarkMigrationStep(b *testing.B) {
	const accountCount = 1 << 20
	accounts := make([]contract.Account, accountCount)
	for id := range accounts {
		accounts[id] = contract.Account{PublicKey: keys[0].Public(), Balance: 100}
		if id%(accountCount/protocol.MaxBatchTransactions) != 0 {
			binary.BigEndian.PutUint64(accounts[id].PublicKey[:], uint64(id))
		}
	}
	committee := newCommittee(protocol.GetDefaultParameters())
	committee.Parameters.Work = 1000
	upgraded := makeUpgradedCommittee(committee)
	trie, err := market.BuildGenesisState(accounts, true)
	require.NoError(b, err)
	height := uint64(0)
	executeBlock := func(committee *protocol.Committee, transactionCount uint64) *execution.Output {
		height++
		var transactions []protocol.RawTransaction
		for index := range transactionCount {
			transaction := protocol.Transaction{
				ChainID: committee.ChainID, Account: index * accountCount / protocol.MaxBatchTransactions, Nonce: height, ExpiryMs: math.MaxUint64,
				Payload: market.Operation{Kind: market.Transfer, To: index * 7919}.Encode(),
			}
			transactions = append(transactions, transaction.Sign(keys[0]))
		}
		next := makeBlock(height, protocol.MaxBatchTransactions, transactions)
		return execution.ExecuteBlock(market.Application{}, committee, trie, &protocol.ResultHeader{Height: height - 1, StateRoot: trie.Root()}, next.block, nil, next.batches)
	}
	for range accountCount / 2 / contract.MaxMigrationBudget {
		executeBlock(upgraded, 1)
	}
	for _, chunk := range []struct {
		name             string
		committee        *protocol.Committee
		transactionCount uint64
	}{{"full", committee, 128}, {"full with a step", upgraded, 128}, {"filler with a step", upgraded, 1}} {
		output := executeBlock(chunk.committee, chunk.transactionCount)
		b.Run(chunk.name, func(b *testing.B) {
			for result := &output.Executed.Result; b.Loop(); {
				_, err := execution.VerifyChunk(market.Application{}, chunk.committee, &result.Header, &result.Chunks[0], output.ChunkData[0])
				require.NoError(b, err)
			}
			b.ReportMetric(float64(len(output.ChunkData[0])), "bytes/chunk")
		})
	}
}
