package collector

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

// confirmationDelay is how long after the author's own certificate the copy of an assembler's may arrive.
const confirmationDelay = 15 * time.Millisecond

// sendNotices sends certificate to the consensus nodes. It omits a site whose assembler confirms in time that it has
// notified that site, apart from the upcoming leaders, because the confirmation may be false.
func (c *Collector) sendNotices(state *certification, certificate *protocol.Certificate) {
	notice := &protocol.CertificateNotice{Certificate: *certificate}
	if state.certificate != nil || len(state.assemblers) == 0 {
		c.env.Send(notice, c.committee.ListIDs(peer.Consensus)...)
		return
	}
	near, distant := splitConsensusNodes(c.committee, c.env.Self().Index)
	c.env.Send(notice, near...)
	c.env.After(confirmationDelay, func() {
		leaders := c.announcer.leaders.ListHolders(nil)
		c.env.Send(notice, slices.DeleteFunc(distant, func(id peer.ID) bool {
			return slices.Contains(state.notifiedSites, c.committee.Consensus[id.Index].Site) && !slices.Contains(leaders, id)
		})...)
	})
}

// handleConfirmation takes the copy of an assembler's notice. It needs no verification, since it proves no delivery.
func (c *Collector) handleConfirmation(sender peer.ID, notice *protocol.CertificateNotice) {
	state, site := c.certifications[notice.Certificate.Header.ComputeFingerprint()], c.committee.Collectors[sender.Index].Site
	if state != nil && slices.Contains(state.assemblers, sender.Index) && !slices.Contains(state.notifiedSites, site) {
		state.notifiedSites = append(state.notifiedSites, site)
	}
}
