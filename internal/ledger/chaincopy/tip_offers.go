package chaincopy

import (
	"slices"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/storage"
	"github.com/remint/remint/internal/wire"
)

const (
	// Among minHalvedCount verifiers or more, a tip goes to half of them, of which more than f answer even if a quarter is down.
	minHalvedCount = 64
	// If an offer lacks acknowledgements at the next one, fullOfferCount offers go to all verifiers.
	fullOfferCount = 64
)

// tipSender offers an executor's tips to the verifiers, and collects their acknowledgements.
type tipSender struct {
	env       node.Env
	committee *protocol.Committee
	// heights holds the highest acknowledged height of each verifier. More than f reach syncedHeight, and aheadCount exceed it.
	heights      []uint64
	syncedHeight uint64
	aheadCount   int
	// offeredHeight is that of the last offer. The next remainingFullCount offers go to all verifiers.
	offeredHeight      uint64
	remainingFullCount int
	// onSynced is called whenever syncedHeight has risen.
	onSynced func()
}

func startTipSender(env node.Env, committee *protocol.Committee, onSynced func()) *tipSender {
	s := &tipSender{env: env, committee: committee, heights: make([]uint64, len(committee.Verifiers)), onSynced: onSynced}
	node.Handle(env, s.handleAck, peer.Verifier)
	return s
}

// offerTip sends tip, which may be nil, to the verifiers, unless more than f have acknowledged its height. All executors
// choose the same half, so that the other one spends no pairing and no sync.
func (s *tipSender) offerTip(tip *Tip) {
	height, recipients := tip.GetHeight(), s.committee.ListIDs(peer.Verifier)
	if height <= s.syncedHeight {
		return
	}
	if s.offeredHeight > s.syncedHeight {
		s.remainingFullCount = fullOfferCount
	}
	if s.remainingFullCount > 0 {
		s.remainingFullCount--
	} else if len(recipients) >= minHalvedCount {
		recipients = slices.DeleteFunc(slices.Clone(recipients), func(id peer.ID) bool { return uint64(id.Index)%2 != height%2 })
	}
	s.offeredHeight = height
	s.env.Send(&tipOffer{Tip: *tip}, recipients...)
}

func (s *tipSender) handleAck(sender peer.ID, ack *tipAck) {
	previousHeight := s.heights[sender.Index]
	s.heights[sender.Index] = max(previousHeight, ack.Height)
	if previousHeight <= s.syncedHeight && ack.Height > s.syncedHeight {
		s.aheadCount++
	}
	faultBound := s.committee.GetFaultBound(peer.Verifier)
	if s.aheadCount <= faultBound {
		return
	}
	sorted := slices.Sorted(slices.Values(s.heights))
	s.syncedHeight = sorted[len(sorted)-1-faultBound]
	s.aheadCount = len(slices.DeleteFunc(sorted, func(height uint64) bool { return height <= s.syncedHeight }))
	s.onSynced()
}

// receivedOffer is an unverified tipOffer.
type receivedOffer struct {
	tip    *Tip
	sender peer.ID
}

// tipReceiver syncs the latest tip that a verifier is offered. It takes the offers in turn, so that the equal ones of all
// executors cost one pairing and one sync.
type tipReceiver struct {
	env       node.Env
	committee *protocol.Committee
	store     storage.Store
	// tip is synced, or nil.
	tip *Tip
	// offers holds at most one of each executor. isBusy is true while another is verified or synced.
	offers []receivedOffer
	isBusy bool
	bans   node.BanList
}

func (r *tipReceiver) handleOffer(sender peer.ID, offer *tipOffer) {
	index := slices.IndexFunc(r.offers, func(received receivedOffer) bool { return received.sender == sender })
	if index < 0 {
		r.offers = append(r.offers, receivedOffer{&offer.Tip, sender})
	} else if offer.Tip.GetTimeMs() > r.offers[index].tip.GetTimeMs() {
		r.offers[index].tip = &offer.Tip
	}
	r.processOffers()
}

func (r *tipReceiver) processOffers() {
	for !r.isBusy && len(r.offers) > 0 {
		offer := r.offers[0]
		r.offers = slices.Delete(r.offers, 0, 1)
		switch {
		case r.bans.IsBanned(r.env, offer.sender):
		case offer.tip.GetTimeMs() <= r.tip.GetTimeMs():
			r.acknowledgeOffer(offer)
		default:
			r.storeOffer(offer)
		}
	}
}

func (r *tipReceiver) acknowledgeOffer(offer receivedOffer) {
	r.env.Send(&tipAck{Height: offer.tip.GetHeight()}, offer.sender)
}

func (r *tipReceiver) storeOffer(offer receivedOffer) {
	r.isBusy = true
	finishOffer := func() {
		r.isBusy = false
		r.processOffers()
	}
	var err error
	r.env.Go(func() { err = r.committee.Signatures().VerifyFinalization(&offer.tip.Header, offer.tip.Finalization) }, func() {
		if err != nil {
			r.bans.BanPeer(r.env, offer.sender, node.TemporaryBan, err)
			finishOffer()
			return
		}
		var batch storage.Batch
		batch.Set(tipKey, wire.Encode(addTipVersion(offer.tip)))
		r.env.Persist(r.store, &batch, func() {
			r.tip = offer.tip
			r.acknowledgeOffer(offer)
			finishOffer()
		})
	})
}
