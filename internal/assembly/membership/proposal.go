package membership

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

const (
	// MaxRegistrationBytes bounds Proposal.Registrations.
	MaxRegistrationBytes = 2 * protocol.MaxChangeBytes
	maxProposalBytes     = protocol.MaxChangeBytes + MaxRegistrationBytes + 16
)

// Proposal is what an operator approves.
type Proposal struct {
	// ChangeData is the JSON form of a protocol.Change without ShareKeys. A resharing adds them if Reshares is true.
	ChangeData []byte
	Reshares   bool
	// Registrations holds the signed requests behind the change's entries. Only the operators' commands read it.
	Registrations []byte
}

// Code implements wire.Coder.
func (p *Proposal) Code(c *wire.Codec) {
	c.Version("proposal", 1)
	c.Bytes(&p.ChangeData, protocol.MaxChangeBytes)
	c.Bool(&p.Reshares)
	c.Bytes(&p.Registrations, MaxRegistrationBytes)
}

// ComputeID omits Registrations, so that an epoch's transition shows which proposal began it.
func (p *Proposal) ComputeID() protocol.Hash {
	return sha256.Sum256(fmt.Appendf(nil, "remint/proposal/v1/%t/%x", p.Reshares, sha256.Sum256(p.ChangeData)))
}

// ParseChange returns the change, which must end the epoch of committee. It does not check the members.
func (p *Proposal) ParseChange(committee *protocol.Committee) (*protocol.Change, error) {
	switch change, err := protocol.ParseChange(p.ChangeData); {
	case err != nil:
		return nil, err
	case change.GenesisHash != committee.GenesisHash || change.Epoch != committee.Epoch+1:
		return nil, fmt.Errorf("proposal has genesis_hash=%s and epoch=%d, expected %s and %d", change.GenesisHash, change.Epoch, committee.GenesisHash, committee.Epoch+1)
	case len(change.ShareKeys) > 0:
		return nil, errors.New("proposal has share_keys, which only a resharing assigns")
	case !p.Reshares && committee.Changes().NeedsResharing(change):
		return nil, errors.New("proposal has no resharing, but a consensus node joins or leaves")
	default:
		return change, nil
	}
}

// EncodeChange returns the JSON form of change with shareKeys.
func EncodeChange(change protocol.Change, shareKeys []*bls.PublicKey) []byte {
	change.ShareKeys = shareKeys
	data, _ := json.Marshal(change) // No field of a Change can fail.
	return data
}

// IsOutcomeOf reports whether transition has the change of the proposal with id.
func IsOutcomeOf(transition *protocol.Transition, id protocol.Hash) bool {
	return isChangeOf(transition.ChangeData, id)
}

// isChangeOf reports whether changeData completes the proposal with id.
func isChangeOf(changeData []byte, id protocol.Hash) bool {
	change, err := protocol.ParseChange(changeData)
	return err == nil && (&Proposal{ChangeData: EncodeChange(*change, nil), Reshares: len(change.ShareKeys) > 0}).ComputeID() == id
}
