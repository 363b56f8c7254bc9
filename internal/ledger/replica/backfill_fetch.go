package replica

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/ledger/fetch"
	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/wire"
)

const (
	// blocksTimeout is the least time after which a further holder is asked.
	blocksTimeout = 5 * time.Second
	// expectedBlocksBytes includes the chunk with which a reply exceeds replyBytes.
	expectedBlocksBytes = replyBytes + 256<<10
)

// blocksReply is a verified reply: whole blocks, which may be none, and then nil or the start of the next one.
type blocksReply struct {
	firstHeight uint64
	blocks      []*Sealed
	prefix      *Sealed
}

// requestFromPeer starts a job unless one is open. It asks each holder for the heights that selectRange finds in its claim,
// so that a false claim cannot choose what the others are asked for.
func (b *backfill) requestFromPeer(selectRange rangeSelector) {
	if b.job != nil {
		return
	}
	prefix, startedAt := b.prefix, b.env.Now()
	selectName := func(from *holder) (name *BlocksName, found bool) {
		if prefix != nil {
			height := prefix.Block.Block.Header.Height
			span, found := selectRange(from.served.IntersectSet(heights.MakeSet(height, height+maxRequestHeights-1)))
			if found && span.First == height {
				return &BlocksName{Heights: span, FirstChunk: len(prefix.Checked)}, true
			}
		}
		span, found := selectRange(from.served)
		return &BlocksName{Heights: span}, found
	}
	b.isJobRestoring = b.isRestoring()
	b.job = fetch.Start(b.window.fetcher, fetch.Spec{
		Kind: fetch.Blocks, Timeout: blocksTimeout, KeepsOrder: true, ExpectedBytes: expectedBlocksBytes, MaxBytes: maxReplyBytes,
		ListSources: func() []peer.ID {
			var continuing, others []peer.ID
			candidates := b.holders.listCandidates(func(from *holder) bool { _, found := selectName(from); return found })
			// An upstream that is over its quota, or has not reported yet, has the time of a hedge before an executor is asked.
			isUpstreamExpected := len(b.upstreams.ListActive()) > len(b.holders.gateways) || slices.ContainsFunc(candidates, b.holders.isUpstream)
			if isUpstreamExpected && b.env.Now().Sub(startedAt) < blocksTimeout {
				candidates = slices.DeleteFunc(candidates, func(from *holder) bool { return !b.holders.isUpstream(from) })
			}
			for _, from := range candidates {
				if name, _ := selectName(from); name.FirstChunk > 0 {
					continuing = append(continuing, from.id)
				} else {
					others = append(others, from.id)
				}
			}
			return append(continuing, others...)
		},
		GetName: func(source peer.ID) wire.Coder {
			name, _ := selectName(b.holders.findHolder(source))
			return name
		},
	}, func(encodedName, data []byte) (reply blocksReply, err error) {
		var name BlocksName
		if err := wire.Decode(encodedName, &name); err != nil {
			return reply, err
		}
		var continued *Sealed
		if reply.firstHeight = name.Heights.First; name.FirstChunk > 0 {
			continued = prefix
		}
		reply.blocks, reply.prefix, err = verifyReply(b.committee, data, &name, continued)
		return reply, err
	}, b.useReply)
}

func (b *backfill) cancelJob() {
	b.job.Cancel()
	b.job = nil
}

// useReply stores the blocks of reply if they are still needed, and starts the next fetch. It replaces a read of the archive.
func (b *backfill) useReply(source peer.ID, reply blocksReply) {
	b.job, b.prefix, b.isBusy = nil, nil, false
	span := heights.Range{First: reply.firstHeight, Last: reply.firstHeight + uint64(max(len(reply.blocks), 1)) - 1}
	isNeeded := span.Last > b.ledger.getHeight() || b.listMissingHeights().ContainsRange(span)
	if isNeeded && b.checkFork(source, reply.blocks, reply.prefix) == nil {
		b.prefix, b.isBusy = reply.prefix, len(reply.blocks) > 0
	}
	if b.isBusy {
		b.storeBlocks(reply.blocks)
	} else {
		b.startFetch()
	}
}

// checkFork refuses a reply with a block of a fork. It blames nobody, because the sender may be an honest node of that fork.
func (b *backfill) checkFork(sender peer.ID, blocks []*Sealed, prefix *Sealed) error {
	if prefix != nil {
		blocks = append(slices.Clip(blocks), prefix)
	}
	err := b.checkResults(blocks)
	if err != nil {
		b.window.fetcher.BanSource(fetch.Blocks, sender)
		b.env.Logger().Warn("refusing the blocks of a peer", "peer", sender.String(), "error", err)
	}
	return err
}
