package main

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/testing/ledgertest"
	"github.com/remint/remint/internal/tool/wallet"
)

func (f walletFixture) findKeyFileAccount(path string) (uint64, error) {
	key, err := wallet.ReadKeyFile(path)
	require.NoError(f, err)
	return f.openClient().FindAccount(f.Context(), client.MakeAccountKey(key.PublicKey))
}

func (f walletFixture) startDueRecovery(account uint64) {
	f.runWallet(fmt.Sprintf("start-recovery --key recovery.key --account %d", account), false, "ok")
	f.ledger.SetClockOffset(time.Second)
}

func TestRetryCompletesAnInterruptedLink(t *testing.T) {
	for _, command := range []string{"add-key --dev-account 5", "rotate-key --dev-account 5", "finish-recovery --key recovery.key"} {
		f := newWalletFixture(t, ledgertest.Faults{})
		if command == "finish-recovery --key recovery.key" {
			f.runWallet("set-recovery --dev-account 5 --new-key recovery.key --delay-ms 1", false, "ok")
			f.startDueRecovery(5)
		}
		ctx, cancel := context.WithCancel(f.Context())
		handler := f.ledger.NewHistoryHandler(ledgertest.Faults{}, 1)
		// The first request after the key file has its account belongs to the link.
		interrupted := f.withGateway(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if key, err := wallet.ReadKeyFile("new.key"); err == nil && key.Account != nil {
				cancel()
				writer.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			handler.ServeHTTP(writer, request)
		}))
		line := command + " --new-key new.key --receipt receipt.json"
		output, err := interrupted.executeWallet(ctx, line)
		cancel()
		require.ErrorContains(t, err, "may not be linked", output)
		_, err = f.findKeyFileAccount("new.key")
		require.ErrorIs(t, err, client.ErrNoAccount)

		f.runWallet(line, false, "earlier_run=true")
		account, err := f.findKeyFileAccount("new.key")
		require.NoError(t, err)
		require.EqualValues(t, 5, account)
		f.runWallet(command+" --new-key new.key", true, "already belongs to account 5")
	}
}

func TestAdviceLinksARecoveredKeyOfAnAccountWithAThreshold(t *testing.T) {
	f := newWalletFixture(t, ledgertest.Faults{})
	f.runWallet("add-key --dev-account 5 --new-key lost.key", false, "ok")
	f.runWallet("set-recovery --dev-account 5 --new-key recovery.key --delay-ms 1", false, "ok")
	f.runWallet("set-threshold --dev-account 5 --threshold 2", false, "ok")
	f.startDueRecovery(5)
	lost, err := wallet.ReadKeyFile("lost.key")
	require.NoError(t, err)
	other, err := f.openClient().DeriveDevelopmentKey(5)
	require.NoError(t, err)
	var stderr strings.Builder
	f.stderr = &stderr
	f.runWallet(fmt.Sprintf("finish-recovery --key recovery.key --new-key new.key --lost-key %s", lost.PublicKey), false, "ok")
	require.Contains(t, stderr.String(), "link-key --key new.key --signer OTHER_KEY --draft link.json")
	f.runWallet(fmt.Sprintf("link-key --key new.key --signer %s --draft link.json", other.Public()), false, "")
	f.runWallet("sign-draft link.json --key new.key --yes", false, "")
	f.runWallet("sign-draft link.json --dev-account 5 --yes", false, "")
	f.runWallet("submit-draft link.json", false, "ok")
	account, err := f.findKeyFileAccount("new.key")
	require.NoError(t, err)
	require.EqualValues(t, 5, account)
}
