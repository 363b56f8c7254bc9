package contract_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	p "github.com/remint/remint/internal/protocol"
)

const lifetimeMs = 300_000

// nonceStore holds the nonces of account 0.
type nonceStore map[state.Key][]byte

func (s nonceStore) getValue(key state.Key) []byte { return s[key] }

func (s nonceStore) getStatus(nonce uint64) contract.NonceStatus {
	return contract.LookUpNonce(s.getValue, 0, nonce)
}

func (s nonceStore) useNonce(t *testing.T, transaction *p.Transaction, timeMs uint64) {
	contract.UseNonce(s.getValue, func(key state.Key, value []byte) {
		if s[key] = slices.Clone(value); len(value) == 0 || len(value) > state.MaxValueBytes {
			t.Fatalf("key %x has %d bytes, expected 1 to %d", key, len(value), state.MaxValueBytes)
		}
	}, nil, transaction, timeMs)
}

func TestNoncesMatchModel(t *testing.T) {
	for seed := range uint64(24) {
		random := rand.New(rand.NewPCG(seed, 0))
		// With the highest shift, all words share one path and overflow its last level.
		wordCount, wordShift, stepMs := uint64(4)<<(seed%4*3), 8+seed%3*10, uint64(2000)<<(seed%5*2)
		store, latestUses, timeMs := nonceStore{}, map[uint64]*p.Transaction{}, uint64(0)
		var executed []*p.Transaction
		for range 3000 {
			timeMs += random.Uint64N(stepMs)
			next := &p.Transaction{
				Nonce: random.Uint64N(wordCount)<<wordShift | random.Uint64N(16)*17, ExpiryMs: timeMs + random.Uint64N(lifetimeMs), HasExpiringNonce: random.IntN(200) > 0,
			}
			previous, isUsed := latestUses[next.Nonce], store.getStatus(next.Nonce).IsUsed
			isRetained := previous != nil && (!previous.HasExpiringNonce || timeMs <= previous.ExpiryMs+contract.NonceRetentionMs)
			if isUsed && previous == nil || !isUsed && isRetained {
				t.Fatalf("seed=%d: IsUsed=%t at timeMs=%d after %+v", seed, isUsed, timeMs, previous)
			}
			if !isUsed {
				store.useNonce(t, next, timeMs)
				latestUses[next.Nonce], executed = next, append(executed, next)
			}
			earlier := executed[random.IntN(len(executed))]
			declared := &contract.DeclaredTransaction{CheckedTransaction: p.CheckedTransaction{Transaction: *earlier}}
			status := store.getStatus(earlier.Nonce)
			isEvictedEarly := status.HorizonMs > 0 && status.HorizonMs+contract.NonceRetentionMs > timeMs
			if !status.MayHaveExecuted(declared) || isEvictedEarly {
				t.Fatalf("seed=%d: status=%+v at timeMs=%d for the executed %+v", seed, status, timeMs, earlier)
			}
		}
	}
}

func TestOneInstancePerTransactionReachesConstantState(t *testing.T) {
	const hourMs = 3_600_000
	for hourlyCount, maxKeyCount := range map[uint64]int{10: 1, 100: 17, 1000: 273} {
		random, store := rand.New(rand.NewPCG(1, 0)), nonceStore{}
		for timeMs := uint64(0); timeMs < 100*hourMs; timeMs += hourMs / hourlyCount {
			store.useNonce(t, &p.Transaction{Nonce: random.Uint64(), ExpiryMs: timeMs + lifetimeMs, HasExpiringNonce: true}, timeMs)
		}
		if len(store) > maxKeyCount {
			t.Errorf("%d keys after 100 hours with %d instances each, expected at most %d", len(store), hourlyCount, maxKeyCount)
		}
	}
}

// A client that knows only transaction format 1 concludes from the word that its transaction never executed.
func TestPermanentNonceIsAlwaysInItsWord(t *testing.T) {
	store := nonceStore{}
	store.useNonce(t, &p.Transaction{Nonce: 1, HasExpiringNonce: true}, 0)
	store.useNonce(t, &p.Transaction{Nonce: 2}, 0)
	store.useNonce(t, &p.Transaction{Nonce: 1000, ExpiryMs: 1 << 50, HasExpiringNonce: true}, 1<<50)
	if word := store[contract.MakeNonceKey(0, 2)]; !contract.IsNonceUsed(word, 2) {
		t.Errorf("word=%x, expected the bit of nonce 2", word)
	}
}

func FuzzNonceBucket(f *testing.F) {
	f.Add([]byte{1, 5, 9, 1, 3}, uint64(1280))
	f.Add(slices.Repeat([]byte{0xff, 0xff, 0x7f}, 341), uint64(math.MaxUint64))
	f.Fuzz(func(t *testing.T, value []byte, nonce uint64) {
		store := nonceStore{contract.MakeNonceBucketKey(0, nonce, 0): value}
		if store.useNonce(t, &p.Transaction{Nonce: nonce, ExpiryMs: math.MaxUint64, HasExpiringNonce: true}, 1<<40); !store.getStatus(nonce).IsUsed {
			t.Fatalf("nonce %d is unused after UseNonce on bucket %x", nonce, value)
		}
	})
}
