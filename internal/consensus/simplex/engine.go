package simplex

import (
	"maps"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/remint/remint/internal/bitmap"
	"github.com/remint/remint/internal/bls"
	"github.com/remint/remint/internal/consensus/chain"
	"github.com/remint/remint/internal/node"
	"github.com/remint/remint/internal/peer"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/storage"
)

const (
	// nullifyLookahead is how many views ahead of its own a node may sign Nullify. The rejoin rule
	// depends on it, so it is a constant of the protocol.
	nullifyLookahead = 8
	// voteWindow and proposalWindow are how many views ahead early messages are buffered.
	voteWindow     = 128
	proposalWindow = 32
)

// Application builds and checks the content of blocks. ancestors holds the blocks from the child of
// the finalized tip to the parent, and is empty if the parent is the tip. All of them are valid.
type Application interface {
	// BuildBlock returns a block with its Payload, Standing and totals set, the evidence for its
	// batches, and whether the block is worth proposing before the idle interval ends.
	BuildBlock(ancestors []*protocol.Block) (block *protocol.Block, evidence []protocol.Certificate, hasWork bool)
	// VerifyBlock checks what BuildBlock sets, and calls done on the loop, in a later event. If
	// block is valid apart from certificates that may still arrive, it calls onWaiting first, and perhaps never done.
	VerifyBlock(ancestors []*protocol.Block, block *protocol.Block, evidence []protocol.Certificate, onWaiting func(), done func(error))
}

// Config configures an Engine.
type Config struct {
	Committee *protocol.Committee
	VoteKey   *bls.PrivateKey
	// Store must be the store of Chain, so that a crash keeps a prefix of the writes of both.
	Store       storage.Store
	Chain       *chain.Chain
	Application Application
	// IntactNodeCount, if not 0, is the operator's statement that this many nodes have kept their disks.
	// See "More than f lost disks" in the package documentation.
	IntactNodeCount int
	// CheckEpochUnsealed, if not nil, is called once by a node with an empty disk, which takes the network
	// to be new only after done(true). It calls done in a later event.
	CheckEpochUnsealed func(done func(isUnsealed bool))
	// OnAccepted, if not nil, is called once with each block that the node votes to notarize. The call
	// precedes the vote if the block lacks only certificates or the notarization of its parent.
	OnAccepted func(block *protocol.Block)
	// OnFinalizeVote, if not nil, is called when the node's Finalize vote for a known block is synced.
	OnFinalizeVote func(block *protocol.Block)
	// OnFinalized is called after blocks were appended to Chain.
	OnFinalized func(blocks []*protocol.Block)
	// OnReady is called once, when the node has rejoined and caught up. abstainThroughHeight is 0
	// or bounds the heights that were finalized before the node last lost its disk.
	OnReady func(abstainThroughHeight uint64)
}

// Engine is one node of the protocol.
type Engine struct {
	env node.Env
	Config
	self int
	// others lists the nodes of other sites first, because messages to them are on the critical path.
	others []peer.ID
	peers  []peerState

	// view is the lowest view above notarized that has no nullification. It is 0 before the rejoin.
	view uint64
	// finalized is the highest known finalization, which may be ahead of Chain. It closes all views
	// up to its own. notarized is the highest notarization, or finalized if that is not lower.
	finalized, notarized *Certificate
	// previousNotarizedView is the view of the certificate that notarized replaced.
	previousNotarizedView uint64
	// rounds holds views above finalized, and blocks holds blocks above the tip of Chain.
	rounds       map[uint64]*round
	blocks       map[protocol.Hash]*pendingBlock
	tipArrivedAt time.Time
	// lastBusyID is the ID of the latest tip that had batches.
	lastBusyID protocol.Hash

	// rejoin is nil once the node may vote. record is nil while the disk is empty or old.
	rejoin *rejoinState
	record *rejoinRecord
	// readyView is the view that the tip must reach before OnReady.
	readyView uint64
	ready     bool

	// unsigned holds the ballots that were cast but not yet given to the signer.
	unsigned []Ballot
	signing  bool
	// outgoing holds a synced Finalize vote until holdTimer expires or another vote joins it.
	outgoing  Votes
	holdTimer timer
	// awaitingWork is true while the node, as a leader, delays a block that has no work.
	awaitingWork bool

	schedule                               *LeaderSchedule
	pacemaker                              pacemaker
	viewTimer, proposalTimer, skewTimer    timer
	certificateRetry, blockRetry, runRetry retrier
	// missingBlock is the ID of the block being fetched, or zero.
	missingBlock protocol.Hash
	metrics      metrics
}

// peerState is what a node knows about another.
type peerState struct {
	// view is the highest view that the peer claimed to be in.
	view        uint64
	latestVotes [kindCount]Vote
	// nextStoredView is the lowest view of a vote that replaces the peer's stored one.
	nextStoredView uint64
	// launchSignature is the synced, unverified signature of the peer on launchBallot, or nil.
	launchSignature *bls.Signature
	// failureCount counts the peer's views that failed since its last success as a leader.
	failureCount    int
	skipThroughView uint64
	// sentInvalidVote makes the node ignore the peer's votes, since each costs several pairings.
	sentInvalidVote bool
	// lowestHeight is the height below which the peer claimed to have no block.
	lowestHeight uint64
	// Only requested replies are verified.
	certificatesRequested, runRequested bool
	verifyingRejoin                     bool
	requestLimiter                      *rate.Limiter
}

// round is the state of one view.
type round struct {
	// voters holds the nodes whose vote of each kind was counted, at most one each.
	voters       [kindCount]bitmap.Bitmap
	tallies      []*tally
	certificates [kindCount]*Certificate
	// cast holds this node's ballots, and synced those of its votes that may be sent.
	cast    [kindCount]*Ballot
	synced  [kindCount]*Vote
	votedAt time.Time
	// prepared holds signatures for the proposals, whose ballots need not be cast.
	prepared []hintedVote
	// proposals holds at most two of the leader's proposals, which have different parents.
	proposals []*candidate
	// failed is true once the leader misbehaved or timed out.
	failed bool
}

type metrics struct {
	views, nullifiedViews, timeouts prometheus.Counter
	height                          prometheus.Gauge
	finalization                    node.StageTimer
}

// Start loads the persisted state and begins the rejoin. It calls no callback before it returns.
func Start(env node.Env, config Config) (*Engine, error) {
	genesis := &Certificate{Ballot: Ballot{Kind: Finalize, BlockID: config.Committee.MakeFirstBlock().Header.ComputeID()}}
	e := &Engine{
		env: env, Config: config, self: env.Self().Index, finalized: genesis, notarized: genesis,
		rounds: map[uint64]*round{}, blocks: map[protocol.Hash]*pendingBlock{},
		schedule: NewLeaderSchedule(config.Committee), pacemaker: newPacemaker(config.Committee),
		metrics: metrics{
			views:          node.NewCounter(env, "remint_consensus_views_total", "Views that this node has left."),
			nullifiedViews: node.NewCounter(env, "remint_consensus_nullified_views_total", "Views with a nullification."),
			timeouts:       node.NewCounter(env, "remint_consensus_view_timeouts_total", "Views whose timeout expired."),
			height:         node.NewGauge(env, "remint_consensus_finalized_height", "Height of the latest finalized block."),
			finalization:   node.NewStageTimer(env, "proposal_to_finalization"),
		},
	}
	var near []peer.ID
	for _, id := range config.Committee.ListIDs(peer.Consensus) {
		e.peers = append(e.peers, peerState{requestLimiter: rate.NewLimiter(requestsPerSecond, requestsPerSecond)})
		if members := config.Committee.Consensus; members[id.Index].Site != members[e.self].Site {
			e.others = append(e.others, id)
		} else if id.Index != e.self {
			near = append(near, id)
		}
	}
	e.others = append(e.others, near...)
	if err := e.loadState(); err != nil {
		return nil, err
	}
	node.Handle(env, e.handleProposal, peer.Consensus)
	node.Handle(env, e.handleVotes, peer.Consensus)
	node.Handle(env, e.handleCertificateRequest, peer.Consensus)
	node.Handle(env, e.handleCertificateReply, peer.Consensus)
	node.Handle(env, e.handleFetchRequest, peer.Consensus)
	node.Handle(env, e.handleFetchReply, peer.Consensus)
	node.Handle(env, e.handleFinalizedBlocks, peer.Consensus)
	node.Handle(env, e.handleRejoinRequest, peer.Consensus)
	node.Handle(env, e.handleRejoinReply, peer.Consensus)
	env.Connect(e.others...)
	e.startRejoin()
	return e, nil
}

// NotifyWork tells the engine that Application.BuildBlock may now report work.
func (e *Engine) NotifyWork() {
	if e.awaitingWork {
		e.awaitingWork = false
		e.proposalTimer.set(e.env, 0, e.advance)
	}
}

// advance takes every step that the current state allows. Each event that may enable one calls it.
func (e *Engine) advance() {
	if e.rejoin != nil {
		return
	}
	e.commitBlocks()
	e.enterView()
	e.verifyProposals()
	e.voteForProposal()
	e.acceptNextProposal()
	e.signVotes()
	e.proposeBlock()
	e.requestMissingCertificates()
	e.requestMissingBlocks()
	e.reportReady()
}

// getRound returns the round of view, which must be above the finalized one, creating it if needed.
func (e *Engine) getRound(view uint64) *round {
	r := e.rounds[view]
	if r == nil {
		r = &round{}
		e.rounds[view] = r
	}
	return r
}

// listViews returns the views that have a round, in ascending order.
func (e *Engine) listViews() []uint64 { return slices.Sorted(maps.Keys(e.rounds)) }

// isInWindow reports whether view is open and at most window views ahead.
func (e *Engine) isInWindow(view, window uint64) bool {
	return view > e.finalized.View && view <= max(e.view, e.notarized.View+1)+window
}

func (e *Engine) getCertificate(kind Kind, view uint64) *Certificate {
	if r := e.rounds[view]; r != nil {
		return r.certificates[kind]
	}
	return nil
}

func (e *Engine) getFaultBound() int { return e.Committee.GetFaultBound(peer.Consensus) }
