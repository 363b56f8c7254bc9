package client

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

type (
	// Raffle is the progress of a raffle. Once it is drawn, its methods compute the winners offline.
	Raffle = market.Raffle
	// Entry is the state of one entry of a raffle.
	Entry = market.Entry
)

// The values of Entry.Status.
const (
	EntryPending  = market.EntryPending
	EntryAwarded  = market.EntryAwarded
	EntryRefunded = market.EntryRefunded
)

// CreateRaffle creates a drop that takes entries until the Unix time endTimeMs, for at most 30 days.
// terms.Limit bounds the entries of one account.
func CreateRaffle(drop uint64, terms DropTerms, endTimeMs uint64) Operation {
	operation := CreateDrop(drop, terms)
	operation.Kind, operation.EndTimeMs = market.CreateRaffle, endTimeMs
	return operation
}

// EnterRaffleFrom is an EnterRaffle that fails with unknown_drop unless the account creator has created drop.
func EnterRaffleFrom(creator, drop, maxPrice uint64) Operation {
	return Operation{Kind: market.EnterRaffle, Drop: drop, MaxPrice: maxPrice, HasCreator: true, Creator: creator}
}

// DrawRaffle draws a closed raffle. seal is the result of Client.GetSeal for Raffle.CloseHeight.
func DrawRaffle(drop uint64, seal *Seal) Operation {
	return Operation{Kind: market.DrawRaffle, Drop: drop, Seal: wire.Encode(seal)}
}

// SettleEntry returns the award or the refund of entry. raffle is the drawn or canceled state of drop.
func SettleEntry(drop uint64, raffle *Raffle, entry uint64) Operation {
	if serial, isWinner := raffle.FindSerial(entry); isWinner {
		return Operation{Kind: market.AwardEntry, Drop: drop, Entry: entry, Serial: serial}
	}
	return Operation{Kind: market.RefundEntry, Drop: drop, Entry: entry}
}

// QueryRaffle selects Answer.Raffle.
func QueryRaffle(drop uint64) Query { return Query{kind: queryRaffle, id: drop} }

// QueryEntry selects Answer.Entry.
func QueryEntry(drop, entry uint64) Query { return Query{kind: queryEntry, id: drop, subID: entry} }

// Seal is the consensus nodes' threshold signature on the result of a height.
type Seal = protocol.Seal

// GetSeal returns the verified seal of height.
func (c *Client) GetSeal(ctx context.Context, height uint64) (*Seal, error) {
	return callWithFailover(ctx, c, c.requireLatest(), func(ctx context.Context, g *connection) (*Seal, error) {
		response, err := g.explorer.GetHeight(ctx,
			connect.NewRequest(&remintv1.GetHeightRequest{Height: height, SealSuffices: true}))
		if err != nil {
			return nil, err
		}
		seal, err := c.verifyEncodedSeal(response.Msg.Seal)
		if err == nil && seal.Header.Height != height {
			return nil, newProofError("seal of height %d, expected %d", seal.Header.Height, height)
		}
		return seal, err
	})
}

// ErrNoRaffle reports the proof that a drop is absent or is not a raffle.
var ErrNoRaffle = errors.New("no such raffle")

// GetRaffle returns the latest state of the raffle drop, or ErrNoRaffle. If it is drawn, GetRaffle
// also checks that its seed follows from the seal of its close, which the ledger has checked too.
func (c *Client) GetRaffle(ctx context.Context, drop uint64) (*Raffle, error) {
	answer, err := c.readRaffle(ctx, drop)
	if err != nil || !answer.Raffle.IsDrawn() {
		return answer.Raffle, err
	}
	seal, err := c.GetSeal(ctx, answer.Raffle.CloseHeight)
	if err != nil {
		return nil, err
	}
	if expected := market.ComputeSeed(drop, seal); answer.Raffle.Seed != expected {
		return nil, newProofError("raffle %d has seed %s, expected %s", drop, answer.Raffle.Seed, expected)
	}
	return answer.Raffle, nil
}

// readRaffle returns the proven state of the raffle drop, or ErrNoRaffle. It needs no history.
func (c *Client) readRaffle(ctx context.Context, drop uint64) (Answer, error) {
	answer, err := c.Read(ctx, QueryRaffle(drop))
	if err == nil && answer.Raffle == nil {
		err = fmt.Errorf("%w: drop=%d at height=%d", ErrNoRaffle, drop, answer.Height)
	}
	return answer, err
}
