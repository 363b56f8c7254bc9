package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/testing/ledgertest"
)

// Under rules version 6, a second transaction would end the key's orders.
func TestRepeatedLimitsAreSentOnlyIfTheyWereUndone(t *testing.T) {
	flags := " --dev-account 3 --public-key " + client.GenerateKey().Public().String()
	line := "add-limited-key --daily-limit 20 --permissions list_item,sponsor" + flags
	for name, isUndone := range map[string]bool{"undone": true, "still in effect": false} {
		t.Run(name, func(t *testing.T) {
			f := newLedgerFixture(t, ledgertest.NewWithRules(protocol.Rules6), ledgertest.Faults{})
			first := f.interruptWallet(line)
			if f.ledger.Seal(first.Bytes()); isUndone {
				f.runWallet("add-limited-key --daily-limit 21 --permissions list_item,sponsor"+flags, false, "ok")
			}
			output, err := f.executeWallet(t.Context(), line)
			require.NoError(t, err)
			require.Equal(t, isUndone, findTransactionID(output) != first.ID().String(), output)
		})
	}
}
