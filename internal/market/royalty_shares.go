package market

import (
	"encoding/binary"
	"encoding/json"

	"github.com/remint/remint/internal/wire"
)

// Share is the part of a price that one account gets.
type Share struct {
	Account uint64 `json:"account"`
	Amount  uint64 `json:"amount"`
}

// RoyaltyShares is an immutable list of Share. Unlike a slice, it leaves a Sale comparable. Its zero value is empty.
type RoyaltyShares struct{ encoding string }

const shareBytes = 16

// MakeRoyaltyShares returns the list of shares.
func MakeRoyaltyShares(shares ...Share) RoyaltyShares {
	encoding := make([]byte, 0, MaxRoyaltyPayees*shareBytes)
	for _, share := range shares {
		encoding = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(encoding, share.Account), share.Amount)
	}
	return RoyaltyShares{string(encoding)}
}

// divideRoyalty rounds each share down, and gives the first payee the rest.
func divideRoyalty(royalty uint64, payees []RoyaltyPayee) RoyaltyShares {
	shares := make([]Share, len(payees), MaxRoyaltyPayees)
	rest := royalty
	for index := len(payees) - 1; index >= 0; index-- {
		amount := rest
		if index > 0 {
			amount = computeShare(royalty, payees[index].Bps)
		}
		shares[index], rest = Share{payees[index].Account, amount}, rest-amount
	}
	return MakeRoyaltyShares(shares...)
}

// Len returns the number of shares.
func (r RoyaltyShares) Len() int { return len(r.encoding) / shareBytes }

// GetShare returns the share with index.
func (r RoyaltyShares) GetShare(index int) Share {
	encoding := []byte(r.encoding[index*shareBytes:][:shareBytes])
	return Share{binary.BigEndian.Uint64(encoding), binary.BigEndian.Uint64(encoding[shareBytes/2:])}
}

// ListShares returns the shares in the order of the drop's payees.
func (r RoyaltyShares) ListShares() (shares []Share) {
	for index := range r.Len() {
		shares = append(shares, r.GetShare(index))
	}
	return shares
}

// Code implements wire.Coder.
func (r *RoyaltyShares) Code(c *wire.Codec) {
	shares := r.ListShares()
	wire.ListFunc(c, &shares, MaxRoyaltyPayees, func(c *wire.Codec, share *Share) {
		wire.Uint(c, &share.Account)
		wire.Uint(c, &share.Amount)
	})
	*r = MakeRoyaltyShares(shares...)
}

// MarshalJSON implements json.Marshaler.
func (r RoyaltyShares) MarshalJSON() ([]byte, error) { return json.Marshal(r.ListShares()) }

// UnmarshalJSON implements json.Unmarshaler.
func (r *RoyaltyShares) UnmarshalJSON(data []byte) error {
	var shares []Share
	err := json.Unmarshal(data, &shares)
	*r = MakeRoyaltyShares(shares...)
	return err
}
