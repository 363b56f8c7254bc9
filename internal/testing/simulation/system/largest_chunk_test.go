//go:build fakecrypto

package system

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/consensus/simplex"
	"github.com/remint/remint/internal/runtime/node"
)

// appendAtFullDepth appends key and a sibling for each of its bits, which maximizes its proof.
func appendAtFullDepth(entries []state.Entry, key state.Key, value []byte) []state.Entry {
	entries = append(entries, state.Entry{Key: key, Leaf: state.Leaf{Value: value}})
	for bit := range 8 * state.KeySize {
		sibling := key
		sibling[bit/8] ^= 0x80 >> (bit % 8)
		entries = append(entries, state.Entry{Key: sibling, Leaf: state.Leaf{Value: value[:min(len(value), 40)]}})
	}
	return entries
}

// makeDeepResales returns a full chunk of unsigned transactions and their state. A resale has the longest
// paths of any operation: three accounts, a nonce word, a drop and an item. Transfers of items follow the most resales
// that a chunk admits. No two share a key.
func makeDeepResales(key eddsa.PublicKey) (transactions []protocol.Transaction, entries []state.Entry) {
	random := rand.New(rand.NewPCG(1, 1))
	for index := range protocol.MaxChunkTransactions {
		buyer, seller, creator, nonce := random.Uint64(), random.Uint64(), random.Uint64(), random.Uint64()|0xff
		operation := market.Operation{Kind: market.BuyItem, Drop: random.Uint64(), Serial: random.Uint64(), MaxPrice: math.MaxUint64}
		for _, account := range []uint64{buyer, seller, creator} {
			entries = appendAtFullDepth(entries, contract.MakeAccountKey(account), contract.Account{PublicKey: key, Balance: accountBalance}.Encode())
		}
		drop := market.Drop{Creator: creator, Supply: math.MaxUint64, RoyaltyBps: 1000, Metadata: make([]byte, market.MaxMetadataBytes)}
		entries = appendAtFullDepth(entries, market.MakeDropKey(operation.Drop), drop.Encode())
		entries = appendAtFullDepth(entries, market.MakeItemKey(operation.Drop, operation.Serial), market.Item{Owner: seller, Listed: true, Price: 100}.Encode())
		sender := buyer
		if index >= protocol.MaxChunkLogRecords {
			sender, operation = seller, market.Operation{Kind: market.TransferItem, Drop: operation.Drop, Serial: operation.Serial, To: buyer}
		}
		entries = appendAtFullDepth(entries, contract.MakeNonceKey(sender, nonce), contract.AppendUsedNonce(nil, nil, nonce-1))
		transactions = append(transactions, protocol.Transaction{Account: sender, Nonce: nonce, ExpiryMs: math.MaxUint64, Payload: operation.Encode()})
	}
	slices.SortFunc(entries, func(a, b state.Entry) int { return state.CompareKeys(a.Key, b.Key) })
	return transactions, slices.CompactFunc(entries, func(a, b state.Entry) bool { return a.Key == b.Key })
}

func TestLargestChunkIsSealed(t *testing.T) {
	const minChunkBytes = 4400 << 10
	key := eddsa.NewPrivateKey([32]byte{1})
	transactions, entries := makeDeepResales(key.Public())
	for name, dropsPushes := range map[string]bool{"pushed": false, "pulled": true} {
		t.Run(name, func(t *testing.T) {
			_, err := runScenario(0, nil, func(r *run) error {
				chunkBytes := 0
				r.addFilter(func(_ peer.ID, message node.Message) bool {
					switch message := message.(type) {
					case *simplex.Proposal:
						// The leader may get the two certificates one after the other.
						return message.Block.Header.OrderedTransactions == protocol.MaxBatchTransactions
					case *protocol.ChunkPush:
						if !dropsPushes {
							chunkBytes = max(chunkBytes, len(message.Data))
						}
						return dropsPushes
					case *protocol.ChunkReply:
						chunkBytes = max(chunkBytes, len(message.Data))
					}
					return false
				})
				r.client = startClient(r, 0)
				if _, err := r.runUntil(func() bool { return false }, warmUpDuration); err != nil {
					return err
				}
				// The gateway's admission would split the batch, so the first copy goes to a collector. One block orders both batches.
				var group []*submission
				var encodings []protocol.RawTransaction
				for _, transaction := range transactions {
					transaction.ChainID = r.committee.ChainID
					group = append(group, &submission{raw: transaction.Sign(key), nonce: nonceKey{transaction.Account, transaction.Nonce}})
					encodings = append(encodings, group[len(group)-1].raw)
				}
				for batch := range slices.Chunk(encodings, protocol.MaxBatchTransactions) {
					r.client.gateways[0].Env().Send(&protocol.SubmitRequest{Transactions: batch}, peer.ID{Role: peer.Collector})
				}
				if _, err := r.runUntil(func() bool { return len(r.checker.reference.executions) > 0 }, livenessTimeout); err != nil {
					return err
				}
				r.client.pendingCount += len(group)
				r.client.submitGroup(group)
				if _, err := r.runUntil(func() bool { return r.client.pendingCount == 0 }, livenessTimeout); err != nil {
					return err
				}
				for _, s := range group {
					if executed, found := r.checker.reference.executions[s.nonce]; !s.isAnswered || !found || executed.outcome.Reason != protocol.CodeNone {
						return fmt.Errorf("isAnswered=%t and outcome=%+v for %+v, expected a success", s.isAnswered, executed.outcome, s.nonce)
					}
				}
				if t.Logf("the largest chunk has %d bytes", chunkBytes); chunkBytes < minChunkBytes {
					return fmt.Errorf("the largest chunk has %d bytes, expected at least %d", chunkBytes, minChunkBytes)
				}
				return nil
			}, func(r *run) {
				r.isFaultFree, r.extraEntries, r.chunkTransactions = true, entries, protocol.MaxBatchTransactions
				r.size = devkeys.Size{Clusters: 2, ClusterSize: 3, Consensus: 4, Executors: 4, Verifiers: 4}
				r.windowTransactions = protocol.GetDefaultParameters().WindowTransactions
			})
			require.NoError(t, err)
		})
	}
}
