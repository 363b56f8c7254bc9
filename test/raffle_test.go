//go:build linux

package test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/assembly/genesisfile"
	"github.com/remint/remint/internal/protocol/devkeys"
)

func (n *network) runWalletLine(format string, arguments ...any) string {
	n.Helper()
	return string(n.runWallet(strings.Fields(fmt.Sprintf(format, arguments...))...))
}

// getValue returns the value that `remint get` prints for target.
func getValue[T any](n *network, target string) T {
	n.Helper()
	return decodeJSON[struct{ Value T }](n.T, n.runClientCommand(strings.Fields("get --json --timeout "+waitTimeout.String()+" --dir "+n.directory+" "+target)...)).Value
}

func TestRaffleUnderLoad(t *testing.T) {
	n := startNetwork(t, small, nil)
	entering := n.startLoadCommand(strings.Fields("--workload raffle --seed 1 --rate 200 --duration 2s")...)
	entering.stop()
	drop := decodeJSON[uint64](t, regexp.MustCompile(`"enter_raffle","drop":(\d+)`).FindSubmatch(readFile(t, entering.historyPath))[1])
	n.startLoadCommand(strings.Fields("--workload settlement --seed 1 --rate 100 --duration 1s")...).stop()

	raffle := decodeJSON[client.Raffle](t, []byte(n.runWalletLine("settle-raffle --dev-account 5 --drop %d --json", drop)))
	require.Equal(t, raffle, getValue[client.Raffle](n, fmt.Sprint("raffle ", drop)))
	entryCount := uint64(0)
	for _, record := range entering.readHistory() {
		if record.Op == "enter_raffle" && record.Status == "ok" {
			entryCount++
		}
	}
	require.Equal(t, []uint64{entryCount, entryCount, 0}, []uint64{raffle.EntryCount, raffle.SettledCount, raffle.Escrow})
	winners := n.runWalletLine("winners %d --json", drop)
	require.Equal(t, int(raffle.CountWinners()), strings.Count(winners, `"status":"awarded"`))
	for line := range strings.Lines(winners) {
		if winner := decodeJSON[struct{ Account, Serial uint64 }](t, []byte(line)); winner.Serial < 3 {
			require.Equal(t, winner.Account, getValue[client.Item](n, fmt.Sprintf("item %d %d", drop, winner.Serial)).Owner)
		}
	}
	// The wallet paid only for the entries that the workload had left, and pages through all of them.
	history := n.runWalletLine("history 5 --json")
	require.Equal(t, int(entryCount-min(entryCount, 100)), len(regexp.MustCompile(`"account":5,"nonce":\d+,"op":"\w+_entry"`).FindAllString(history, -1)))
	n.checkSafety()
}

func TestConcurrentSettlersPayOnlyTheNecessaryFees(t *testing.T) {
	const drop, entryCount, settlerCount, firstSettler = 8, 3, 20, 100
	n := startNetwork(t, small, nil)
	ctx, ledger := n.openClient(n.Gateways...)
	deriveKey := func(account uint64) *client.PrivateKey {
		return devkeys.DeriveAccountKey(ledger.Genesis().DevelopmentSeed, account)
	}
	endTime := time.Now().Add(8 * time.Second)
	creation := client.CreateRaffle(drop, client.DropTerms{Supply: 1}, uint64(endTime.UnixMilli()))
	operations := append([]client.Operation{creation}, slices.Repeat([]client.Operation{client.EnterRaffle(drop, 0)}, entryCount)...)
	transaction, err := ledger.SignAtomic(ctx, 1, []client.Signer{deriveKey(1)}, operations, client.SignOptions{})
	require.NoError(t, err)
	receipt, err := ledger.Submit(ctx, transaction)
	require.NoError(t, err)
	require.Equal(t, client.StatusOK, receipt.Status)
	time.Sleep(time.Until(endTime))

	var settlers errgroup.Group
	for account := uint64(firstSettler); account < firstSettler+settlerCount; account++ {
		settlers.Go(func() error {
			_, err := (&client.Settler{Client: ledger, Account: account, Key: deriveKey(account)}).SettleRaffle(ctx, drop)
			return err
		})
	}
	require.NoError(t, settlers.Wait())
	t.Logf("settled %s after the end time", time.Since(endTime))
	var feeCount uint64
	for account := uint64(firstSettler); account < firstSettler+settlerCount; account++ {
		answer, err := ledger.Read(ctx, client.QueryAccount(account))
		require.NoError(t, err)
		feeCount += devkeys.AccountBalance - answer.Account.Balance
	}
	require.EqualValues(t, 2+entryCount, feeCount)
	n.checkSafety()
}

func TestRaffleSettlesThroughAGatewayWithoutItsClose(t *testing.T) {
	const undrawnDrop, settledDrop, entryWindow = 8, 9, 15 * time.Second
	n := startNetwork(t, small, nil, "--block-interval-ms", "50")
	endTime := time.Now().Add(entryWindow)
	for _, drop := range []int{undrawnDrop, settledDrop} {
		n.runWalletLine("create-raffle --dev-account 1 --drop %d --supply 1 --price 10 --end-time-ms %d",
			drop, endTime.UnixMilli())
		n.runWalletLine("enter-raffle --dev-account 2 --drop %d --max-price 10", drop)
		n.runWalletLine("enter-raffle --dev-account 3 --drop %d --max-price 10", drop)
	}
	time.Sleep(time.Until(endTime) + time.Second)
	n.runWalletLine("close-raffle --dev-account 4 --drop %d", undrawnDrop)
	n.runWalletLine("settle-raffle --dev-account 4 --drop %d", settledDrop)
	expectedWinners := n.runWalletLine("winners %d --json", settledDrop)
	require.Contains(t, expectedWinners, `"status":"awarded"`)

	closeHeight := n.getStatus().SealedHeight
	n.waitForMetric("remint_replica_sealed_height", float64(closeHeight+snapshotHeight), "gateway-1")
	n.updateConfigs(map[string]any{"prefer_snapshot": true, "retained_heights": retainedHeights}, "gateway-1")
	n.rebuildNodes("gateway-1")
	require.Greater(t, n.sumMetric("remint_replica_first_height", "gateway-1"), float64(closeHeight))

	gateway := n.Gateways[1]
	require.Equal(t, expectedWinners, n.runWalletLine("winners %d --json --gateway %s", settledDrop, gateway))
	settlement := n.runWalletLine("settle-raffle --dev-account 4 --drop %d --json --gateway %s", undrawnDrop, gateway)
	raffle := decodeJSON[client.Raffle](t, []byte(settlement))
	require.False(t, raffle.IsCanceled)
	require.Equal(t, []uint64{2, 0}, []uint64{raffle.SettledCount, raffle.Escrow})
	// It cannot supply an export.
	n.killNodes("gateway-1")
	n.checkSafety()
}

func TestStoredLedgerActivatesMoney(t *testing.T) {
	c := &changingNetwork{network: reserveStoredNetwork(t), epoch: 1}
	c.extractFixture(filepath.Join("testdata", "format-1"))
	c.startNodes(c.listNodes()...)
	c.waitUntilReady(c.listNodes()...)
	applyChange := func(flags string) {
		c.beginChange()
		c.proposeChange(strings.Fields(flags)...)
		c.runOperatorStep("approve", c.listNodes("consensus")...)
		c.waitForEpoch(c.listNodes("collector", "consensus", "executor", "verifier", "gateway")...)
	}
	c.runWalletLine("create-drop --dev-account 40 --drop 70 --supply 1 --price 10 --royalty-bps 1000")
	c.runWalletLine("buy-drop --dev-account 41 --drop 70 --max-price 10")
	resellItem := func(seller, buyer int) string {
		c.runWalletLine("list-item --dev-account %d --drop 70 --serial 0 --price 200", seller)
		receiptPath := c.getPath(fmt.Sprint("resale-", buyer))
		c.runWalletLine("buy-item --dev-account %d --drop 70 --serial 0 --max-price 999 --receipt %s", buyer, receiptPath)
		return string(runCommand(t, "wallet", "verify", receiptPath, "--dir", c.directory))
	}
	require.NotContains(t, resellItem(41, 42), "paid=")

	genesis, err := genesisfile.Load(c.getPath(genesisfile.GenesisName))
	require.NoError(t, err)
	supply, payoutPath := genesis.AccountCount*devkeys.AccountBalance, c.getPath("payout.json")
	require.NoError(t, os.WriteFile(payoutPath, fmt.Appendf(nil, `{"%s":50}`, genesis.Consensus[0].NodeKey), 0o600))
	wrongAccounts, wrongAccountsPath := genesisfile.DeriveAccounts(&genesis.Genesis), c.getPath("wrong-accounts.bin")
	wrongAccounts[0].Balance++
	require.NoError(t, genesisfile.WriteAccounts(wrongAccountsPath, wrongAccounts))
	c.requireRefusedProposal("gives state root", "--rules-version", "3", "--issuer", "44", "--accounts", wrongAccountsPath)
	applyChange("--rules-version 3 --issuer 44 --marketplace-account 45 --marketplace-fee-bps 250 --payout-accounts " + payoutPath)
	require.Contains(t, resellItem(42, 43), " paid=200 seller=42 royalty=20 marketplace_fee=5 ")
	require.Regexp(t, "(?s) paid=200 .* unproven_paid=200 .* paid=10 ", c.runWalletLine("item-history 70 0"))
	require.Regexp(t, "(?s) royalty=20 .* paid=10 seller=40 ", c.runWalletLine("history 40"))

	c.runWalletLine("issue --dev-account 44 --to 46 --amount 500 --reference card-1")
	c.requireWalletRefusal("reference_used", "issue --dev-account 44 --to 46 --amount 500 --reference card-1")
	c.requireWalletRefusal("not_issuer", "redeem --dev-account 46 --amount 200 --reference wire-1")
	c.runWalletLine("redeem --dev-account 46 --sponsor-dev-account 44 --amount 200 --reference wire-1")
	require.Equal(t, client.Payment{IsRedemption: true, Account: 46, Amount: 200}, getValue[client.Payment](c.network, "payment wire-1"))
	funds, balance := getValue[client.Funds](c.network, "funds"), getValue[client.Account](c.network, "account 50").Balance
	require.Equal(t, supply+300, *funds.Supply)

	newAccount := fmt.Sprint(genesis.AccountCount + 1000)
	c.requireRefusedProposal("pass --gateway", "--issuer", newAccount)
	c.requireRefusedProposal("issuer "+newAccount+" does not exist", "--issuer", newAccount, "--gateway", c.Gateways[0])
	c.requireRefusedProposal("block_interval_ms=50000", "--block-interval-ms", "50000")
	creation := c.runWalletLine("create-account --dev-account 44 --json --new-key %s", c.getPath("issuer.key"))
	newAccount = string(decodeJSON[map[string]json.RawMessage](t, []byte(creation))["new_account"])
	c.proposeChange("--issuer", newAccount, "--gateway", c.Gateways[0])
	funds = getValue[client.Funds](c.network, "funds")

	applyChange("--issuer none")
	c.requireWalletRefusal("not_issuer", "issue --dev-account 44 --to 46 --amount 500 --reference card-2")
	share := funds.FeePool / uint64(len(c.listNodes("collector", "consensus", "executor", "verifier")))
	require.Positive(t, share)
	require.Equal(t, balance+share, getValue[client.Account](c.network, "account 50").Balance)
	require.Equal(t, funds.FeePool-share+1, getValue[client.Funds](c.network, "funds").FeePool)

	// An epoch without transactions has no payout.
	applyChange("--fee 2")
	applyChange("--fee 3")
	c.runWalletLine("transfer --dev-account 46 --sponsor-dev-account 50 --to 47 --amount 1")
	payouts := strings.Fields(c.runWalletLine("payouts 50 --json"))
	require.Len(t, payouts, 2)
	latest, first := decodeJSON[client.Payout](t, []byte(payouts[0])), decodeJSON[client.Payout](t, []byte(payouts[1]))
	require.Equal(t, share, first.Amount)
	require.Equal(t, balance+first.Amount+latest.Amount-3, getValue[client.Account](c.network, "account 50").Balance)
	require.Equal(t, balance,
		getValue[client.Account](c.network, fmt.Sprint("account 50 --height ", first.Height-1)).Balance)
	require.Contains(t, c.runWalletLine("history 50 --limit 1"), " sponsor=50 reported_fee=3 ")
	require.Empty(t, c.runWalletLine("payouts 46"))
	c.checkSafety()
}
