package collector

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

// confirmationDelay is how long after the author's own certificate the copy of an assembler's may arrive.
const confirmationDelay = 15 * time.Millisecond

// sendNotices sends certificate to the consensus nodes. It omits the distant ones that an assembler confirms in time
// to have notified, apart from the upcoming leaders, because the confirmation may be false.
func (c *Collector) sendNotices(state *certification, certificate *protocol.Certificate) {
	notice := &protocol.CertificateNotice{Certificate: *certificate}
	var near, distant []peer.ID
	for _, id := range c.committee.ListIDs(peer.Consensus) {
		if state.certificate == nil && state.delegated.Has(id.Index) {
			distant = append(distant, id)
		} else {
			near = append(near, id)
		}
	}
	c.env.Send(notice, near...)
	if len(distant) == 0 {
		return
	}
	c.env.After(confirmationDelay, func() {
		leaders := c.announcer.leaders.ListHolders(nil)
		c.env.Send(notice, slices.DeleteFunc(distant, func(id peer.ID) bool {
			return state.notified.Has(id.Index) && !slices.Contains(leaders, id)
		})...)
	})
}

// handleConfirmation takes the copy of an assembler's notice. It needs no verification, since it proves no delivery.
func (c *Collector) handleConfirmation(sender peer.ID, notice *protocol.CertificateNotice) {
	state := c.certifications[notice.Certificate.Header.ComputeFingerprint()]
	if state == nil {
		return
	}
	assembler := protocol.FindAssembler(state.unconfirmed, sender.Index)
	if assembler != nil {
		state.notified = state.notified.Union(assembler.Recipients)
		state.unconfirmed = slices.DeleteFunc(state.unconfirmed, func(a protocol.Assembler) bool {
			return a.Index == sender.Index
		})
	}
}
