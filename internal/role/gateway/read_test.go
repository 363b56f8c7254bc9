package gateway_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/role/gateway"
)

func TestReadsAreProvenAtEveryHeight(t *testing.T) {
	n := newNetwork(t, keyedAccountCount)
	g := n.addGateway(gateway.Start)
	const amount = 9
	transferCounts := map[uint64]uint64{}
	for nonce := uint64(0); nonce < 6; nonce += 2 {
		for _, update := range n.submitAndWait(g, n.signTransfer(1, nonce, amount), n.signTransfer(1, nonce+1, amount)) {
			transferCounts[update.Height]++
		}
	}
	// The keys are rewritten, inserted, never written and absent.
	keys := []state.Key{contract.MakeAccountKey(1), contract.MakeNonceKey(1, 0), contract.MakeAccountKey(2), contract.MakeAccountKey(1 << 40)}
	sealedHeight, expectedBalance := g.GetStatus().Seal.Header.Height, uint64(devkeys.AccountBalance)
	for height := range sealedHeight + 1 {
		_, values, err := g.ReadValues(keys, &height)
		require.NoError(t, err)
		for index, value := range values {
			if proven, err := n.verifyValue(value.Proof, keys[index], height); err != nil || !bytes.Equal(proven, value.Value) {
				t.Fatalf("key %d at height %d has value %x but proves %x; error: %v", index, height, value.Value, proven, err)
			}
		}
		expectedBalance -= transferCounts[height] * (amount + n.committee.Parameters.Fee)
		if balance := contract.GetCounter(values[0].Value); balance != expectedBalance {
			t.Fatalf("balance=%d at height %d, expected %d", balance, height, expectedBalance)
		}
	}
	if _, _, err := g.ReadValues(keys, new(sealedHeight+1)); !errors.Is(err, gateway.ErrNotSealed) {
		t.Fatalf("error %v above the sealed height, expected ErrNotSealed", err)
	}
}

// BenchmarkReadValues measures single-key reads of random accounts, on one core.
func BenchmarkReadValues(b *testing.B) {
	const accountCount = 1 << 20
	g, random := newNetwork(b, accountCount).addGateway(gateway.Start), rand.New(rand.NewPCG(1, 1))
	b.ReportAllocs()
	for b.Loop() {
		_, values, err := g.ReadValues([]state.Key{contract.MakeAccountKey(random.Uint64N(accountCount))}, nil)
		if err != nil {
			b.Fatal(err)
		}
		b.SetBytes(int64(len(values[0].Proof)))
	}
}
