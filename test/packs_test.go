//go:build linux

package test

import (
	"bytes"
	"context"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
)

func TestPacksUnderLoad(t *testing.T) {
	n := startNetwork(t, small, nil)
	opening := n.startLoadCommand(strings.Fields("--workload packs --seed 1 --rate 300 --duration 2s")...)
	opening.stop()
	drop := decodeJSON[uint64](t, regexp.MustCompile(`"open_pack","drop":(\d+)`).FindSubmatch(readFile(t, opening.historyPath))[1])
	counts := map[string]uint64{}
	for line := range bytes.Lines(readFile(t, opening.historyPath)) {
		record := decodeJSON[struct {
			Op, Status string
			Drop       uint64
		}](t, line)
		if record.Drop == drop && record.Status == "ok" {
			counts[record.Op]++
		}
	}
	openingCount := getValue[client.Pack](n, fmt.Sprint("pack ", drop)).OpeningCount
	require.Equal(t, map[string]uint64{"buy_drop": openingCount, "open_pack": openingCount, "deliver_pack": openingCount}, counts)
	n.checkSafety()
}

func TestPacksOpenDuringAFloodOfWrongSeals(t *testing.T) {
	const flooderCount, playerCount = 150, 5
	n := startNetwork(t, small, nil)
	n.createPacks()
	ctx, ledger := n.openClient(n.Gateways...)
	deriveKey := func(account uint64) *client.PrivateKey {
		return devkeys.DeriveAccountKey(ledger.Genesis().DevelopmentSeed, account)
	}
	ctx, cancel := context.WithCancel(ctx)
	var flooders sync.WaitGroup
	defer flooders.Wait()
	defer cancel()
	for account := uint64(accountCount - flooderCount); account < accountCount; account++ {
		flooders.Go(func() {
			wrongSeal := client.Seal{Header: protocol.ResultHeader{Height: 1<<30 + account}}
			for ; ctx.Err() == nil; time.Sleep(pollInterval) {
				_, _, _ = ledger.SubmitSponsored(ctx, account, deriveKey(account), client.RevealPacks(7, &wrongSeal), nil)
			}
		})
	}
	for serial := range uint64(playerCount) {
		n.runWalletLine("mint-item --dev-account 1 --drop 7 --to %d", serial)
		startTime := time.Now()
		opening, err := (&client.Opener{Client: ledger, Account: serial, Key: deriveKey(serial)}).OpenPack(ctx, 7, serial)
		require.NoError(t, err)
		require.Len(t, opening.Contents, 2)
		t.Logf("opened in %s", time.Since(startTime))
	}
	cancel()
	n.checkSafety()
}

func TestRetryOfOpenPackCompletesTheFirstOpening(t *testing.T) {
	const player = 2
	n := startNetwork(t, small, nil)
	n.createPacks()
	n.runWalletLine("mint-item --dev-account 1 --drop 7 --to %d", player)
	ctx, ledger := n.openClient(n.Gateways...)
	makeOpener := func(account uint64) *client.Opener {
		return &client.Opener{Client: ledger, Account: account, Key: devkeys.DeriveAccountKey(ledger.Genesis().DevelopmentSeed, account)}
	}
	_, first, err := ledger.SubmitOperation(ctx, player, makeOpener(player).Key, client.OpenPack(7, 0))
	require.NoError(t, err)
	_, err = makeOpener(player+1).OpenPack(ctx, 7, 0)
	require.ErrorContains(t, err, "unknown_item")
	for range 2 {
		opening, err := makeOpener(player).OpenPack(ctx, 7, 0)
		require.NoError(t, err)
		require.Equal(t, first.Height, opening.Height)
		require.True(t, opening.IsDelivered)
		require.Len(t, opening.Contents, 2)
	}
}

// createPacks creates drop 7, whose packs have 2 items of the editions 8 to 10.
func (n *network) createPacks() {
	n.Helper()
	for index, supply := range []int{2, 50, 50} {
		n.runWalletLine(`create-drop --dev-account 1 --drop %d --supply %d --price 0 --pack 7 --odds [{"slot":0,"weight":1},{"slot":1,"weight":1}]`, 8+index, supply)
	}
	n.runWalletLine("create-drop --dev-account 1 --drop 7 --supply 20 --price 1 --slots 2")
}

func TestWalletOpensPacksBehindAbsentPlayers(t *testing.T) {
	const abandonedCount = 12
	n := startNetwork(t, small, nil)
	n.createPacks()
	// A draft is sent as it is, so nobody reveals these rounds.
	for serial := range abandonedCount {
		n.runWalletLine("mint-item --dev-account 1 --drop 7 --to 2")
		path := filepath.Join(t.TempDir(), "draft.json")
		n.runWalletLine("open-pack --dev-account 2 --drop 7 --serial %d --draft %s", serial, path)
		n.runWalletLine("sign-draft %s --dev-account 2 --yes", path)
		n.runWalletLine("submit-draft %s", path)
	}
	require.Nil(t, getValue[client.Opening](n, "opening 7 0").Contents)

	n.runWalletLine("buy-drop --dev-account 3 --drop 7 --max-price 1")
	opened := decodeJSON[client.Opening](t, []byte(n.runWalletLine("open-pack --dev-account 3 --drop 7 --serial %d --json", abandonedCount)))
	require.Len(t, opened.Contents, 2)
	require.Equal(t, opened.Contents, getValue[client.Opening](n, fmt.Sprint("opening 7 ", opened.Index)).Contents)

	require.Contains(t, n.runWalletLine("deliver-packs --dev-account 4 --drop 7 --opening 5"), "opening=5 account=2")
	require.JSONEq(t, `{"opening_count":13,"delivered_count":11}`, n.runWalletLine("deliver-packs --dev-account 4 --drop 7 --json"))
	var items []client.PackItem
	for index := range abandonedCount + 1 {
		opening := getValue[client.Opening](n, fmt.Sprint("opening 7 ", index))
		for _, item := range opening.Contents {
			require.Equal(t, opening.Account, getValue[client.Item](n, fmt.Sprintf("item %d %d", item.Drop, item.Serial)).Owner)
			require.False(t, slices.Contains(items, item), "item=%v is in two packs", item)
			items = append(items, item)
		}
	}
	require.Len(t, items, 2*(abandonedCount+1))
	require.LessOrEqual(t, getValue[struct{ Minted uint64 }](n, "drop 8").Minted, uint64(2))
	require.Contains(t, n.runWalletLine("history 2 --json"), `"op":"deliver_pack"`)
	n.checkSafety()
}
