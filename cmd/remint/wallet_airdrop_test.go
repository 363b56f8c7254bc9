package main

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/testing/ledgertest"
)

func TestAirdropReachesEachPlayerOnce(t *testing.T) {
	f := newWalletFixture(t, ledgertest.Faults{})
	runAirdrop := func(players, flags string, isFailure bool, expected string) {
		t.Helper()
		require.NoError(t, os.WriteFile("players.csv", []byte(players), 0o600))
		f.runWallet("airdrop players.csv --dev-account 2 --drop 7 "+flags, isFailure, expected)
	}
	runAirdrop("5\n", "", true, "unknown_drop")
	endTimeMs := time.Now().Add(time.Hour).UnixMilli()
	f.runWallet(fmt.Sprintf("create-raffle --dev-account 2 --drop 7 --supply 4 --price 10 --end-time-ms %d", endTimeMs), false, "ok")
	f.runWallet("airdrop players.csv --dev-account 3 --drop 7", true, "not_creator")
	runAirdrop("5\n77777\n", "", true, "1 of the accounts do not exist, starting with [77777]")
	runAirdrop("1\n2\n3\n4\n5\n", "", true, "sold_out: 5 players lack an item, but drop 7 has 4 left")
	require.Len(t, f.ledger.CountCopies(), 1)

	// A failed mint has consumed its nonce, and must not count as the player's item.
	runAirdrop("5\n6\n", "", true, "account 5 is failed with not_drawn")
	require.Len(t, f.ledger.CountCopies(), 2)
	f.runWallet("end-drop --dev-account 2 --drop 7", false, "ok")
	runAirdrop("5\n6\n5\n", "", false, "player_count=2 minted_count=2 earlier_count=0")
	runAirdrop("300\n6\n5\n", "", false, "player_count=3 minted_count=1 earlier_count=2")
	runAirdrop("300\n", "--json", false, `{"account":300,"serial":2,"earlier_run":true}`)
	runAirdrop("5\n", "--name second --json", false, `{"account":5,"serial":3,"earlier_run":false}`)
}
