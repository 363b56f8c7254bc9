package ordering

import (
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

const (
	// maxForwardedCertificates bounds what one call of MeasureLateness sends, because every node does the same.
	maxForwardedCertificates = 2
	// sealingDelay is the time for a decision or a demotion report to reach the leader. It is long, because faulty executors
	// can give the leader other reports than this node.
	sealingDelay = time.Second
)

// batchWatch is the time for which one leader has left a batch unordered.
type batchWatch struct {
	// dueAt is zero while this node would not order the batch itself, and knownAt until the leader must have the certificate.
	dueAt, knownAt time.Time
	isProposed     bool
}

// GetSealedHeight returns the height of the latest seal.
func (o *Orderer) GetSealedHeight() uint64 { return o.Sealer.GetLatestSeal().Header.Height }

// HasPendingWork reports whether any certified batch or decision is not finalized.
func (o *Orderer) HasPendingWork() bool {
	return len(o.pool.queue) > 0 || len(o.Sealer.ListDecisions()) > 0
}

// MeasureLateness returns the longest time for which leader has omitted work that it must have, and that a child of ancestors
// could include. It is called periodically.
func (o *Orderer) MeasureLateness(ancestors []*protocol.Block, leader peer.ID, forwardDelay time.Duration) time.Duration {
	if leader != o.watchedLeader {
		o.watchedLeader, o.sealingDueAt = leader, time.Time{}
		for _, e := range o.pool.queue {
			e.watch = batchWatch{}
		}
	}
	return max(o.measureLateBatches(ancestors, forwardDelay), o.measureLateSealing(ancestors))
}

// measureLateSealing is MeasureLateness for decisions and demotion reports.
func (o *Orderer) measureLateSealing(ancestors []*protocol.Block) time.Duration {
	parent, now := o.getBlock(ancestors, o.getParent(ancestors).Height), o.env.Now()
	hasDecisions := false
	if len(o.Sealer.ListDecisions()) > 0 {
		seal, _ := o.selectSeal(&parent.Header)
		hasDecisions = len(parent.Payload.Decisions) == 0 && len(o.selectSealingPayload(&parent.Header, seal).Decisions) > 0
	}
	isDue := hasDecisions || len(parent.Payload.DemotionReports) == 0 && len(o.Sealer.ListDemotionReports(&parent.Header)) > 0
	if !isDue {
		o.sealingDueAt = time.Time{}
		return 0
	}
	if o.sealingDueAt.IsZero() {
		o.sealingDueAt = now.Add(sealingDelay)
	}
	return now.Sub(o.sealingDueAt)
}

// measureLateBatches sends the leader the certificates that it has not proposed within delay, because their authors may have
// omitted it. A batch is late from then on, and from the start while the leader proposes no other.
func (o *Orderer) measureLateBatches(ancestors []*protocol.Block, delay time.Duration) (wait time.Duration) {
	due, now, forwardedCount := o.findDueEntries(ancestors), o.env.Now(), 0
	for _, e := range o.pool.queue {
		w := &e.watch
		// Authors can omit the leader, but not all of them.
		if due[e] && !w.dueAt.IsZero() && !w.isProposed {
			wait = max(wait, min(now.Sub(w.dueAt), now.Sub(o.batchProposedAt)))
		}
		switch {
		case !due[e]:
			*w = batchWatch{isProposed: w.isProposed}
		case w.dueAt.IsZero():
			w.dueAt = now
		case !w.knownAt.IsZero():
			wait = max(wait, now.Sub(w.knownAt))
		case now.Sub(w.dueAt) < delay:
		case w.isProposed:
			w.knownAt = w.dueAt.Add(delay)
		case forwardedCount < maxForwardedCertificates:
			o.env.Send(&protocol.CertificateNotice{Certificate: *e.certificate}, o.watchedLeader)
			w.knownAt = now
			forwardedCount++
		}
	}
	return wait
}

// findDueEntries returns the entries that this node would now propose in a child of ancestors. It returns none if the last block
// had batches and they do not all fit, because the leader may then prefer others.
func (o *Orderer) findDueEntries(ancestors []*protocol.Block) map[*entry]bool {
	parent := o.getParent(ancestors)
	chainState := parent.ChainState
	chainState.SealedHeight = min(max(chainState.SealedHeight, o.Sealer.GetLatestSeal().Header.Height), parent.Height)
	if o.Committee.Chain().ExceedsDrawnHeights(parent.Height+1, chainState.SealedHeight) {
		return nil
	}
	d := o.newDraft(ancestors, &chainState)
	pooled, _ := o.listCandidates(d)
	selected, isLimited := selectEntries(d, pooled)
	if isLimited && len(o.getBlock(ancestors, parent.Height).Payload.Batches) > 0 {
		return nil
	}
	due := make(map[*entry]bool, len(selected))
	for _, e := range selected {
		due[e] = true
	}
	return due
}
