package replica

import (
	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/ledger/statesync"
	"github.com/remint/remint/internal/ledger/upstream"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

// addFeedCallbacks makes the callbacks of config pass new blocks and seals on to followers.
func (r *Replica) addFeedCallbacks(config *Config) {
	onRun, onSealed := config.OnRun, config.OnSealed
	config.OnRun = func(run *protocol.FinalizedBlocks) {
		if r.feed.PushRun(run); onRun != nil {
			onRun(run)
		}
	}
	config.OnSealed = func(sealed *Sealed) {
		if r.feed.PushSeal(&sealed.Block.Record); onSealed != nil {
			onSealed(sealed)
		}
	}
}

// startFeed serves the gateways that follow this one in the current epoch, and chooses among its own upstreams.
func (r *Replica) startFeed() {
	r.feed = upstream.StartFeed(r.env, upstream.FeedConfig{
		GetStatus: func() *protocol.ChainStatus {
			return &protocol.ChainStatus{
				Tip: *r.follower.GetTip(), Finalization: r.follower.GetFinalization(), Seal: r.ledger.seal, Backlog: r.follower.GetBacklog(),
			}
		},
		ReadRecords: func(fromHeight uint64) *protocol.SealRecords {
			// After an error, which a later read of the block reports, the follower asks another source.
			reply, _ := readRecords(heights.Range{First: max(fromHeight, 1), Last: unknownHeight}, maxHistoryRecords, r.ledger.store.GetHead)
			return reply
		},
	})
	statesync.NewServer(r.env, r.server, r.ledger.state)
	r.upstreams.FollowEpoch(r.env, r.config.Committee, r.getProgress, func() {
		r.window.sources.updateConnections()
		r.follower.SetUpstreams(r.upstreams.ListActive())
		r.advanceReplica()
	})
}

// pushPart sends on the loop, so that part precedes its seal record on each follower's connection.
func (r *Replica) pushPart(part *BlockPart) {
	r.streams.sendParts([]*BlockPart{part}, r.streams.addParts(part))
}

// ListUpstreams returns the upstreams in use, or nil while the gateway follows the members.
func (r *Replica) ListUpstreams() []peer.ID { return r.upstreams.ListActive() }

func (r *Replica) getProgress() upstream.Progress {
	progress := upstream.Progress{
		IsReady: r.IsReady() && r.CheckLag() == nil, Latest: r.follower.GetLatestSeal().Header, NetworkHeight: r.GetNetworkHeight(),
		LedgerHeight: r.ledger.getHeight(), LedgerTimeMs: r.ledger.seal.Header.TimeMs, HasNextBlock: r.assembledHeight > r.ledger.getHeight(),
		IsBusy: r.retryScheduled || len(r.window.listComplete()) > 0,
	}
	if snapshot := r.snapshots.GetProgress(); snapshot != nil {
		progress.PageCount, progress.IsBusy = snapshot.PageCount, false
	} else if r.update == syncingSnapshot {
		progress.IsBusy = true
	}
	return progress
}
