package wallet

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"os"

	"github.com/remint/remint/client"
)

// Airdrop is one command that mints an item for each account in a file.
type Airdrop struct {
	Signer, Sponsor Signer
	Drop            uint64
	// Column is the header of the account IDs, or empty.
	Name, Column string
	// PlayerCount is the expected number of distinct accounts, or 0.
	PlayerCount uint64
	IsDryRun    bool
}

// Run executes the command for the file at path, or for the standard input if that is "-".
func (a *Airdrop) Run(ctx context.Context, session *Session, path string) error {
	players, err := a.readPlayers(session, path)
	if err != nil {
		return fmt.Errorf("nothing was sent: %s: %w", path, err)
	}
	output := bufio.NewWriter(session.Stdout)
	if a.IsDryRun {
		for _, player := range players {
			fmt.Fprintln(output, player)
		}
		return output.Flush()
	}
	airdrop := client.Airdrop{Drop: a.Drop, Players: players, Name: a.Name}
	creator, key, err := a.Signer.loadSigner(ctx, session)
	if err != nil {
		return err
	}
	if airdrop.Sponsor, err = a.Sponsor.loadSponsor(ctx, session); err != nil {
		return err
	}
	if _, err := session.Ledger.GetStatus(ctx); err != nil {
		return err
	}
	gifts, err := session.Ledger.RunAirdrop(ctx, creator, key, airdrop)
	if err != nil {
		return fmt.Errorf("%w\nThe same command continues the airdrop, and gives no player a second item", err)
	}
	earlierCount := 0
	for _, gift := range gifts {
		if gift.IsEarlier {
			earlierCount++
		}
		if session.IsJSON {
			_ = json.NewEncoder(output).Encode(gift) // Flush reports the error.
		}
	}
	if !session.IsJSON {
		fmt.Fprintf(output, "airdrop: player_count=%d minted_count=%d earlier_count=%d\n", len(gifts), len(gifts)-earlierCount, earlierCount)
	}
	return output.Flush()
}

// readPlayers returns the distinct accounts of the file, in ascending order.
func (a *Airdrop) readPlayers(session *Session, path string) ([]uint64, error) {
	input := session.Stdin
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		input = file
	}
	rows, err := parsePlayers(input, a.Column, a.PlayerCount)
	players := sortDistinct(rows)
	if len(players) < len(rows) {
		fmt.Fprintf(session.Stderr, "%d rows repeat an account, which gets one item.\n", len(rows)-len(players))
	}
	return players, err
}
