// Package claims is the part of a collector that tells gateways which of their transactions another gateway routes
// already. Package routing describes the protocol. Nothing is persisted.
package claims

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

const (
	// A claim is kept for one to two generationTime, which covers the wait for its seal.
	generationTime = time.Second
	// noticeInterval keeps the notices to a gateway within its inbound rate, however many other gateways there are.
	noticeInterval = 8 * time.Millisecond
	// maxGenerationClaims bounds the memory. An address may add as many claims as are still free (I14).
	maxGenerationClaims = 1 << 17
)

type registeredClaim struct {
	claim   protocol.Claim
	gateway peer.ID
}

// registry keeps the earliest recent claim of each transaction, and sends it to the gateways with later ones. It
// cannot check a claim, so each gateway does.
type registry struct {
	env node.Env
	// Both are nil while no gateway sends claims. addedCounts describes current.
	current, previous map[protocol.ClaimKey]registeredClaim
	addedCounts       map[node.Party]int
	// unsent holds the claims for each of recipients, which are in the order of their first.
	recipients []peer.ID
	unsent     map[peer.ID][]protocol.Claim
	isPausing  bool
}

// StartRegistry answers the ClaimRequests of gateways.
func StartRegistry(env node.Env) {
	node.Handle(env, newRegistry(env).handleRequest, peer.Gateway)
}

func newRegistry(env node.Env) *registry {
	return &registry{env: env, unsent: map[peer.ID][]protocol.Claim{}}
}

func (r *registry) startGeneration() {
	r.current, r.previous, r.addedCounts = make(map[protocol.ClaimKey]registeredClaim, len(r.current)), r.current, map[node.Party]int{}
	r.env.After(generationTime, func() {
		if len(r.current) == 0 {
			r.current, r.previous = nil, nil
		} else {
			r.startGeneration()
		}
	})
}

func (r *registry) handleRequest(gateway peer.ID, request *protocol.ClaimRequest) {
	if r.current == nil {
		r.startGeneration()
	}
	party := node.GetParty(r.env, gateway)
	allowedCount, previousCount := (maxGenerationClaims-len(r.current)-r.addedCounts[party])/2, len(r.current)
	for _, claim := range request.Claims {
		generation := r.current
		earliest, found := generation[claim.Key]
		if !found {
			generation = r.previous
			earliest, found = generation[claim.Key]
		}
		if found && earliest.gateway != gateway {
			if earliest.claim.TimeNs <= claim.TimeNs {
				r.addNotice(gateway, earliest.claim)
				continue
			}
			r.addNotice(earliest.gateway, claim)
			// The replacement needs no memory. Without it, each repetition beyond allowedCount would cause a notice.
			generation[claim.Key] = registeredClaim{claim: claim, gateway: gateway}
		}
		if len(r.current)-previousCount < allowedCount {
			r.current[claim.Key] = registeredClaim{claim: claim, gateway: gateway}
		}
	}
	if len(r.current) > previousCount {
		r.addedCounts[party] += len(r.current) - previousCount
	}
	if !r.isPausing {
		r.sendNotices()
	}
}

func (r *registry) addNotice(recipient peer.ID, claim protocol.Claim) {
	claims := r.unsent[recipient]
	if claims == nil {
		r.recipients = append(r.recipients, recipient)
	}
	r.unsent[recipient] = append(claims, claim)
}

func (r *registry) sendNotices() {
	if r.isPausing = len(r.recipients) > 0; !r.isPausing {
		return
	}
	for _, recipient := range r.recipients {
		for claims := range slices.Chunk(r.unsent[recipient], protocol.MaxClaims) {
			r.env.Send(&protocol.ClaimNotice{Claims: claims}, recipient)
		}
	}
	clear(r.unsent)
	r.recipients = nil
	r.env.After(noticeInterval, r.sendNotices)
}
