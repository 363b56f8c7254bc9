package replica

import (
	"time"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/ledger/chaincopy"
	"github.com/remint/remint/internal/ledger/follower"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/ledger/statesync"
	"github.com/remint/remint/internal/ledger/upstream"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// MaxTrackedLead bounds the distance above the sealed height at which the owner of a replica may keep data for OnSkipped to release.
const MaxTrackedLead = 4096

const (
	// maxReadyLag is the number of heights that a ready replica may be behind the latest seal.
	maxReadyLag = 64
	// maxAssembledLead bounds the heights that OnAssembled may be ahead of the state.
	maxAssembledLead = 8
	// maxPrefetchJobs bounds the parts whose state pages are being loaded ahead of their commit.
	maxPrefetchJobs = 16
	// consumerRetryDelay is the time after which a busy consumer is asked again.
	consumerRetryDelay = 5 * time.Millisecond
)

// Config configures a Replica or a Primary. Callbacks run on the loop, and nil ones are skipped.
type Config struct {
	Committee *protocol.Committee
	State     StateConfig
	History   HistoryConfig
	// OnSealed receives each height above the one that GetSeal returns after the constructor, in
	// order. The state and the archive already include it.
	OnSealed func(*Sealed)
	// OnAssembled receives, on a Replica, a height as soon as its seal and content are verified, which
	// is before OnSealed. The evidence of its record is unchecked, and the state and the archive lack it.
	// Heights ascend, but may be omitted.
	OnAssembled func(*Sealed)
	// OnSkipped receives, in place of OnSealed, the first MaxTrackedLead heights that a snapshot has replaced, and then the last.
	OnSkipped func(height uint64)
	// OnBlock receives finalized blocks in ascending order. A Replica skips old ones.
	OnBlock func(*protocol.Block)
	// OnRun is that of follower.Config.
	OnRun func(*protocol.FinalizedBlocks)
	// IsConsumerBusy makes a Replica postpone the next heights while it returns true.
	IsConsumerBusy func() bool
	// DelegateEvidence may take over SignatureChecker.VerifyApprovedResult. If it returns true, it calls done
	// in a later event.
	DelegateEvidence func(approved *protocol.ApprovedResult, done func(isValid bool)) bool

	// Upstreams holds the gateways that a Replica follows in place of the members.
	Upstreams []peer.ID
	// NodeKey signs the Holdings of a Primary. Without it, gateways cannot pass them on.
	NodeKey *eddsa.PrivateKey

	// ProcessEnv, which outlives the epoch, is required for Replica.EnterEpoch.
	ProcessEnv node.Env
	// Memory, if not nil, passes the state from a stopped Primary to the next in the same process.
	Memory *Memory
}

// Replica is a copy of the sealed state and of all sealed blocks, built without execution. Its
// methods may be called only from the loop, unless documented otherwise.
type Replica struct {
	core
	onBlock func(*protocol.Block)
	// readyHeight is the height to reach before answering. It is valid once hasReadyHeight, which poll decides.
	readyHeight     uint64
	hasReadyHeight  bool
	poll            *follower.StatusPoll
	nextBlockHeight uint64
	retryScheduled  bool
	// executorPoll is nil until poll has settled without a quorum in this epoch.
	executorPoll *chaincopy.Poll
	// assembledHeight is the last height that OnAssembled received.
	assembledHeight  uint64
	prefetchJobCount int
	// recoveryHeight is the height at which CheckLag passes again.
	recoveryHeight uint64
}

// Follow restores the sealed state from disk and then keeps it at the latest seal.
func Follow(env node.Env, config Config) (*Replica, error) {
	r := &Replica{core: core{upstreams: upstream.NewSet(env, config.Upstreams)}}
	r.addFeedCallbacks(&config)
	if config.OnBlock != nil {
		r.onBlock = func(block *protocol.Block) {
			r.nextBlockHeight = block.Header.Height + 1
			config.OnBlock(block)
			r.updateBlockRange()
		}
	}
	if err := r.open(env, config, r.advanceReplica, r.onBlock); err != nil {
		return nil, err
	}
	r.startStream()
	return r, nil
}

// EnterEpoch follows committee in env. The Env of the previous epoch must have stopped.
func (r *Replica) EnterEpoch(env node.Env, committee *protocol.Committee) {
	r.config.Committee, r.nextBlockHeight, r.retryScheduled = committee, 0, false
	r.followEpoch(env, r.onBlock)
	r.startStream()
	r.advanceReplica()
}

// prefetchPart loads the state pages that a part of height writes, usually before its seal arrives.
func (r *Replica) prefetchPart(height uint64, part *checkedPart) {
	if l := r.ledger; !l.state.IsResident() && r.prefetchJobCount < maxPrefetchJobs && height <= l.getHeight()+2*maxAssembledLead {
		r.prefetchJobCount++
		l.env.Go(func() { l.state.Prefetch(statesync.ListWrittenKeys(part.effects)) }, func() { r.prefetchJobCount-- })
	}
}

func (r *Replica) startStream() {
	if !r.hasReadyHeight {
		r.poll, r.executorPoll = r.follower.StartPoll(r.advanceReplica), nil
	}
	r.startFeed()
	r.startLagMonitor()
	r.window.onPart = func(height uint64, part *checkedPart) {
		r.prefetchPart(height, part)
		r.pushPart(part.message)
	}
	r.window.stream = newStream(r.window)
	node.Handle(r.env, r.window.stream.handlePush, peer.Executor, peer.Gateway)
	node.Repeat(r.env, streamRenewalInterval/2, r.advanceReplica)
}

// IsReady reports whether the replica has caught up with the network and is still close to it.
func (r *Replica) IsReady() bool {
	return r.hasReadyHeight && r.follower.IsCurrent() && r.ledger.getHeight() >= r.readyHeight && r.ledger.state.IsComplete()
}

func (r *Replica) advanceReplica() {
	r.deliverAssembled()
	r.commitComplete()
	networkHeight := r.GetNetworkHeight()
	isLagging := networkHeight > r.ledger.getHeight()+maxReadyLag
	r.updateReadyHeight()
	if isLagging && r.follower.IsCurrent() {
		r.readyHeight = max(r.readyHeight, networkHeight)
	}
	r.pullParts(true)
	isTipUnknown := !r.follower.IsCurrent() && r.follower.GetTip().Height <= r.config.Committee.GetBaseHeight()+1
	r.window.stream.maintainLease(networkHeight+1, isLagging || isTipUnknown)
	if r.config.OnBlock != nil {
		r.updateBlockRange()
	}
}

func (r *Replica) deliverAssembled() {
	sealedHeight := r.ledger.getHeight()
	for height := max(r.assembledHeight, sealedHeight) + 1; height <= sealedHeight+maxAssembledLead; height++ {
		sealed := r.window.assembleBlock(height)
		if sealed == nil {
			return
		}
		r.assembledHeight = height
		r.feed.PushSeal(&sealed.Block.Record)
		if r.config.OnAssembled != nil {
			r.config.OnAssembled(sealed)
		}
	}
}

func (r *Replica) commitComplete() {
	if r.update != noUpdate || r.retryScheduled || r.startSnapshot() {
		return
	}
	blocks := r.window.listComplete()
	switch {
	case len(blocks) == 0:
	case r.config.IsConsumerBusy != nil && r.config.IsConsumerBusy():
		r.retryScheduled = true
		r.env.After(consumerRetryDelay, func() {
			r.retryScheduled = false
			r.commitComplete()
		})
	default:
		r.commitBlocks(blocks, committingPulled, nil)
	}
}

// updateBlockRange follows the blocks near the tip only.
func (r *Replica) updateBlockRange() {
	tipHeight := r.follower.GetTip().Height
	if r.nextBlockHeight == 0 || r.nextBlockHeight+maxReadyLag < tipHeight {
		r.nextBlockHeight = max(tipHeight, 1)
	}
	r.follower.SetBlockRange(r.nextBlockHeight, r.nextBlockHeight+maxReadyLag)
}

// ReadSealed calls read with the sealed state and its seal, under a read lock that delays the next
// height, or returns ErrIncomplete. It first loads the keys that read will access. It is safe for concurrent use.
func (r *Replica) ReadSealed(keys []state.Key, read func(trie *state.Trie, seal *protocol.Seal)) error {
	return r.ledger.state.ReadSealed(keys, read)
}

// ListEntries returns the first limit entries of the sealed state from start on, or ErrIncomplete. It is
// safe for concurrent use.
func (r *Replica) ListEntries(start state.Key, limit int) ([]state.Entry, error) {
	return r.ledger.state.ListEntries(start, limit)
}
