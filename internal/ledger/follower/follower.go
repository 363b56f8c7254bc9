// Package follower tracks the finalized chain and its seals for a node outside consensus.
//
// A follower subscribes to a few consensus nodes, its sources, with Subscribe. They push
// FinalizedBlocks, SealRecords and ChainStatus, and gaps are filled with BlockRequest and
// SealRequest. No source is trusted: every block needs a finalization and every seal its threshold
// signature. Nothing is persisted. The sources of a gateway may be other gateways instead (package upstream).
//
// A clone of the network has valid signatures too, so a block or seal must also be one of these:
//
//   - Live: it descends from an adopted block or result whose time is within a block interval plus protocol.MinCloneDelay of
//     the node's clock. No clone has forked there yet. This is the normal case, and has no wait.
//   - Confirmed: f+1 consensus nodes name its ID in an IDReply or a message of their own. This costs a round trip after
//     a start, a halt or a gap, and for each reply of a replay.
//   - An ancestor of an adopted one.
//
// If f+1 nodes contradict an ID that was adopted as live, the follower discards its IDs and revokes its seals.
//
// A RecordFetcher serves the catch-up of consensus nodes, with the same messages.
package follower

import (
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// Config configures a Follower. Callbacks run on the loop and must not modify their argument.
type Config struct {
	Committee *protocol.Committee
	// OnBlock receives the blocks of SetBlockRange. If it is nil, blocks are not subscribed.
	OnBlock func(*protocol.Block)
	// OnRun, if not nil, receives each verified message with blocks, whatever its heights. It requires OnBlock.
	OnRun func(*protocol.FinalizedBlocks)
	// OnSeal receives the records of SetSealRange, with the seal and the chunks verified but not the
	// evidence. If it is nil, seal records are not subscribed.
	OnSeal func(*protocol.SealRecord)
	// OnStatus, if not nil, is called when GetTip or GetLatestSeal has changed.
	OnStatus func()
	// OnSealsRevoked, if not nil, is called when f+1 consensus nodes contradict a record that OnSeal may have received.
	// GetLatestSeal has then fallen. The callee discards its uncommitted records and calls SetSealRange.
	OnSealsRevoked func()
	// Upstreams holds the gateways that SetUpstreams may name, and ActiveUpstreams those that are the first sources.
	Upstreams, ActiveUpstreams []peer.ID
}

// Follower is a verified view of the chain. Its methods may be called only from the loop.
//
// Without OnBlock and OnSeal it follows only the status, at about one pairing per second, and its
// tip may be a few seconds old. It then takes no seal, because it could not link one to its chain.
type Follower struct {
	env    node.Env
	config Config

	tip *protocol.BlockHeader
	// finalization is that of tip.
	finalization protocol.QuorumSignature
	seal         protocol.Seal
	blocks       *stream[protocol.Block]
	seals        *stream[protocol.SealRecord]
	lineages     [kindCount]lineage
	// hasSentFork marks the consensus nodes whose IDs were refuted. Their claims extend no lineage.
	hasSentFork []bool
	// runHeight is 0, or the argument of an unanswered RequestRun, and runAttempt the number of its repeats.
	runHeight  uint64
	runAttempt int

	// tickCount is the number of StatusIntervals since the start, and the unit of all source timeouts.
	tickCount int
	sources   []*source
	// upstreams is the argument of SetUpstreams.
	upstreams []peer.ID
	// poll is nil unless a StatusPoll runs.
	poll *StatusPoll
	// recentTipHeights holds the tip height at each of the last ticks, oldest first.
	recentTipHeights [lagTicks]uint64
	rotationCount    int
	requestCount     int
	// currentUntil is the tick at which the last verified contact with a source becomes too old.
	currentUntil int
	arrivals     arrivalAges

	// pendingItems counts the unverified blocks and records of each consensus node.
	pendingItems []int
	bans         node.BanList
	// waiting has an entry for each check in progress, with the copies that arrived meanwhile.
	waiting map[claimKey][]*claim

	invalidMessages, replacements, requests prometheus.Counter
}

// New starts a follower. A node has at most one.
func New(env node.Env, config Config) *Follower {
	f := &Follower{
		env: env, config: config, upstreams: config.ActiveUpstreams,
		hasSentFork:     make([]bool, config.countSenders()),
		pendingItems:    make([]int, config.countSenders()),
		waiting:         map[claimKey][]*claim{},
		invalidMessages: node.NewCounter(env, "remint_follower_invalid_messages_total", "Messages that failed verification."),
		replacements:    node.NewCounter(env, "remint_follower_source_changes_total", "Sources that were replaced."),
		requests:        node.NewCounter(env, "remint_follower_requests_total", "Requests for missing blocks or seals."),
	}
	f.blocks = newStream(f, blockKind, config.OnBlock)
	f.seals = newStream(f, sealKind, config.OnSeal)
	for k := range kindCount {
		f.lineages[k] = lineage{queries: map[uint64]*idQuery{}, earlyCheckCounts: make([]int, config.countSenders())}
		f.resetLineage(k)
	}
	HandleFeed(f, f.handleStatus)
	node.Handle(env, f.handleIDReply, peer.Consensus)
	if config.OnBlock != nil {
		HandleFeed(f, f.handleBlocks)
	}
	if config.OnSeal != nil {
		HandleFeed(f, f.handleSeals)
	}
	if config.Committee.Epoch > 0 {
		// A recent transition is as good as a source's status, and keeps the node serving through it.
		f.recordContact()
	}
	f.addSources()
	node.Repeat(env, protocol.StatusInterval, f.handleTick)
	return f
}

// SetBlockRange makes OnBlock receive the heights from next to limit, inclusive and in order. It
// never calls OnBlock itself, and may be called from OnBlock. Only heights above the epoch's base
// height are delivered.
func (f *Follower) SetBlockRange(next, limit uint64) {
	f.blocks.setRange(next, limit)
	if committee := f.config.Committee; committee.Epoch > 0 && f.blocks.needs(committee.GetBaseHeight()+1) {
		f.blocks.add(committee.GetBaseHeight()+1, *committee.MakeFirstBlock())
	}
}

// RequestRun asks one node for the blocks from height on, if the tip has reached height. OnRun receives them, also outside
// the range of SetBlockRange. The caller repeats the call while it lacks them.
func (f *Follower) RequestRun(height uint64) {
	if height > f.tip.Height {
		return
	}
	if f.runAttempt++; height != f.runHeight {
		f.runHeight, f.runAttempt = height, 0
	}
	f.requests.Inc()
	f.env.Send(&protocol.BlockRequest{FromHeight: height}, f.selectRequestPeer(f.runAttempt))
}

// SetSealRange is SetBlockRange for OnSeal.
func (f *Follower) SetSealRange(next, limit uint64) { f.seals.setRange(next, limit) }

// GetTip returns the highest verified finalized header, which the caller must not modify.
func (f *Follower) GetTip() *protocol.BlockHeader { return f.tip }

// GetFinalization returns that of GetTip, which is zero for the epoch's first block.
func (f *Follower) GetFinalization() protocol.QuorumSignature { return f.finalization }

// GetLatestSeal returns the highest verified seal.
func (f *Follower) GetLatestSeal() protocol.Seal { return f.seal }

// IsSource reports whether the follower subscribes to the consensus node with id.
func (f *Follower) IsSource(id peer.ID) bool { return f.findSource(id) >= 0 }

// GetBacklog returns the lower median of the unproven backlogs that the sources report.
func (f *Follower) GetBacklog() uint64 {
	backlogs := make([]uint64, 0, feedSourceCount)
	for _, s := range f.sources {
		if s.status != nil && !f.isSilent(s) {
			backlogs = append(backlogs, s.status.Backlog)
		}
	}
	if len(backlogs) == 0 {
		return 0
	}
	slices.Sort(backlogs)
	return backlogs[(len(backlogs)-1)/2]
}

func (f *Follower) isStatusOnly() bool { return f.config.OnBlock == nil && f.config.OnSeal == nil }

func (f *Follower) getHeight(k kind) uint64 {
	if k == blockKind {
		return f.tip.Height
	}
	return f.seal.Header.Height
}

// advance adopts tip and seal, which are verified or nil, where they are higher, and delivers.
func (f *Follower) advance(tip *protocol.BlockHeader, finalization protocol.QuorumSignature, seal *protocol.Seal) {
	changed := false
	if tip != nil && tip.Height > f.tip.Height {
		header := *tip // A copy does not retain the message.
		f.tip, f.finalization, changed = &header, finalization, true
		f.recordContact()
		f.recordArrivalAge()
	}
	if seal != nil && seal.Header.Height > f.seal.Header.Height {
		f.seal, changed = *seal, true
	}
	if changed && f.config.OnStatus != nil {
		f.config.OnStatus()
	}
	f.blocks.deliver()
	f.seals.deliver()
}
