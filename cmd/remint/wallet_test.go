package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/remint/remint/internal/fileio"
	"github.com/remint/remint/internal/testing/ledgertest"
)

type walletFixture struct {
	*testing.T
	ledger     *ledgertest.Ledger
	gatewayURL string
	stderr     io.Writer
}

func newWalletFixture(t *testing.T, faults ledgertest.Faults) walletFixture {
	return newLedgerFixture(t, ledgertest.New(), faults)
}

func newLedgerFixture(t *testing.T, ledger *ledgertest.Ledger, faults ledgertest.Faults) walletFixture {
	t.Chdir(t.TempDir())
	t.Setenv("XDG_CONFIG_HOME", t.TempDir())
	if err := os.WriteFile("genesis.json", ledger.GenesisFile, 0o644); err != nil {
		t.Fatal(err)
	}
	return walletFixture{T: t, ledger: ledger}.withGateway(ledger.NewHistoryHandler(faults, 1))
}

// withGateway returns f with a new gateway that runs handler.
func (f walletFixture) withGateway(handler http.Handler) walletFixture {
	server := ledgertest.NewServer(handler)
	server.Start()
	f.Cleanup(server.Close)
	f.gatewayURL = server.URL
	return f
}

// runWallet checks that the output of a command line, or its error if isFailure, contains expected.
func (f walletFixture) runWallet(line string, isFailure bool, expected string) {
	f.Helper()
	output, err := f.executeWallet(f.Context(), line)
	if err != nil {
		output += err.Error()
	}
	if (err != nil) != isFailure || !strings.Contains(output, expected) {
		f.Fatalf("%s: output %q, expected %q with isFailure=%t", line, output, expected, isFailure)
	}
}

func (f walletFixture) executeWallet(ctx context.Context, line string) (string, error) {
	arguments := strings.Fields("wallet " + line)
	if arguments[1] != "new-key" {
		arguments = append(arguments, "--genesis", "genesis.json")
	}
	if arguments[1] != "new-key" && arguments[1] != "verify" {
		arguments = append(arguments, "--gateway", f.gatewayURL)
	}
	var output bytes.Buffer
	command := newRootCommand()
	command.SetArgs(arguments)
	command.SetIn(strings.NewReader("no\n"))
	command.SetOut(&output)
	command.SetErr(cmp.Or(f.stderr, io.Discard))
	err := command.ExecuteContext(ctx)
	return output.String(), err
}

func TestWalletSendsEveryOperation(t *testing.T) {
	f := newWalletFixture(t, ledgertest.Faults{})
	f.runWallet("create-account --dev-account 1 --new-key a.key", false, "new_account=1000")
	f.runWallet("buy-drop --key a.key --drop 7 --max-price 10", true, "fund the account")
	f.runWallet("transfer --dev-account 1 --to 1000 --amount 500", false, "ok: transfer")
	f.runWallet("create-drop --dev-account 2 --drop 7 --supply 1 --price 10 --metadata cards", false, `metadata="cards"`)
	f.runWallet("buy-drop --key a.key --drop 7", true, `"max-price" not set`)
	f.runWallet("buy-drop --key a.key --drop 7 --max-price 9", true, "over_max_price")
	f.runWallet("buy-drop --key a.key --drop 7 --max-price 10 --creator 0", true, "unknown_drop")
	f.runWallet("buy-drop --key a.key --drop 7 --max-price 10 --creator 2 --json", false, `"serial":0}`)
	f.runWallet("buy-drop --key a.key --drop 7 --max-price 10", true, "sold_out: look for a resale")
	f.runWallet("rotate-key --key a.key --new-key b.key", false, "ok: rotate_key")
	f.runWallet("list-item --key a.key --drop 7 --serial 0 --price 20", true, "wrong_key")
	f.runWallet("list-item --key b.key --drop 7 --serial 0 --price 20", false, "ok: list_item")
	f.runWallet("cancel-listing --key b.key --drop 7 --serial 0", false, "ok: cancel_listing")
	f.runWallet("list-item --key b.key --drop 7 --serial 0 --price 30", false, "ok: list_item")
	f.runWallet("buy-item --dev-account 3 --drop 7 --serial 0 --max-price 30", false, "ok: buy_item")
	f.runWallet("transfer-item --dev-account 3 --drop 7 --serial 0 --to 4", false, "ok: transfer_item")
	f.runWallet("burn-item --dev-account 4 --drop 7 --serial 0", false, "ok: burn_item account=4 drop=7 serial=0")
	f.runWallet("mint-item --dev-account 2 --drop 7 --to 4", true, "sold_out: the drop's whole supply is minted")
	f.runWallet("create-drop --dev-account 2 --drop 8 --supply 1 --price 10", false, "ok: create_drop")
	f.runWallet("mint-item --dev-account 2 --drop 8 --to 4", false, "ok: mint_item account=2 drop=8 to=4 serial=0")
}

func TestWalletProtectsKeyFiles(t *testing.T) {
	f := newWalletFixture(t, ledgertest.Faults{})
	f.runWallet("new-key a.key", false, "")
	if info, err := os.Stat("a.key"); err != nil || info.Mode().Perm() != 0o600 {
		t.Fatalf("key file %v, expected mode 0600; error: %v", info, err)
	}
	f.runWallet("new-key a.key", true, "choose another file name")
	f.runWallet("buy-drop --dev-account 1 --drop 7 --max-price 10 --receipt a.key", true, "choose another file name")
	f.runWallet("buy-drop --key a.key --drop 7 --max-price 10", true, "names no account")
	f.runWallet("buy-drop --drop 7 --max-price 10", true, "no signer")
	if err := os.Chmod("a.key", 0o644); err != nil {
		t.Fatal(err)
	}
	f.runWallet("buy-drop --key a.key --account 1 --drop 7 --max-price 10", true, "chmod 600")
}

func TestWalletRefusesKeysOfSmallOrder(t *testing.T) {
	f := newWalletFixture(t, ledgertest.Faults{})
	f.runWallet("rotate-key --dev-account 1 --public-key "+strings.Repeat("0", 64), true, "small order")
}

func TestWalletVerifiesOnlyUnalteredReceipts(t *testing.T) {
	f := newWalletFixture(t, ledgertest.Faults{})
	f.runWallet("transfer --dev-account 1 --to 2 --amount 5 --receipt r.json", false, "ok")
	f.runWallet("verify r.json", false, "ok: transfer account=1 to=2 amount=5")
	var saved struct {
		Version     int    `json:"version"`
		Transaction []byte `json:"transaction"`
		Receipt     []byte `json:"receipt"`
	}
	if err := fileio.ReadJSON("r.json", &saved); err != nil {
		t.Fatal(err)
	}
	for _, data := range [][]byte{saved.Transaction, saved.Receipt} {
		data[len(data)/2] ^= 1
		if err := fileio.WriteJSON("r.json", saved, 0o644); err != nil {
			t.Fatal(err)
		}
		f.runWallet("verify r.json", true, "the file was altered")
		data[len(data)/2] ^= 1
	}
}

func TestWalletSignOnlySendsNothing(t *testing.T) {
	f := newWalletFixture(t, ledgertest.Faults{})
	const creation = "create-drop --dev-account 2 --drop 7 --supply 1 --price 10"
	f.runWallet(creation+" --sign-only --json", false, `"transaction":"A`)
	f.runWallet(creation, false, "ok: create_drop")
}

func TestWalletExplainsAnUnknownOutcome(t *testing.T) {
	f := newWalletFixture(t, ledgertest.Faults{DropsAnswers: true})
	f.runWallet("transfer --dev-account 1 --to 2 --amount 5 --timeout 100ms", true, "remint wallet lookup")
}

func TestWalletSignOnlyNeedsNoGateway(t *testing.T) {
	newWalletFixture(t, ledgertest.Faults{})
	var output bytes.Buffer
	command := newRootCommand()
	command.SetArgs(strings.Fields("wallet transfer --dev-account 1 --to 2 --amount 5 --sign-only --json " +
		"--genesis genesis.json"))
	command.SetOut(&output)
	err := command.ExecuteContext(t.Context())
	if err != nil || !strings.Contains(output.String(), `"transaction":"A`) {
		t.Fatalf("output %q with error %v, expected a signed transaction", output.String(), err)
	}
}

func TestWalletFailsIfNoGatewayServesTheCursor(t *testing.T) {
	f := newWalletFixture(t, ledgertest.Faults{})
	ledger := ledgertest.New()
	honest := ledger.NewHandler(ledgertest.Faults{})
	pruned := ledgertest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !strings.HasSuffix(request.URL.Path, "/StreamEvents") {
			honest.ServeHTTP(writer, request)
			return
		}
		rejection := connect.NewError(connect.CodeFailedPrecondition, errors.New("height 1 is pruned"))
		_ = connect.NewErrorWriter().Write(writer, request, rejection)
	}))
	pruned.Start()
	t.Cleanup(pruned.Close)
	f.gatewayURL = pruned.URL
	f.runWallet("events --cursor 0", true, "no gateway serves the stream")
}
