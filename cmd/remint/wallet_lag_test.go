package main

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/testing/knownissue"
	"github.com/remint/remint/internal/testing/ledgertest"
	"github.com/remint/remint/internal/tool/wallet"
)

func TestLaggingGatewayCreatesNoSecondAccountForAKeyFile(t *testing.T) {
	f := newWalletFixture(t, ledgertest.Faults{})
	f.ledger.Seal()
	key, err := wallet.CreateKeyFile("a.key")
	require.NoError(t, err)
	f.runWallet("create-account --dev-account 1 --public-key "+key.PublicKey.String(), false, "new_account=1000")
	output, err := f.withGateway(f.ledger.NewLaggingHandler()).executeWallet(t.Context(), "create-account --dev-account 2 --new-key a.key")
	if err == nil {
		knownissue.ExpectFailure(t, fmt.Errorf("the key of account 1000 has got another account: %s", output))
		return
	}
	require.ErrorContains(t, err, "can sign for account 1000 already")
	knownissue.ExpectFailure(t, nil)
}
