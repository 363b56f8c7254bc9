package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/wire"
)

type (
	// Pack describes the slots, editions and odds of a drop of packs.
	Pack = market.Pack
	// Edition is a drop whose items come only from one kind of pack.
	Edition = market.Edition
	// Round consists of the openings of one drop at one height. Once it is drawn, FindContents computes their contents offline.
	Round = market.Round
)

// Opening is an opened pack.
type Opening struct {
	Drop  uint64 `json:"drop"`
	Index uint64 `json:"opening"`
	market.Opening
	// Contents is nil until the opening's round is drawn, and in the answer to QueryOpening.
	Contents []PackItem `json:"contents,omitempty"`
}

// CreateEdition creates a drop whose items come only from the packs of the drop pack, which the sender creates afterwards.
// terms.Price, Limit, StartTimeMs and Cosigner have no effect.
func CreateEdition(drop uint64, terms DropTerms, pack uint64, odds ...Odds) Operation {
	operation := CreateDrop(drop, terms)
	operation.HasPack, operation.Pack, operation.Odds = true, pack, odds
	return operation
}

// WithSlots returns creation, a CreateDrop or a CreateRaffle, for a drop of packs with slotCount items each. It fails with
// unfillable_pack unless the sender's editions of that drop can fill every pack.
func WithSlots(creation Operation, slotCount uint64) Operation {
	creation.HasSlots, creation.Slots = true, slotCount
	return creation
}

// RevealPacks gives the ledger seal, that of a height at which packs of drop were opened.
func RevealPacks(drop uint64, seal *Seal) Operation {
	return Operation{Kind: market.RevealPacks, Drop: drop, OpenHeight: seal.Header.Height, Seal: wire.Encode(seal)}
}

// DeliverPack mints the Contents of opening for its Account. Anyone may send it.
func DeliverPack(opening *Opening) Operation {
	return Operation{
		Kind: market.DeliverPack, Drop: opening.Drop, Opening: opening.Index, OpenHeight: opening.Height,
		To: opening.Account, Contents: opening.Contents,
	}
}

// QueryPack selects Answer.Pack.
func QueryPack(drop uint64) Query { return Query{kind: queryPack, id: drop} }

// QueryOpening selects Answer.Opening. GetOpening also returns its contents.
func QueryOpening(drop, opening uint64) Query {
	return Query{kind: queryOpening, id: drop, subID: opening}
}

// QueryRound selects Answer.Round.
func QueryRound(drop, height uint64) Query { return Query{kind: queryRound, id: drop, subID: height} }

// ErrNoOpening reports the proof that a drop has no opening with an index or at a height.
var ErrNoOpening = errors.New("no such opening")

// GetOpening returns the latest state of an opening, or ErrNoOpening. If its round is drawn, GetOpening checks that the
// seed follows from the seal of the opening's height, and computes the contents.
func (c *Client) GetOpening(ctx context.Context, drop, index uint64) (*Opening, error) {
	opening, err := c.readOpening(ctx, drop, index)
	if err != nil {
		return nil, err
	}
	return opening, c.addContents(ctx, opening, QueryRound(drop, opening.Height))
}

// AddContents is the part of GetOpening that follows QueryOpening, for the state at height.
func (c *Client) AddContents(ctx context.Context, opening *Opening, height uint64) error {
	return c.addContents(ctx, opening, QueryRound(opening.Drop, opening.Height).AtHeight(height))
}

func (c *Client) addContents(ctx context.Context, opening *Opening, roundQuery Query) error {
	answer, err := c.Read(ctx, roundQuery)
	if err != nil || answer.Round == nil || !answer.Round.IsDrawn() {
		return err
	}
	seal, err := c.GetSeal(ctx, opening.Height)
	if err != nil {
		return err
	}
	if err = checkSeed(opening.Drop, seal, answer.Round); err == nil {
		opening.Contents = answer.Round.FindContents(opening.Index)
	}
	return err
}

func (c *Client) readOpening(ctx context.Context, drop, index uint64) (*Opening, error) {
	answer, err := c.Read(ctx, QueryOpening(drop, index))
	if err == nil && answer.Opening == nil {
		err = fmt.Errorf("%w: drop=%d, opening=%d at height=%d", ErrNoOpening, drop, index, answer.Height)
	}
	return answer.Opening, err
}

func (c *Client) readRound(ctx context.Context, drop, height uint64) (*Round, error) {
	answer, err := c.Read(ctx, QueryRound(drop, height))
	if err == nil && answer.Round == nil {
		err = fmt.Errorf("%w: drop=%d, open_height=%d", ErrNoOpening, drop, height)
	}
	return answer.Round, err
}

func checkSeed(drop uint64, seal *Seal, round *Round) error {
	if expected := market.ComputeSeed(drop, seal); round.Seed != expected {
		return newProofError("the round of drop %d at height %d has seed %s, expected %s", drop, seal.Header.Height, round.Seed, expected)
	}
	return nil
}
