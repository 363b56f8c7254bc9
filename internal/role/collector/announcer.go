package collector

import (
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// announcer tells the upcoming leaders about batches whose certificates are imminent.
type announcer struct {
	env           node.Env
	blockInterval time.Duration
	leaders       *node.Leases[struct{}]
	// certifyDuration is the decaying maximum of the time from an offer to its certificate.
	certifyDuration time.Duration
}

func startAnnouncer(env node.Env, committee *protocol.Committee) *announcer {
	blockInterval := time.Duration(committee.Parameters.BlockIntervalMs) * time.Millisecond
	a := &announcer{env: env, blockInterval: blockInterval, leaders: node.NewLeases[struct{}](env, protocol.AnnouncementViews*blockInterval, 0)}
	node.Handle(env, func(sender peer.ID, _ *protocol.AnnouncementRequest) { a.leaders.RenewLease(sender, struct{}{}) }, peer.Consensus)
	return a
}

func (a *announcer) recordDuration(duration time.Duration) {
	a.certifyDuration = max(duration, a.certifyDuration-(a.certifyDuration-duration)/4)
}

// announceBatch is called at the offer of a batch. The author's site gets the certificate last, after
// certifyDuration, and votes one round after the proposal. So an announcement should reach a leader no
// earlier than one round before that certificate. A round takes a little more than half a certification.
func (a *announcer) announceBatch(header protocol.BatchHeader) {
	dueDelay := a.certifyDuration * 9 / 20
	for _, leader := range a.leaders.ListHolders(nil) {
		send := func() { a.env.Send(&protocol.BatchAnnouncement{Header: header}, leader) }
		if delay := dueDelay - a.env.GetLink(leader).RoundTrip/2; delay > 0 {
			a.env.After(delay, send)
		} else {
			send()
		}
	}
}
