package membership

import (
	"context"
	"crypto/ed25519"
	"encoding/json"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/transport"
)

// Request is the JSON content of a transport.Query. Exactly one field is set. All releases understand the
// first two, so those never change.
type Request struct {
	// TransitionEpoch asks any member for the encoded protocol.Transition into that epoch.
	TransitionEpoch uint64 `json:"transition_epoch,omitempty"`
	// Required tells a worker the versions that its executor runs. It has no answer.
	Required protocol.Versions `json:"required,omitzero"`
	// Report and ProposalID ask a consensus node for the JSON form of its Report, or an encoded Proposal.
	Report     bool          `json:"report,omitempty"`
	ProposalID protocol.Hash `json:"proposal_id,omitzero"`
	// Stalls asks any member for the report of its outage.Monitor.
	Stalls bool `json:"stalls,omitempty"`
	// Serving asks any member for the JSON form of its outage.ServingStatus. Only members get an answer.
	Serving bool `json:"serving,omitempty"`
}

// Send returns the answer of the node of entry, which is empty if that lacks the requested item.
func (r Request) Send(ctx context.Context, key ed25519.PrivateKey, genesisHash protocol.Hash, entry transport.Peer) ([]byte, error) {
	data, err := json.Marshal(r)
	if err != nil {
		return nil, err
	}
	return transport.Query(ctx, key, genesisHash, entry, data)
}
