package client

import (
	"context"
	"fmt"
	"time"

	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

// Sponsor returns the result of request.Approve, possibly from another machine, or the reason for which it
// does not pay. Sponsors need rules version 3.
type Sponsor func(ctx context.Context, request *SponsorshipRequest) (sponsorship []byte, err error)

// NewSponsor returns a Sponsor that pays for every request from account, which has key.
func NewSponsor(account uint64, key Signer) Sponsor {
	return func(_ context.Context, request *SponsorshipRequest) ([]byte, error) {
		return request.ApproveWithSigner(account, key)
	}
}

// SponsorshipRequest is a transaction that nobody has signed yet, so it does not prove who made it. Its
// fields are read-only.
type SponsorshipRequest struct {
	Account, Nonce uint64
	// Key is the only key that can complete the transaction.
	Key       AccountKey
	Expiry    time.Time
	Operation Operation
	// Steps is nil unless Operation has KindAtomic. Each costs one fee. Account, Nonce and Key are then the first
	// party's.
	Steps []Step

	unsigned protocol.Transaction
}

func newSponsorshipRequest(unsigned *protocol.Transaction) *SponsorshipRequest {
	request := &SponsorshipRequest{
		Account: unsigned.Account, Nonce: unsigned.Nonce, Key: unsigned.GetSenderKey(), Expiry: convertExpiry(unsigned.ExpiryMs),
		Operation: market.DecodeOperation(unsigned.Payload), unsigned: *unsigned,
	}
	if unsigned.Atomic != nil {
		request.Key = unsigned.Atomic.Parties[0].Signatures[0].Key
		request.Operation, request.Steps = Operation{Kind: KindAtomic}, listSteps(unsigned)
	}
	return request
}

// Bytes returns the encoding that ParseSponsorshipRequest accepts, in this package and in the TypeScript SDK.
func (r *SponsorshipRequest) Bytes() []byte { return wire.Encode(&r.unsigned) }

// ParseSponsorshipRequest returns the request that data encodes. It retains data.
func (c *Client) ParseSponsorshipRequest(data []byte) (*SponsorshipRequest, error) {
	parsed, err := c.parseEncoding("sponsorship request", data)
	if err != nil {
		return nil, err
	}
	if parsed.Sponsor == nil {
		return nil, fmt.Errorf("parse sponsorship request %s: it has no field for a sponsor", parsed.ID)
	}
	return newSponsorshipRequest(&parsed.Transaction), nil
}

// Approve returns the sponsorship by which account, which has key, co-signs the transaction and pays its fee.
// It is valid for no other transaction, so it costs at most one fee for each operation, until r.Expiry.
func (r *SponsorshipRequest) Approve(account uint64, key *PrivateKey) []byte {
	sponsorship, _ := r.ApproveWithSigner(account, key) // A PrivateKey cannot fail.
	return sponsorship
}

// ApproveWithSigner is Approve for any Signer.
func (r *SponsorshipRequest) ApproveWithSigner(account uint64, key Signer) ([]byte, error) {
	sponsored := r.unsigned
	sponsored.Sponsor = &protocol.Sponsorship{Account: account, PublicKey: key.Public()}
	signature, err := key.SignMessage(sponsored.MakeSponsorStatement())
	if err != nil {
		return nil, err
	}
	sponsored.Sponsor.Signature = signature
	return wire.Encode(sponsored.Sponsor), nil
}

// SignSponsored is SignWithExpiry for a transaction whose fee sponsor pays. With a nil sponsor, account pays.
func (c *Client) SignSponsored(
	ctx context.Context, account uint64, key Signer, operation Operation, expiry time.Time, sponsor Sponsor,
) (*Transaction, error) {
	options := SignOptions{Expiry: expiry, Sponsor: sponsor}
	return c.signOperation(ctx, account, key, operation, c.AllocateNonce(account), options)
}

// addSponsorship asks sponsor to co-sign unsigned, which names its senders' keys.
func addSponsorship(ctx context.Context, unsigned *protocol.Transaction, sponsor Sponsor) error {
	unsigned.Sponsor = new(protocol.Sponsorship)
	sponsorship, err := sponsor(ctx, newSponsorshipRequest(unsigned))
	if err != nil {
		return err
	}
	// The request keeps the blank sponsorship.
	unsigned.Sponsor = new(protocol.Sponsorship)
	return wire.Decode(sponsorship, unsigned.Sponsor)
}
