package market

import (
	"encoding/binary"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/wire"
)

// The tables of offers and auctions are deletable, so the state holds only those that are not finished.
const tableOffer, tableAuction = 140, 141

// MakeOfferKey returns the key of the Offer to which buyer gave the ID offer.
func MakeOfferKey(buyer, offer uint64) state.Key {
	return contract.MakeKey(tableOffer, buyer, 0, offer)
}

// ParseOfferKey is the inverse of MakeOfferKey. isOffer is false for any other key.
func ParseOfferKey(key state.Key) (buyer, offer uint64, isOffer bool) {
	return binary.BigEndian.Uint64(key[1:]), binary.BigEndian.Uint64(key[10:]), key[0] == tableOffer
}

// Offer is the record of a MakeOfferKey. It holds Price in escrow.
type Offer struct {
	Buyer, Drop uint64
	// Without HasSerial, the offer is for any item of Drop.
	HasSerial     bool
	Serial, Price uint64
	// End is the end time, or the expiry of the key that made the offer if that is earlier.
	End OrderEnd
	// IsVoid is not stored. ReadOffer sets it if the grant of the offer is gone.
	IsVoid      bool
	grantSerial uint64
}

// Code implements wire.Coder.
func (o *Offer) Code(c *wire.Codec) {
	codeCounter(c, &o.Buyer)
	wire.Uint(c, &o.Drop)
	if c.Bool(&o.HasSerial); o.HasSerial {
		wire.Uint(c, &o.Serial)
	}
	wire.Uint(c, &o.Price)
	wire.Uint(c, &o.End)
	wire.Uint(c, &o.grantSerial)
}

// codeCounter codes value in the form that a contract.Reference and Host.StoreTrailingTime need.
func codeCounter(c *wire.Codec, value *uint64) {
	var encoding [contract.CounterBytes]byte
	binary.BigEndian.PutUint64(encoding[:], *value)
	c.Fixed(encoding[:])
	*value = binary.BigEndian.Uint64(encoding[:])
}

// DecodeOffer decodes the value of a MakeOfferKey.
func DecodeOffer(value []byte) (Offer, error) { return decodeRecord[Offer]("offer", value) }

// ReadOffer is DecodeOffer with IsVoid. It calls get only for the offer of a limited key.
func ReadOffer(get func(state.Key) []byte, value []byte) (Offer, error) {
	offer, err := DecodeOffer(value)
	if err != nil {
		return offer, err
	}
	offer.IsVoid, err = isGrantRevoked(get, offer.Buyer, offer.grantSerial)
	return offer, err
}

// isGrantRevoked reports whether the key that made an order of account with serial was removed or got new limits.
func isGrantRevoked(get func(state.Key) []byte, account, serial uint64) (bool, error) {
	if serial == ownerSerial {
		return false, nil
	}
	g, err := readGrants(get, account)
	return g.findEnd(serial) == revokedEnd, err
}

// findSignerGrant returns the serial and the expiry of the key that signs the run.
func (c runContext) findSignerGrant() (serial uint64, end OrderEnd) {
	g, _ := readGrants(c.Read, c.sender) // Only a forged state has an invalid record.
	serial = g.findSerial(c.transaction.GetSenderKey())
	return serial, g.findEnd(serial)
}

// GetOrderEscrow returns the funds that the state entry with key and value holds for an offer or a bid.
func GetOrderEscrow(key state.Key, value []byte) uint64 {
	// An absent or invalid record decodes as one without funds.
	switch key[0] {
	case tableOffer:
		offer, _ := DecodeOffer(value)
		return offer.Price
	case tableAuction:
		auction, _ := DecodeAuction(value)
		return auction.Bid
	}
	return 0
}
