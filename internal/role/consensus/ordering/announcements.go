package ordering

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

// maxAuthorAnnouncements bounds the uncertified batches that are remembered for one author.
const maxAuthorAnnouncements = 16

type announcement struct {
	header    protocol.BatchHeader
	arrivedAt time.Time
}

// announcer is an author's batches that await their certificates, oldest first.
type announcer struct {
	announcements []announcement
	// delay estimates the time from an announcement to its verified certificate. It rises faster than it falls.
	delay time.Duration
}

func (o *Orderer) handleAnnouncement(sender peer.ID, message *protocol.BatchAnnouncement) {
	if header := message.Header; header.Author == sender.Index && o.Committee.CheckBatchHeader(&header) == nil && o.pool.admits(header) {
		a := &o.announcers[sender.Index]
		a.announcements = append(a.announcements[max(len(a.announcements)+1-maxAuthorAnnouncements, 0):], announcement{header, o.env.Now()})
	}
}

func (a *announcer) recordCertificate(header protocol.BatchHeader, now time.Time) {
	index := slices.IndexFunc(a.announcements, func(other announcement) bool { return other.header == header })
	if index < 0 {
		return
	}
	if sample := now.Sub(a.announcements[index].arrivedAt); sample > a.delay {
		a.delay = sample
	} else {
		a.delay -= (a.delay - sample) / 2
	}
	a.announcements = slices.Delete(a.announcements, index, index+1)
}

// listImminentBatches returns the announced batches whose certificates will probably reach every voter
// no later than a proposal that is sent now. A certificate takes a round trip in its author's site and
// half of one elsewhere, and no vote is needed before the proposal has reached the other sites.
func (o *Orderer) listImminentBatches() (headers []protocol.BatchHeader) {
	now := o.env.Now()
	if now.Before(o.anticipationResumesAt) {
		return nil
	}
	var imminent []announcement
	for _, a := range o.announcers {
		for _, next := range a.announcements {
			if remaining := a.delay - now.Sub(next.arrivedAt); remaining >= 0 && remaining <= min(a.delay/2, o.getBlockInterval()) {
				imminent = append(imminent, next)
			}
		}
	}
	slices.SortStableFunc(imminent, func(a, b announcement) int { return a.arrivedAt.Compare(b.arrivedAt) })
	for _, next := range imminent {
		headers = append(headers, next.header)
	}
	return headers
}

func (o *Orderer) getBlockInterval() time.Duration {
	return time.Duration(o.Committee.Parameters.BlockIntervalMs) * time.Millisecond
}
