package execution_test

import (
	"bytes"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
)

const (
	orderTable = protocol.ActivationTable + 1
	noteField  = 100
)

// orders is an Application with deletable records, each of which holds an account. Its payloads have 3 bytes: a kind, the ID
// of a record and an argument. orderRuns lists the kinds.
type orders struct{ registers }

func makeNoteKey(account uint64) state.Key {
	return contract.MakeKey(contract.TableAccount, account, noteField, 0)
}

type orderRun func(host contract.Host, key state.Key, sender uint64, argument byte) (isSuccess bool)

var orderRuns = map[byte]orderRun{
	// Create.
	'c': func(host contract.Host, key state.Key, sender uint64, _ byte) bool {
		host.Write(key, contract.EncodeCounter(sender))
		return true
	},
	// Delete, and then fail for some arguments.
	'd': func(host contract.Host, key state.Key, _ uint64, argument byte) bool {
		host.Delete(key)
		return argument > 0 && !host.Exists(key)
	},
	// Move to another ID, which may be the same.
	'm': func(host contract.Host, key state.Key, _ uint64, argument byte) bool {
		value := bytes.Clone(host.Read(key))
		if host.Delete(key); len(value) > 0 {
			host.Write(makeByteKey(orderTable, argument), value)
		}
		return len(value) > 0
	},
	// Set the sender's note.
	'n': func(host contract.Host, _ state.Key, sender uint64, argument byte) bool {
		host.Write(makeNoteKey(sender), []byte{argument})
		return true
	},
	// Delete if the note of the record's account, a reference, is odd.
	'r': func(host contract.Host, key state.Key, _ uint64, _ byte) bool {
		note := host.Read(makeNoteKey(contract.GetCounter(host.Read(key))))
		host.Delete(key)
		return len(note) > 0 && note[0]%2 == 1
	},
	// Make an unsupported call.
	'u': func(host contract.Host, key state.Key, sender uint64, argument byte) bool {
		host.Delete(key)
		[]func(){
			func() { host.Write(key, nil) },
			func() { host.Amend(key, []byte{}) },
			func() { host.Write(key, make([]byte, contract.MaxRecordBytes+1)) },
			func() { host.Delete(contract.MakeAccountKey(sender)) },
			func() { host.Delete(contract.MakeActivationKey()) },
			func() { host.Allocate(key, math.MaxUint64, nil) },
		}[argument]()
		return true
	},
}

func (orders) DeclareOperation(transaction *protocol.Transaction, declaration *contract.Declaration) bool {
	payload := transaction.Payload
	declaration.AddInput(makeByteKey(orderTable, payload[1]), contract.AccessWrite)
	switch payload[0] {
	case 'm':
		declaration.AddInput(makeByteKey(orderTable, payload[2]), contract.AccessWrite)
	case 'n':
		declaration.AddInput(makeNoteKey(transaction.Account), contract.AccessWrite)
	case 'r':
		declaration.AddReference(noteField)
	}
	return true
}

func (orders) RunOperation(host contract.Host, transaction *protocol.Transaction, _ contract.Environment) protocol.Code {
	if payload := transaction.Payload; !orderRuns[payload[0]](host, makeByteKey(orderTable, payload[1]), transaction.Account, payload[2]) {
		return codeEmpty
	}
	return protocol.CodeNone
}

func generateOrderScenario(seed uint64) *scenario {
	const accountCount = 4
	random := rand.New(rand.NewPCG(seed, 0))
	s := &scenario{application: orders{}, accountCount: accountCount, balance: 1000, committee: newCommittee(protocol.Parameters{
		RulesVersion: protocol.LatestRules, Work: 500, Fee: 1, ChunkTransactions: 16, CongestionLimit: 2 + random.IntN(6),
	})}
	drawPayload := func() []byte {
		return []byte{"ccccdddmmnrru"[random.IntN(13)], byte(random.IntN(6)), byte(random.IntN(6))}
	}
	for height := range uint64(4) {
		var transactions []protocol.RawTransaction
		for index := range uint64(48) {
			nonce := 48*height + index
			// The padding of an atomic transaction must be in its batch.
			if len(transactions)%8 < 6 && random.IntN(6) == 0 {
				transactions = append(transactions, s.signPayloads(2, nonce, drawPayload(), drawPayload(), drawPayload())...)
				continue
			}
			transaction := protocol.Transaction{
				ChainID: s.committee.ChainID, Account: index % accountCount, Nonce: nonce, ExpiryMs: math.MaxUint64, Payload: drawPayload(),
			}
			transactions = append(transactions, transaction.Sign(keys[0]))
		}
		s.blocks = append(s.blocks, makeBlock(height+1, 8, transactions))
	}
	return s
}

func TestDeletionsAndReferencesMatchSequentialExecution(t *testing.T) {
	codeCounts, deletionCount := map[protocol.Code]int{}, 0
	for seed := range uint64(40) {
		s := generateOrderScenario(seed)
		c, reference := newCluster(t, s, seed, int(seed%3)), s.newReference(t)
		for _, next := range s.blocks {
			if seed%2 == 0 {
				c.speculateBlock(next)
				c.world.RunFor(time.Duration(seed) * time.Millisecond)
			}
			output := c.executeBlock(t, next)
			for _, outcome := range verifyOutput(t, reference, next, output) {
				codeCounts[outcome.Reason]++
			}
			for _, effects := range output.Executed.Effects {
				for _, write := range effects.Writes {
					if len(write.Value) == 0 {
						deletionCount++
						require.True(t, write.Old.Exists() && write.Key.IsDeletable(), "seed=%d: write=%v", seed, write)
					}
				}
			}
		}
	}
	require.Positive(t, deletionCount)
	require.Zero(t, codeCounts[protocol.CodeMissingPadding])
	for _, code := range []protocol.Code{protocol.CodeNone, codeEmpty, protocol.CodeUnsupportedCall, protocol.CodeCongested} {
		require.Positive(t, codeCounts[code], "code %d", code)
	}
}

func TestUnsupportedCallFailsTheOperationWithoutEffect(t *testing.T) {
	run := func(rules protocol.RulesVersion, payload []byte) (protocol.Code, bool) {
		s := generateOrderScenario(0)
		s.committee.Parameters.RulesVersion = rules
		var transactions []protocol.RawTransaction
		for nonce, payload := range [][]byte{{'c', 0, 0}, payload} {
			transaction := protocol.Transaction{ChainID: s.committee.ChainID, Nonce: uint64(nonce), ExpiryMs: math.MaxUint64, Payload: payload}
			transactions = append(transactions, transaction.Sign(keys[0]))
		}
		s.blocks = []testBlock{makeBlock(1, 8, transactions)}
		effects := s.executeBlocks(t)[0].Executed.Effects[0]
		_, isKept := protocol.SearchWrites(effects.Writes, makeByteKey(orderTable, 0))
		return effects.Outcomes[1].Reason, isKept
	}
	for argument := range byte(6) {
		code, isKept := run(protocol.Rules6, []byte{'u', 0, argument})
		require.True(t, code == protocol.CodeUnsupportedCall && isKept, "argument=%d: code=%s, isKept=%t", argument, code, isKept)
	}
	for rules, expected := range map[protocol.RulesVersion]protocol.Code{protocol.Rules5: protocol.CodeUnsupportedCall, protocol.Rules6: protocol.CodeNone} {
		code, isKept := run(rules, []byte{'d', 0, 1})
		require.Equal(t, expected, code)
		require.Equal(t, expected != protocol.CodeNone, isKept)
	}
}
