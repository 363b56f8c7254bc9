package replica

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/heights"
	"github.com/remint/remint/internal/node"
	"github.com/remint/remint/internal/parallel"
	"github.com/remint/remint/internal/peer"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/storage"
	"github.com/remint/remint/internal/wire"
)

const (
	// backfillBytesPerSecond, about 40,000 tx/s, leaves the cores, the links and the disk to the live heights.
	backfillBytesPerSecond = 12 << 20
	blocksTimeout          = 5 * time.Second
	// maxStallCount is the number of holdingsIntervals after which a node that gets no block although
	// it is behind asks the holders for whole blocks.
	maxStallCount = 3
)

func getBackfillDelay(byteCount int) time.Duration {
	return time.Duration(byteCount) * time.Second / backfillBytesPerSecond
}

// blocksFetch is a BlocksRequest with the fragments of its reply.
type blocksFetch struct {
	request       BlocksRequest
	holder        *holder
	fragments     [][]byte
	cancelTimeout func()
}

// backfill fetches whole blocks from any peer that claims them: the missing heights from the retention
// floor on, and the next heights if no executor serves their parts. Each block is verified alone, by its
// seal and evidence. One request is open at a time, which bounds what a false claim costs.
type backfill struct {
	env       node.Env
	committee *protocol.Committee
	core      *core
	holders   *holders
	// current is nil unless fragments are expected. isBusy lasts from a request to the pause after its write.
	current *blocksFetch
	isBusy  bool
	// prefersGateway is true after an executor failed, so that false claims cannot keep gateways out.
	prefersGateway bool
	// stallCount counts the intervals that the node has spent behind the network at stalledHeight.
	stallCount    int
	stalledHeight uint64
	// restoreHeight is the height up to which the next heights are fetched.
	restoreHeight uint64
	missingGauge  prometheus.Gauge
}

func startBackfill(c *core) *backfill {
	b := &backfill{
		env: c.env, committee: c.config.Committee, core: c,
		missingGauge: node.NewGauge(c.env, "remint_replica_missing_heights", "Sealed heights that the node should hold and lacks."),
	}
	b.holders = newHolders(b.env, b.committee, c.ledger, b.startFetch)
	startBlockServer(b.env, c.ledger.archive)
	node.Handle(b.env, b.handleFragment, peer.Executor, peer.Gateway)
	node.Repeat(b.env, holdingsInterval, b.handleTick)
	return b
}

func (b *backfill) handleTick() {
	height, networkHeight := b.core.ledger.getHeight(), b.core.GetNetworkHeight()
	if b.stallCount++; height != b.stalledHeight || height >= networkHeight {
		b.stallCount, b.stalledHeight = 0, height
	} else if b.stallCount >= maxStallCount {
		b.restoreHeight = networkHeight
	}
	missing := b.core.ledger.listMissingHeights()
	b.missingGauge.Set(float64(missing.CountHeights()))
	b.holders.exchangeHoldings(len(missing) > 0 || height < b.restoreHeight)
	b.startFetch()
}

// selectNextRange returns the claimed heights that continue the ledger.
func (b *backfill) selectNextRange(claimed heights.Set) (heights.Range, bool) {
	height := b.core.ledger.getHeight()
	usable := claimed.IntersectSet(heights.Set{{First: height + 1, Last: min(height+maxRequestHeights, b.restoreHeight)}})
	if len(usable) == 0 || usable[0].First != height+1 {
		return heights.Range{}, false
	}
	return usable[0], true
}

// selectMissingRange returns the highest claimed heights that the archive lacks. Once the extent has many
// ranges they must touch one, so that scattered claims cannot make it outgrow a Holdings message.
func (b *backfill) selectMissingRange(claimed heights.Set) (heights.Range, bool) {
	held := b.core.ledger.extent.held
	for _, usable := range slices.Backward(claimed.IntersectSet(b.core.ledger.listMissingHeights())) {
		usable.First = usable.Last - min(usable.Last-usable.First, maxRequestHeights-1)
		if len(held.AddRange(usable)) <= max(len(held), maxHeldRanges/2) {
			return usable, true
		}
	}
	return heights.Range{}, false
}

func (b *backfill) startFetch() {
	c := b.core
	switch height := c.ledger.getHeight(); {
	case b.isBusy:
	case height < b.restoreHeight:
		if !c.isCommitting && height >= c.window.restoredHeight {
			b.requestBlocks(b.selectNextRange)
		}
	case len(c.ledger.listMissingHeights()) > 0 && c.ledger.state.isComplete() && c.GetNetworkHeight() <= height+maxReadyLag:
		b.requestBlocks(b.selectMissingRange)
	}
}

// resumeRestore fetches the next heights after a commit, if no executor has served their parts.
func (b *backfill) resumeRestore() {
	if b.core.ledger.getHeight() > b.core.window.restoredHeight {
		b.restoreHeight = 0
	} else {
		b.startFetch()
	}
}

func (b *backfill) requestBlocks(selectRange func(claimed heights.Set) (heights.Range, bool)) {
	groups := [][]*holder{b.holders.executors, b.holders.gateways}
	if b.prefersGateway {
		slices.Reverse(groups)
	}
	for _, candidates := range groups {
		if target, span := b.holders.selectHolder(candidates, selectRange); target != nil {
			fetch := &blocksFetch{request: BlocksRequest{ID: b.env.Random().Uint64(), Heights: span}, holder: target}
			fetch.cancelTimeout = b.env.After(blocksTimeout, func() { b.finishFetch(fetch, 2*blocksTimeout) })
			b.current, b.isBusy = fetch, true
			b.env.Send(&fetch.request, target.id)
			return
		}
	}
}

// finishFetch starts the next fetch. penalty is the time for which the holder is not asked, or 0 after a success.
func (b *backfill) finishFetch(fetch *blocksFetch, penalty time.Duration) {
	fetch.holder.excludedUntil = b.env.Now().Add(penalty)
	b.current, b.isBusy, b.prefersGateway = nil, false, penalty > 0 && fetch.holder.id.Role == peer.Executor
	b.startFetch()
}

func (b *backfill) handleFragment(sender peer.ID, fragment *BlocksFragment) {
	fetch := b.current
	if fetch == nil || sender != fetch.holder.id || fragment.RequestID != fetch.request.ID {
		return
	}
	if fetch.fragments == nil {
		fetch.fragments = make([][]byte, fragment.Count)
	} else if fragment.Count != len(fetch.fragments) {
		return
	}
	if fetch.fragments[fragment.Index] = fragment.Data; slices.ContainsFunc(fetch.fragments, func(data []byte) bool { return data == nil }) {
		return
	}
	fetch.cancelTimeout()
	b.current = nil
	var blocks []*Sealed
	var err error
	b.env.Go(func() {
		blocks, err = verifyReply(b.committee, slices.Concat(fetch.fragments...), fetch.request.Heights)
	}, func() {
		switch {
		case errors.Is(err, errShortReply):
			b.finishFetch(fetch, holdingsInterval)
		case err != nil:
			b.core.window.invalidCounter.Inc()
			node.BlamePeer(b.env, sender, err)
			// The pause bounds the verifications that gateways with new keys can cause.
			b.env.After(refusalPenalty, func() { b.finishFetch(fetch, invalidPenalty) })
		default:
			b.storeBlocks(blocks, func() { b.finishFetch(fetch, 0) })
		}
	})
}

// errShortReply reports that a peer no longer holds all that it claimed.
var errShortReply = errors.New("the reply lacks requested blocks")

// verifyReply returns the verified blocks of the reply to a request for span.
func verifyReply(committee *protocol.Committee, reply []byte, span heights.Range) ([]*Sealed, error) {
	var decoded []protocol.SealedBlock
	requestedCount := int(span.Last - span.First + 1)
	if err := wire.Decode(reply, wire.Func(func(c *wire.Codec) { wire.List(c, &decoded, requestedCount) })); err != nil {
		return nil, err
	}
	if len(decoded) < requestedCount && len(reply) < replyBytes {
		return nil, errShortReply
	}
	return verifyBlocks(committee, decoded, span.First)
}

// verifyBlocks checks, on several cores, that decoded holds the sealed blocks from firstHeight on.
func verifyBlocks(committee *protocol.Committee, decoded []protocol.SealedBlock, firstHeight uint64) ([]*Sealed, error) {
	blocks, errs := make([]*Sealed, len(decoded)), make([]error, len(decoded))
	parallel.ForEach(len(decoded), func(index int) {
		height := firstHeight + uint64(index)
		if blocks[index], errs[index] = verifyBlock(committee, &decoded[index], height); errs[index] != nil {
			errs[index] = fmt.Errorf("block %d: %w", height, errs[index])
		}
	})
	if index := slices.IndexFunc(errs, func(err error) bool { return err != nil }); index >= 0 {
		return nil, errs[index]
	}
	return blocks, nil
}

func verifyBlock(committee *protocol.Committee, block *protocol.SealedBlock, height uint64) (*Sealed, error) {
	if err := block.CheckHead(height); err != nil {
		return nil, err
	}
	if err := committee.VerifyRecord(&block.Record); err != nil {
		return nil, err
	}
	checked, err := block.CheckEffects()
	return &Sealed{Block: block, Checked: checked}, err
}

// storeBlocks passes consecutive blocks above the sealed height to the window. It adds older ones to
// the archive, and pauses before it calls done.
func (b *backfill) storeBlocks(blocks []*Sealed, done func()) {
	l, firstHeight := b.core.ledger, blocks[0].Block.Block.Header.Height
	span := heights.Range{First: firstHeight, Last: firstHeight + uint64(len(blocks)) - 1}
	if span.Last > l.getHeight() {
		for _, sealed := range blocks {
			b.core.window.addBlock(sealed)
		}
		b.core.advance()
		done()
		return
	}
	var byteCount int
	var err error
	b.env.Go(func() {
		// The extent is published before it is synced, and readiness follows from it.
		if byteCount, err = l.archive.appendBlocks(blocks); err == nil {
			err = l.archive.store.Sync()
		}
	}, func() {
		if err != nil {
			b.env.Fail(err)
			return
		}
		// Pruning may have deleted the heights below the retention floor meanwhile.
		span.First = max(span.First, l.getRetentionFloor())
		l.storeExtent(l.extent.held.AddRange(span), &storage.Batch{}, nil)
		b.env.After(getBackfillDelay(byteCount), done)
	})
}

// CheckHistory returns an error while the node lacks heights that it should hold and may still obtain
// from executors (I15). An executor may be the last to have them, so it gives them up only if every
// other executor denies having them. A gateway ignores f, who could otherwise keep all gateways unready.
func (c *core) CheckHistory() error {
	toleratedCount := 0
	if c.env.Self().Role == peer.Gateway {
		toleratedCount = c.config.Committee.GetFaultBound(peer.Executor)
	}
	return c.backfill.holders.checkUnavailable(c.ledger.listMissingHeights(), toleratedCount)
}
