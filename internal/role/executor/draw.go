package executor

import (
	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/protocol/sampling"
	"github.com/remint/remint/internal/runtime/node"
)

const (
	// maxShareDistance bounds the heights above the sealed one for which shares are kept.
	maxShareDistance = maxUnsealedHeights + readAheadHeights
	// maxOpenedTallies bounds the tallies that one sender opens at a height, for results that the
	// executor does not have.
	maxOpenedTallies = 3
)

// drawnSample is what follows from the draw of a result. It is immutable.
type drawnSample struct {
	assignment *sampling.Assignment
	tickets    []protocol.ChunkTicket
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
	// drawnHeight is the highest one with shares for one result from a quorum, and so from honest nodes.
	drawnHeight uint64
	// bans holds the consensus nodes that sent an invalid share. Their later shares are ignored,
	// because each costs a pairing for every share of its height.
	bans node.BanList
}

func newDrawer(env node.Env, committee *protocol.Committee, primary *replica.Primary, results *resultList, onDraw func(*result)) *drawer {
	d := &drawer{env: env, committee: committee, primary: primary, results: results, onDraw: onDraw, heights: map[uint64]*heightShares{}}
	node.Handle(env, d.handleShare, peer.Consensus)
	return d
}

func (d *drawer) handleShare(sender peer.ID, share *protocol.DrawShare) {
	sealedHeight := d.primary.GetSealedHeight()
	if d.bans.IsBanned(d.env, sender) || share.Height <= sealedHeight || share.Height-sealedHeight > maxShareDistance {
		return
	}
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
	tally := shares.tallies[share.ResultID]
	if !tally.AddShare(bls.Share{Index: sender.Index, Signature: share.Share, Hint: share.Hint}) {
		return
	}
	if tally.Count() >= d.committee.GetQuorum() {
		d.drawnHeight = max(d.drawnHeight, share.Height)
	}
	if isOwn {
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
	if r.draw != nil || r.isCombining || len(r.output.ChunkData) == 0 ||
		r.getHeight() <= d.primary.GetSettledHeight() || !d.hasQuorum(r) {
		return
	}
	r.isCombining = true
	tally, quorum := d.heights[r.getHeight()].tallies[r.id], d.committee.GetQuorum()
	shares := tally.Shares()
	var sample *drawnSample
	var invalid []int
	d.env.Go(func() {
		committee, drawn := d.committee, &r.output.Executed.Result
		statement := committee.Statements().EncodeDraw(r.id)
		draw, isValid, rejected := bls.CombineValid(committee.SealKey, committee.ShareKeys, quorum, statement, shares)
		invalid = rejected
		if isValid {
			sample = &drawnSample{committee.Sampling().AssignVerifiers(&drawn.Header, draw), drawn.MakeTickets(draw)}
		}
	}, func() {
		r.isCombining = false
		tally.Reject(invalid)
		for _, index := range invalid {
			d.bans.BanPeer(d.env, peer.ID{Role: peer.Consensus, Index: index}, node.PermanentBan, "invalid draw share")
		}
		switch {
		case !d.results.isLive(r):
		case sample != nil:
			r.draw = sample
			d.onDraw(r)
		case len(invalid) > 0:
			d.combineShares(r)
		}
	})
}

func (d *drawer) releaseHeight(height uint64) { delete(d.heights, height) }
