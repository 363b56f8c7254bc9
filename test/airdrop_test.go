//go:build linux

package test

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
)

func TestAirdrop(t *testing.T) {
	playerCount := *seasonItemCount
	n := startNetwork(t, small, nil, fmt.Sprintf("--accounts=%d", playerCount), "--block-interval-ms=50")
	ledger, path, file := n.openGatewayClients()[0], n.getPath("players.csv"), "name;account\r\n"
	var rows strings.Builder
	for account := range playerCount {
		fmt.Fprintf(&rows, "player %d;%d\r\n", account, account)
	}
	require.NoError(t, os.WriteFile(path, []byte(file+rows.String()), 0o600))
	makeLine := func(format string, arguments ...any) []string {
		return strings.Fields("wallet " + fmt.Sprintf(format, arguments...) + " --dev-account 1 --dir " + n.directory)
	}
	readMinted := func(drop uint64) uint64 {
		answer, err := ledger.Read(t.Context(), client.QueryDrop(drop))
		require.NoError(t, err)
		return answer.Drop.Minted
	}
	// requireGifts runs the airdrop of drop to its end, and checks that the drop has one item for each player.
	requireGifts := func(name string, drop uint64) {
		startTime := time.Now()
		output := runCommand(t, makeLine("airdrop %s --drop %d --json", path, drop)...)
		t.Logf("%s: %s for %d players", name, time.Since(startTime).Round(time.Millisecond), playerCount)
		var serials []uint64
		for line := range bytes.Lines(output) {
			serials = append(serials, decodeJSON[client.Gift](t, line).Serial)
		}
		require.Len(t, serials, int(playerCount))
		runForAccounts(t, []*client.Client{ledger}, 0, playerCount, func(_ *client.Client, account uint64, _ client.Signer) error {
			answer, err := ledger.Read(t.Context(), client.QueryItem(drop, serials[account]))
			if err == nil && (answer.Item == nil || answer.Item.Owner != account) {
				err = fmt.Errorf("item %d is %+v, expected owner=%d", serials[account], answer.Item, account)
			}
			return err
		})
		require.Equal(t, playerCount, readMinted(drop))
	}
	for drop := 1; drop <= 2; drop++ {
		runCommand(t, makeLine("create-drop --drop %d --supply %d --price 1", drop, 2*playerCount)...)
	}
	requireGifts("first run", 1)
	requireGifts("repeated run", 1)

	for _, minMinted := range []uint64{1, 2, playerCount / 2} {
		command := newCommand(t.Context(), makeLine("airdrop %s --drop 2", path)...)
		require.NoError(t, command.Start())
		for readMinted(2) < minMinted {
			time.Sleep(time.Millisecond)
		}
		_ = command.Process.Signal(syscall.SIGKILL) // It may have finished.
		_ = command.Wait()
	}
	requireGifts("run after three kills", 2)
}
