package executor

import (
	"slices"
	"sync"

	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/ledger/scheduling"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/protocol/sampling"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire/bitmap"
)

const (
	// maxShareDistance bounds the heights above the sealed one for which shares are kept.
	maxShareDistance = maxUnsealedHeights + readAheadHeights
	// maxOpenedTallies bounds the tallies that one sender opens at a height, for results that the
	// executor does not have.
	maxOpenedTallies = 3
)

// drawnSample is the draw of a result, with what follows from it. Its functions compute their value
// on the first call, and are safe for concurrent use.
type drawnSample struct {
	signature     bls.Signature
	getAssignment func() *sampling.Assignment
	getTickets    func() []protocol.ChunkTicket
	// plan and substitutes are set once, before the first push.
	plan        protocol.VerificationPlan
	substitutes bitmap.Bitmap
}

func newDrawnSample(committee *protocol.Committee, drawn *protocol.Result, signature bls.Signature) *drawnSample {
	return &drawnSample{
		signature:     signature,
		getAssignment: sync.OnceValue(func() *sampling.Assignment { return committee.AssignVerifiers(&drawn.Header, signature) }),
		getTickets:    sync.OnceValue(func() []protocol.ChunkTicket { return drawn.MakeTickets(signature) }),
	}
}

// listNotified returns the recipients of the DrawNotice of r: its candidate aggregators, and the
// aggregators of earlier results that still count on verifiers which r skips.
func (e *Executor) listNotified(r *result) []peer.ID {
	committee := e.config.Committee
	recipients := scheduling.ListCandidateAggregators(committee, r.getHeight())
	for _, earlier := range e.results.results[:min(len(e.results.results), repeatedResultCount)] {
		if earlier.draw != nil && r.draw.plan.Silent.Without(earlier.draw.plan.Silent) != nil {
			recipients = append(recipients, scheduling.ListFirstAggregators(committee, earlier.getHeight(), earlier.draw.substitutes)...)
		}
	}
	slices.SortFunc(recipients, func(a, b peer.ID) int { return a.Index - b.Index })
	return slices.Compact(recipients)
}

// heightShares holds the shares of one height, which may arrive before the own result.
type heightShares struct {
	tallies map[protocol.Hash]*bls.Tally
	// openedCounts is indexed by consensus node.
	openedCounts []uint8
}

// drawer combines the draw shares of the executor's own results.
type drawer struct {
	env       node.Env
	committee *protocol.Committee
	primary   *replica.Primary
	results   *resultList
	onDraw    func(*result)
	heights   map[uint64]*heightShares
	// bans holds the consensus nodes that sent an invalid share. Their later shares are ignored,
	// because each costs a pairing for every share of its height.
	bans node.BanList
	// sharedHeights holds the height of the latest share of each consensus node, and drawnHeight that of the latest draw.
	sharedHeights []uint64
	drawnHeight   uint64
}

func newDrawer(env node.Env, committee *protocol.Committee, primary *replica.Primary, results *resultList, onDraw func(*result)) *drawer {
	d := &drawer{env: env, committee: committee, primary: primary, results: results, onDraw: onDraw, heights: map[uint64]*heightShares{}}
	d.sharedHeights = make([]uint64, len(committee.Consensus))
	node.Handle(env, d.handleShare, peer.Consensus)
	return d
}

func (d *drawer) handleShare(sender peer.ID, share *protocol.DrawShare) {
	sealedHeight := d.primary.GetSealedHeight()
	if d.bans.IsBanned(d.env, sender) || share.Height <= sealedHeight || share.Height-sealedHeight > maxShareDistance {
		return
	}
	d.sharedHeights[sender.Index] = max(d.sharedHeights[sender.Index], share.Height)
	shares := d.heights[share.Height]
	if shares == nil {
		shares = &heightShares{tallies: map[protocol.Hash]*bls.Tally{}, openedCounts: make([]uint8, len(d.committee.Consensus))}
		d.heights[share.Height] = shares
	}
	r := d.results.getResult(share.Height)
	isOwn := r != nil && r.id == share.ResultID
	if shares.tallies[share.ResultID] == nil {
		if !isOwn {
			if shares.openedCounts[sender.Index] >= maxOpenedTallies {
				return
			}
			shares.openedCounts[sender.Index]++
		}
		shares.tallies[share.ResultID] = &bls.Tally{}
	}
	if shares.tallies[share.ResultID].AddShare(bls.Share{Index: sender.Index, Signature: share.Share, Hint: share.Hint}) && isOwn {
		d.combineShares(r)
	}
}

// hasQuorum reports whether the shares for r suffice, if they are valid.
func (d *drawer) hasQuorum(r *result) bool {
	shares := d.heights[r.getHeight()]
	return shares != nil && shares.tallies[r.id] != nil && shares.tallies[r.id].Count() >= d.committee.GetQuorum()
}

// combineShares computes the draw of r if it has a quorum of shares and still needs one.
func (d *drawer) combineShares(r *result) {
	if r.draw != nil || r.isCombining || len(r.output.ChunkData) == 0 || r.getHeight() <= d.primary.GetSettledHeight() || !d.hasQuorum(r) {
		return
	}
	r.isCombining = true
	tally, quorum := d.heights[r.getHeight()].tallies[r.id], d.committee.GetQuorum()
	shares := tally.Shares()
	var draw bls.Signature
	var isValid bool
	var invalid []int
	d.env.Go(func() {
		draw, isValid, invalid = bls.CombineValid(d.committee.SealKey, d.committee.ShareKeys, quorum, d.committee.MakeDrawStatement(r.id), shares)
	}, func() {
		r.isCombining = false
		tally.Reject(invalid)
		for _, index := range invalid {
			d.bans.BanPeer(d.env, peer.ID{Role: peer.Consensus, Index: index}, node.PermanentBan, "invalid draw share")
		}
		switch {
		case !d.results.isLive(r):
		case isValid:
			r.draw = newDrawnSample(d.committee, &r.output.Executed.Result, draw)
			r.draw.substitutes = scheduling.ChooseSubstitutes(d.committee, r.getHeight(), d.isResponsive)
			d.drawnHeight = r.getHeight()
			d.onDraw(r)
		case len(invalid) > 0:
			d.combineShares(r)
		}
	})
}

// isResponsive reports whether the share of a consensus node for the previous draw has arrived.
func (d *drawer) isResponsive(id peer.ID) bool { return d.sharedHeights[id.Index] >= d.drawnHeight }

func (d *drawer) releaseHeight(height uint64) { delete(d.heights, height) }
