package collector

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/wire/bitmap"
)

const (
	// An offer is sent offerAttempts times, each followed by a timeout of timeoutFactor times the
	// usual certification time, within these bounds.
	offerAttempts   = 3
	timeoutFactor   = 3
	minOfferTimeout = 400 * time.Millisecond
	maxOfferTimeout = 4 * time.Second

	// A certificate is repeated noticeRepeats times, each to noticeRepeatFanout random consensus nodes.
	// One honest node is enough, because it forwards the certificate to the leader.
	noticeRepeats      = 2
	noticeRepeatDelay  = time.Second
	noticeRepeatFanout = 6
)

// certification is a batch from its offer to the last repeat of its certificate.
type certification struct {
	tally
	fingerprint protocol.Hash
	startedAt   time.Time
	// offer and submissions are nil once the batch is certified.
	offer       *protocol.BatchOffer
	submissions []*submission
	cancelTimer func()
	// unconfirmed holds the assemblers that have not confirmed their notices, and notified the recipients of the
	// others.
	unconfirmed []protocol.Assembler
	notified    bitmap.Bitmap
	// delegated holds the consensus nodes that are nearer to an assembler than to the author.
	delegated bitmap.Bitmap
}

func (c *Collector) startCertification(batch protocol.Batch, submissions []*submission) {
	fingerprint := batch.Header.ComputeFingerprint()
	assemblers, delegated := c.assemblers.selectAssemblers()
	state := &certification{
		fingerprint: fingerprint, startedAt: c.env.Now(), delegated: delegated,
		offer: &protocol.BatchOffer{Batch: batch, Assemblers: assemblers}, unconfirmed: slices.Clone(assemblers),
		submissions: submissions,
	}
	state.tally = tally{header: batch.Header, onCertificate: func(certificate *protocol.Certificate) { c.publishCertificate(state, certificate) }}
	// A resubmission can yield the same batch. It starts again, on behalf of both requests.
	if previous := c.certifications[fingerprint]; previous != nil {
		previous.cancelTimer()
		state.submissions = append(previous.submissions, submissions...)
	}
	c.certifications[fingerprint] = state
	c.assemblers.recordOffer()
	c.sendOffer(state, 1)
	if len(assemblers) > 0 && c.expectsCertificate() {
		c.announcer.announceBatch(batch.Header)
	}
	c.openSettlement(batch.Header, fingerprint, submissions)
	for _, s := range submissions {
		s.fingerprint = fingerprint
	}
}

// expectsCertificate reports whether a new batch will probably be certified in time. An author whose cluster has lost its
// majority keeps running, and each of its announcements could fail a view.
func (c *Collector) expectsCertificate() bool {
	for _, state := range c.certifications {
		if state.certificate == nil && c.env.Now().Sub(state.startedAt) > c.announcer.certifyDuration {
			return false
		}
	}
	return !c.hasAbandonedBatch
}

func (c *Collector) sendOffer(state *certification, attempt int) {
	c.env.Send(state.offer, slices.DeleteFunc(slices.Clone(c.holders), state.hasVoted)...)
	timeout := min(max(timeoutFactor*c.certifyDuration, minOfferTimeout), maxOfferTimeout)
	state.cancelTimer = c.env.After(timeout, func() {
		if attempt < offerAttempts {
			c.sendOffer(state, attempt+1)
		} else {
			c.abandonBatch(state)
		}
	})
}

// endCertification forgets a batch.
func (c *Collector) endCertification(state *certification) {
	delete(c.certifications, state.fingerprint)
	if state.certificate != nil {
		c.assemblers.ejectMembers(state.unconfirmed)
	}
}

func (c *Collector) abandonBatch(state *certification) {
	c.endCertification(state)
	c.hasAbandonedBatch = true
	c.metrics.abandonedBatches.Inc()
	// The failure counts as a sample, so that timeouts grow on a network that is merely slow.
	c.recordDuration(c.env.Now().Sub(state.startedAt))
	for _, s := range state.submissions {
		c.resolveSubmission(s)
	}
}

func (c *Collector) recordDuration(duration time.Duration) {
	duration = min(max(duration, 0), maxOfferTimeout)
	c.certifyDuration += (duration - c.certifyDuration) / 8
	c.announcer.recordDuration(duration)
}

// publishCertificate sends the first certificate of a batch, or a replacement.
func (c *Collector) publishCertificate(state *certification, certificate *protocol.Certificate) {
	if c.certifications[state.fingerprint] != state {
		return
	}
	c.sendNotices(state, certificate)
	if state.certificate == nil {
		duration := c.env.Now().Sub(state.startedAt)
		c.recordDuration(duration)
		c.hasAbandonedBatch = false
		c.metrics.certifyTimer.Observe(duration)
		c.metrics.certificates.Inc()
		for _, s := range state.submissions {
			s.isCertified = true
			c.resolveSubmission(s)
		}
		state.offer, state.submissions = nil, nil
	}
	state.cancelTimer()
	c.scheduleRepeat(state, 1)
}

func (c *Collector) scheduleRepeat(state *certification, repeat int) {
	state.cancelTimer = c.env.After(time.Duration(repeat)*noticeRepeatDelay, func() {
		c.repeatNotice(state)
		if repeat < noticeRepeats {
			c.scheduleRepeat(state, repeat+1)
		} else {
			c.endCertification(state)
		}
	})
}

// repeatNotice sends the certificate of state again, unless f+1 executors have reported the batch's outcomes.
func (c *Collector) repeatNotice(state *certification) {
	settlement := c.settlements[state.fingerprint]
	if settlement != nil && settlement.isSettled {
		return
	}
	nodes := c.committee.ListIDs(peer.Consensus)
	c.env.Random().Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
	recipients := nodes[:min(len(nodes), noticeRepeatFanout)]
	c.env.Send(&protocol.CertificateNotice{Certificate: *state.certificate}, recipients...)
}

// rebuildCertificates rebuilds the certificates that a new conviction has invalidated or made possible.
func (c *Collector) rebuildCertificates() {
	convicted := c.chain.GetTip().ChainState.ConvictedExecutors
	if convicted.Equal(c.convicted) {
		return
	}
	c.convicted = convicted
	compareHashes := func(a, b protocol.Hash) int { return bytes.Compare(a[:], b[:]) }
	for _, fingerprint := range slices.SortedFunc(maps.Keys(c.certifications), compareHashes) {
		c.certifyIfPossible(&c.certifications[fingerprint].tally)
	}
}
