package membership

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// A member repeats its offer every offerInterval, and stops counting as ready after offerLifetime.
const (
	offerInterval = 5 * time.Second
	offerLifetime = 4 * offerInterval
)

// Announcer tells the consensus nodes which later versions a member is ready to run.
type Announcer struct {
	env          node.Env
	rules        protocol.RulesVersion
	consensusIDs []peer.ID
	sent         []protocol.Versions
	sentAt       time.Time
	// offeredAt is the latest time at which this process, or an earlier one, may have offered versions.
	offeredAt time.Time
}

// NewAnnouncer returns an Announcer that has no recipients until EnterEpoch.
func NewAnnouncer(env node.Env) *Announcer { return &Announcer{env: env, offeredAt: env.Now()} }

// EnterEpoch makes the next Announce address the consensus nodes of committee.
func (a *Announcer) EnterEpoch(committee *protocol.Committee, processIDs ProcessIDs) {
	a.rules, a.consensusIDs, a.sentAt = committee.Parameters.RulesVersion, processIDs[peer.Consensus], time.Time{}
}

// Announce sends the offer if it has changed or is due. staged is zero without a staged binary. The
// caller repeats the call at least every offerInterval. An empty offer is repeated while an earlier one may count.
func (a *Announcer) Announce(staged protocol.Versions) {
	var versions []protocol.Versions
	if protocol.Implemented.Rules > a.rules {
		versions = append(versions, protocol.Implemented)
	}
	if !protocol.Implemented.Covers(staged) {
		versions = append(versions, staged)
	}
	now := a.env.Now()
	if len(versions) > 0 {
		a.offeredAt = now
	}
	if !slices.Equal(versions, a.sent) || now.Sub(a.offeredAt) < offerLifetime && now.Sub(a.sentAt) >= offerInterval {
		a.sent, a.sentAt = versions, now
		a.env.Send(&versionOffer{versions}, a.consensusIDs...)
	}
}

// offerTable holds the latest offer of each member, by its ID in the process's Env.
type offerTable struct {
	env    node.Env
	offers map[peer.ID]receivedOffer
}

type receivedOffer struct {
	versions   []protocol.Versions
	receivedAt time.Time
}

func newOfferTable(env node.Env) *offerTable {
	t := &offerTable{env: env, offers: map[peer.ID]receivedOffer{}}
	node.Handle(env, func(sender peer.ID, offer *versionOffer) { t.offers[sender] = receivedOffer{offer.versions, env.Now()} },
		peer.Collector, peer.Consensus, peer.Executor, peer.Verifier)
	return t
}

func (t *offerTable) listOffers(processIDs ProcessIDs) (offers [peer.Gateway][][]protocol.Versions) {
	oldestTime := t.env.Now().Add(-offerLifetime)
	for role, ids := range processIDs {
		offers[role] = make([][]protocol.Versions, len(ids))
		for index, id := range ids {
			if offer := t.offers[id]; offer.receivedAt.After(oldestTime) {
				offers[role][index] = offer.versions
			}
		}
	}
	return offers
}
