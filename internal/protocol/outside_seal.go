package protocol

import (
	"fmt"
	"net/netip"

	"github.com/remint/remint/internal/protocol/peer"
)

// MaxOutsideSeals bounds the seals that one node names at a time.
const MaxOutsideSeals = 8

// OutsideSeal describes a valid seal of a gateway or an archive, for which a starting consensus node waits.
type OutsideSeal struct {
	Height   uint64     `json:"height"`
	ResultID Hash       `json:"result_id"`
	Source   SealSource `json:"source"`
	// IsAgainstChain is true if the seal contradicts the node's chain, and false if it is beyond its end.
	IsAgainstChain bool `json:"against_chain"`
	// RejectionCount is the number of consensus nodes whose operators have rejected the seal.
	RejectionCount int `json:"rejection_count"`
}

// SealSource is the executor or gateway that reported an OutsideSeal.
type SealSource struct {
	// Executor is an index, or nil for a gateway.
	Executor       *int       `json:"executor,omitempty"`
	GatewayAddress netip.Addr `json:"gateway_address,omitzero"`
	// IsArchive is true if the seal is that of the node's archive, and false if it is that of its state.
	IsArchive bool `json:"archive"`
}

func (s SealSource) String() string {
	name := "a gateway"
	if s.Executor != nil {
		name = peer.ID{Role: peer.Executor, Index: *s.Executor}.String()
	} else if s.GatewayAddress.IsValid() {
		// A zone could be any text.
		name = "the gateway at " + s.GatewayAddress.WithZone("").String()
	}
	if s.IsArchive {
		return "the archive of " + name
	}
	return name
}

// String names the seal, and says what an operator can do.
func (s OutsideSeal) String() string {
	relation := "beyond"
	if s.IsAgainstChain {
		relation = "against"
	}
	return fmt.Sprintf("%s has a valid seal of height %d with result %s, which is %s the consensus nodes' chain: start the nodes that "+
		"have that height, or, only if it is a clone's or given up, run remint reject-seal --result %[3]s (rejections so far: %[5]d)",
		s.Source, s.Height, s.ResultID, relation, s.RejectionCount)
}
