package ordering

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

const (
	// maxAuthorAnnouncements bounds the announcements that are remembered for one author.
	maxAuthorAnnouncements = 16
	// activeHeights is the number of heights for which an author counts as active after an ordered batch.
	activeHeights = 32
)

type announcement struct {
	header    protocol.BatchHeader
	arrivedAt time.Time
}

// announcer is an author as a source of announcements.
type announcer struct {
	// announcements holds the latest ones, oldest first.
	announcements []announcement
	// The author is asked for announcements while the tip is below inactiveHeight.
	inactiveHeight uint64
}

// RequestAnnouncements is called before each block that the node builds. The request also gets it the authors' own
// certificates, so it is sent without a token too, but not if all collectors share a site.
func (o *Orderer) RequestAnnouncements() {
	now := o.env.Now()
	remaining := o.announcementsEndAt.Sub(now)
	if remaining > o.getBlockInterval()*3/2 {
		return
	}
	o.announcementsEndAt = now.Add(protocol.AnnouncementViews * o.getBlockInterval())
	members, tipHeight := o.Committee.Collectors, o.Chain.GetTip().Height
	if !slices.ContainsFunc(members, func(member protocol.Member) bool { return member.Site != members[0].Site }) {
		return
	}
	var authors []peer.ID
	for index := range o.announcers {
		if tipHeight < o.announcers[index].inactiveHeight {
			authors = append(authors, peer.ID{Role: peer.Collector, Index: index})
		}
	}
	o.env.Send(&protocol.AnnouncementRequest{}, authors...)
}

func (o *Orderer) handleAnnouncement(sender peer.ID, message *protocol.BatchAnnouncement) {
	if header := message.Header; header.Author == sender.Index && o.Committee.Batches().CheckHeader(&header) == nil {
		a := &o.announcers[sender.Index]
		a.announcements = append(a.announcements[max(len(a.announcements)+1-maxAuthorAnnouncements, 0):], announcement{header, o.env.Now()})
	}
}

// listImminentBatches returns the announced batches of active authors that lack a certificate, unless that is overdue.
func (o *Orderer) listImminentBatches() (headers []protocol.BatchHeader) {
	now, tipHeight := o.env.Now(), o.Chain.GetTip().Height
	if !o.failures.hasToken(tipHeight) {
		return nil
	}
	maxAge := max(o.Consensus.GetQuorumRoundTrip(), o.getBlockInterval())
	var imminent []announcement
	for _, a := range o.announcers {
		for _, next := range a.announcements {
			if tipHeight < a.inactiveHeight && now.Sub(next.arrivedAt) <= maxAge && o.pool.admits(next.header) {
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
