package execution_test

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
)

const (
	registerTable = 7
	logTable      = 8
	codeEmpty     = protocol.LastFailureCode
)

// registers is a second Application. Its payloads have 3 bytes: "s" stores a byte in a register, "x"
// exchanges two registers, and "l" appends a register to a log.
type registers struct{}

func makeByteKey(table, id byte) state.Key { return contract.MakeKey(table, uint64(id), 0, 0) }

func (registers) DeclareOperation(transaction *protocol.Transaction, declaration *contract.Declaration) bool {
	payload := transaction.Payload
	switch {
	case len(payload) != 3:
		return false
	case payload[0] == 's':
		declaration.AddInput(makeByteKey(registerTable, payload[1]), contract.AccessWrite)
	case payload[0] == 'x':
		declaration.AddInput(makeByteKey(registerTable, payload[1]), contract.AccessWrite)
		declaration.AddInput(makeByteKey(registerTable, payload[2]), contract.AccessWrite)
	case payload[0] == 'l':
		declaration.AddInput(makeByteKey(registerTable, payload[1]), contract.AccessRead)
		declaration.AddInput(makeByteKey(logTable, payload[2]), contract.AccessAllocate)
	default:
		return false
	}
	return true
}

func (registers) RunOperation(host contract.Host, transaction *protocol.Transaction, _ contract.Environment) protocol.Code {
	kind, key, argument := transaction.Payload[0], makeByteKey(registerTable, transaction.Payload[1]), transaction.Payload[2]
	switch otherKey := makeByteKey(registerTable, argument); {
	case kind == 's':
		host.Write(key, []byte{argument})
	case !host.Exists(key) || kind == 'x' && !host.Exists(otherKey):
		return codeEmpty
	case kind == 'x':
		value, otherValue := host.Read(key), host.Read(otherKey)
		host.Write(key, bytes.Clone(otherValue))
		host.Write(otherKey, bytes.Clone(value))
	default:
		host.Allocate(makeByteKey(logTable, argument), math.MaxUint64, bytes.Clone(host.Read(key)))
	}
	return protocol.CodeNone
}

func (registers) MakeAllocatedKey(counter state.Key, index uint64) state.Key {
	return contract.MakeKey(logTable, uint64(counter[8]), 1, index)
}

func (registers) RunMigrationStep(contract.MigrationState, int) bool { return true }

func (registers) FinishChunk(contract.FinishedChunk, protocol.RulesVersion, uint64, uint64, bool) {}

func (registers) FindDerivedKey(key state.Key) (state.Key, bool) { return key, false }

func (registers) AppendReferencedKeys(keys []state.Key, _ state.Key, _ []byte) []state.Key {
	return keys
}

type countingRegisters struct {
	registers
	runCount atomic.Int64
}

func (r *countingRegisters) RunOperation(host contract.Host, transaction *protocol.Transaction, rules contract.Environment) protocol.Code {
	r.runCount.Add(1)
	return r.registers.RunOperation(host, transaction, rules)
}

func generateRegisterScenario(seed uint64) *scenario {
	random := rand.New(rand.NewPCG(seed, 0))
	s := &scenario{application: registers{}, accountCount: 4, balance: 1000, committee: newCommittee(protocol.Parameters{
		RulesVersion: protocol.LatestRules, Work: 2000, Fee: 1, ChunkTransactions: 16, CongestionLimit: 2 + random.IntN(6),
	})}
	for height := range uint64(3) {
		var transactions []protocol.RawTransaction
		for index := range uint64(40) {
			// A payload that starts with 1 is a transfer of the marketplace, and malformed here.
			payload := []byte{"sxxxl\x01"[random.IntN(6)], byte(random.IntN(6)), byte(random.IntN(6))}
			transaction := protocol.Transaction{ChainID: s.committee.ChainID, Account: index % 4, Nonce: 40*height + index, ExpiryMs: math.MaxUint64, Payload: payload}
			transactions = append(transactions, transaction.Sign(keys[0]))
		}
		s.blocks = append(s.blocks, makeBlock(height+1, 8, transactions))
	}
	return s
}

func TestSecondApplicationRunsThroughEngineWorkersAndVerifiers(t *testing.T) {
	codeCounts, remote := map[protocol.Code]int{}, new(countingRegisters)
	for seed := range uint64(12) {
		s := generateRegisterScenario(seed)
		s.workerApplication = remote
		c, reference := newCluster(t, s, seed, 2), s.newReference(t)
		for _, next := range s.blocks {
			if seed%2 == 0 {
				c.speculateBlock(next)
				c.world.RunFor(time.Duration(seed) * time.Millisecond)
			}
			output := c.executeBlock(t, next)
			reference.checkOutput(t, next, output)
			result := &output.Executed.Result
			for index, effects := range output.Executed.Effects {
				if _, err := execution.VerifyChunk(registers{}, s.committee, &result.Header, &result.Chunks[index], output.ChunkData[index]); err != nil {
					t.Fatalf("seed=%d: %v", seed, err)
				}
				if _, err := execution.VerifyChunk(market.Application{}, s.committee, &result.Header, &result.Chunks[index], output.ChunkData[index]); !errors.Is(err, execution.ErrWrongChunk) {
					t.Fatalf("seed=%d: error=%v with another application, expected ErrWrongChunk", seed, err)
				}
				for _, outcome := range effects.Outcomes {
					codeCounts[outcome.Reason]++
				}
			}
		}
	}
	for _, code := range []protocol.Code{protocol.CodeNone, codeEmpty, protocol.CodeMalformed, protocol.CodeCongested} {
		if codeCounts[code] == 0 {
			t.Errorf("codeCounts=%v lacks code %d", codeCounts, code)
		}
	}
	if remote.runCount.Load() == 0 {
		t.Error("the workers ran no operation")
	}
}
