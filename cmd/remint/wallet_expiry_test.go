package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/testing/ledgertest"
)

// sealTransfer seals a transfer of account at offset from now, followed by some empty heights.
func (f walletFixture) sealTransfer(account uint64, offset time.Duration) {
	f.ledger.SetClockOffset(offset)
	signer := f.openClient()
	key, err := signer.DeriveDevelopmentKey(account)
	require.NoError(f, err)
	transaction, err := signer.SignWithExpiry(account, key, client.Transfer(9, 1), time.Now().Add(offset+time.Minute))
	require.NoError(f, err)
	f.ledger.Seal(transaction.Bytes())
	for range 10 {
		f.ledger.Seal()
	}
}

func TestRepeatedCommandReadsAnEvictedNonceAtItsExpiry(t *testing.T) {
	for name, test := range map[string]struct {
		isExecuted bool
		// firstHeight is the lowest height that the gateway has. The transaction expires after height 7.
		firstHeight uint64
		expected    string
		balance     uint64
	}{
		"lost":                  {false, 1, "ok", 1_000_005},
		"lost, pruned before":   {false, 7, "ok", 1_000_005},
		"lost, pruned after":    {false, 25, "the earlier run has no receipt", 1_000_000},
		"executed":              {true, 1, "the earlier run has no receipt", 1_000_005},
		"executed, then pruned": {true, 25, "the earlier run has no receipt", 1_000_005},
	} {
		t.Run(name, func(t *testing.T) {
			f := newWalletFixture(t, ledgertest.Faults{})
			first := f.interruptWallet(repeatedTransfer)
			for range 5 {
				f.ledger.Seal()
			}
			if test.isExecuted {
				f.ledger.Seal(first.Bytes())
			} else {
				f.ledger.Seal()
			}
			// The second transfer evicts the first, whose expiry follows that of the command.
			f.sealTransfer(1, 2*client.DefaultLifetime)
			f.sealTransfer(1, 3*client.NonceRetention)
			repeating := f.withGateway(f.ledger.NewHistoryHandler(ledgertest.Faults{HidesExecution: true}, test.firstHeight))
			repeating.runWallet(repeatedTransfer, test.expected != "ok", test.expected)
			f.requireBalance(2, test.balance)
		})
	}
}
