package replica

import (
	"errors"
	"slices"
	"time"

	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/backoff"
	"github.com/remint/remint/internal/runtime/node"
)

const (
	// After blocksTimeout another holder is asked. It doubles, up to maxBlocksTimeout, with each slow executor beyond
	// the fault bound, because an honest one is then slow too.
	blocksTimeout    = 5 * time.Second
	maxBlocksTimeout = 8 * blocksTimeout
	// A holder's first reply has about 256 KiB. The size doubles after a reply whose fragments arrive within
	// fastTransferTime, and halves after a timeout.
	initialReplyDoublings = 2
	fastTransferTime      = blocksTimeout / 4
)

// blocksFetch is a BlocksRequest with the fragments of its reply.
type blocksFetch struct {
	request BlocksRequest
	holder  *holder
	// prefix is nil, or holds the verified chunks of the first block that earlier replies had.
	prefix                  *Sealed
	fragments               [][]byte
	sentAt, firstFragmentAt time.Time
	cancelTimeout           func()
}

// requestFromPeer prefers to continue the prefix.
func (b *backfill) requestFromPeer(selectRange rangeSelector) {
	if b.prefix != nil {
		height := b.prefix.Block.Block.Header.Height
		if b.requestFromHolder(func(served heights.Set) (heights.Range, bool) {
			return selectRange(served.IntersectSet(heights.MakeSet(height, height)))
		}) {
			return
		}
	}
	b.requestFromHolder(selectRange)
}

// requestFromHolder returns false if no holder can be asked now.
func (b *backfill) requestFromHolder(selectRange rangeSelector) bool {
	groups := [][]*holder{b.holders.executors, b.holders.gateways}
	if b.prefersGateway {
		slices.Reverse(groups)
	}
	for _, candidates := range groups {
		target, span := b.holders.selectHolder(candidates, getServed, selectRange)
		if target != nil {
			b.sendRequest(target, span)
			return true
		}
	}
	return false
}

func (b *backfill) sendRequest(target *holder, span heights.Range) {
	fetch := &blocksFetch{
		request: BlocksRequest{ID: b.env.Random().Uint64(), Heights: span, ReplyHalvings: maxReplyHalvings - target.replyDoublings},
		holder:  target, sentAt: b.env.Now(),
	}
	if b.hasPrefixAt(span.First) {
		fetch.prefix, fetch.request.FirstChunk = b.prefix, len(b.prefix.Checked)
	}
	timeout := b.computeTimeout()
	fetch.cancelTimeout = b.env.After(timeout, func() {
		target.replyDoublings, target.isSlow = max(target.replyDoublings-1, 0), true
		b.stopWaiting()
		b.failFetch(fetch, 2*timeout)
	})
	b.current, b.isBusy, target.lateFetch = fetch, true, nil
	b.env.Send(&fetch.request, target.id)
}

func (b *backfill) computeTimeout() time.Duration {
	slowCount := 0
	for _, executor := range b.holders.executors {
		if executor.isSlow {
			slowCount++
		}
	}
	return backoff.ComputeDelay(blocksTimeout, max(slowCount-b.holders.faultBound, 0), maxBlocksTimeout)
}

func (b *backfill) hasPrefixAt(height uint64) bool {
	return b.prefix != nil && b.prefix.Block.Block.Header.Height == height
}

// stopWaiting makes the current request, if there is one, late. A gateway's late reply is dropped, because gateways
// with new keys could fill the memory with fragments.
func (b *backfill) stopWaiting() {
	if fetch := b.current; fetch != nil {
		fetch.cancelTimeout()
		if b.current = nil; fetch.holder.id.Role == peer.Executor {
			fetch.holder.lateFetch = fetch
		}
	}
}

// failFetch starts the next fetch. penalty is the time for which the holder is not asked.
func (b *backfill) failFetch(fetch *blocksFetch, penalty time.Duration) {
	b.holders.bans.BanWithoutBlame(b.env, fetch.holder.id, penalty)
	b.isBusy, b.prefersGateway = false, fetch.holder.id.Role == peer.Executor
	b.startFetch()
}

// findFetch returns the request to sender whose fragments are accepted, or nil.
func (b *backfill) findFetch(sender peer.ID) *blocksFetch {
	if b.current != nil && b.current.holder.id == sender {
		return b.current
	}
	if index := slices.IndexFunc(b.holders.executors, func(executor *holder) bool { return executor.id == sender }); index >= 0 {
		return b.holders.executors[index].lateFetch
	}
	return nil
}

func (b *backfill) handleFragment(sender peer.ID, fragment *BlocksFragment) {
	fetch := b.findFetch(sender)
	if fetch == nil || fragment.RequestID != fetch.request.ID {
		return
	}
	if fetch.fragments == nil {
		fetch.fragments, fetch.firstFragmentAt = make([][]byte, fragment.Count), b.env.Now()
	} else if fragment.Count != len(fetch.fragments) {
		return
	}
	if fetch.fragments[fragment.Index] = fragment.Data; slices.ContainsFunc(fetch.fragments, func(data []byte) bool { return data == nil }) {
		return
	}
	if fetch.holder.lateFetch = nil; fetch != b.current {
		b.checkLateReply(fetch)
		return
	}
	fetch.cancelTimeout()
	b.current = nil
	from, now := fetch.holder, b.env.Now()
	from.isSlow = now.Sub(fetch.sentAt) > blocksTimeout
	if len(fetch.fragments)*fragmentBytes >= fetch.request.getReplyBytes() && now.Sub(fetch.firstFragmentAt) < fastTransferTime {
		from.replyDoublings = min(from.replyDoublings+1, maxReplyHalvings)
	}
	b.checkReply(fetch, func(blocks []*Sealed, prefix *Sealed, err error) {
		switch {
		case errors.Is(err, errShortReply):
			b.failFetch(fetch, holdingsInterval)
		case err != nil:
			// The pause bounds the verifications that gateways with new keys can cause.
			b.env.After(refusalPenalty, func() { b.failFetch(fetch, node.TemporaryBan) })
		default:
			b.useReply(blocks, prefix)
		}
	})
}

// checkLateReply uses the reply of fetch in place of the current request, if it is valid and still needed.
func (b *backfill) checkLateReply(fetch *blocksFetch) {
	b.checkReply(fetch, func(blocks []*Sealed, prefix *Sealed, err error) {
		firstHeight := fetch.request.Heights.First
		isNeeded := firstHeight == b.ledger.getHeight()+1 && firstHeight > b.window.restoredHeight ||
			b.listMissingHeights().ContainsRange(heights.Range{First: firstHeight, Last: firstHeight + uint64(max(len(blocks), 1)) - 1})
		isStale := len(blocks) == 0 && prefix != nil && b.hasPrefixAt(firstHeight) && len(prefix.Checked) <= len(b.prefix.Checked)
		if err == nil && isNeeded && !isStale && (b.current != nil || !b.isBusy) {
			b.stopWaiting()
			b.useReply(blocks, prefix)
		}
	})
}

// checkReply passes the result of verifyReply for the complete reply of fetch to done.
func (b *backfill) checkReply(fetch *blocksFetch, done func(blocks []*Sealed, prefix *Sealed, err error)) {
	var blocks []*Sealed
	var prefix *Sealed
	var err error
	b.env.Go(func() {
		blocks, prefix, err = verifyReply(b.committee, slices.Concat(fetch.fragments...), &fetch.request, fetch.prefix)
	}, func() {
		if err != nil && !errors.Is(err, errShortReply) {
			b.window.invalidCounter.Inc()
			node.BlamePeer(b.env, fetch.holder.id, err)
		}
		if err == nil {
			err = b.checkFork(fetch.holder.id, blocks, prefix)
		}
		done(blocks, prefix, err)
	})
}

// checkFork refuses a reply with a block of a fork. It blames nobody, because an honest sender serves its archive unverified.
func (b *backfill) checkFork(sender peer.ID, blocks []*Sealed, prefix *Sealed) error {
	if prefix != nil {
		blocks = append(slices.Clip(blocks), prefix)
	}
	_, err := b.window.checkResults(blocks)
	if err != nil {
		b.prefix = nil
		b.env.Logger().Warn("refusing the blocks of a peer", "peer", sender.String(), "error", err)
	}
	return err
}

// useReply stores blocks, which may be empty, and then asks for the rest of prefix.
func (b *backfill) useReply(blocks []*Sealed, prefix *Sealed) {
	if b.prefix, b.isBusy = prefix, len(blocks) > 0; b.isBusy {
		b.storeBlocks(blocks)
	} else {
		b.startFetch()
	}
}
