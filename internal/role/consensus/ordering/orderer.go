// Package ordering decides what goes into a block: it pools availability certificates, builds
// payloads and checks those of other leaders (I3, I6).
//
// A block is valid on top of its ancestors if:
//   - each batch has a certificate that passes CheckHolders under the parent's ChainState and whose
//     signatures verify. The proposal carries one, which a voter verifies unless its pool has one. For a
//     batch that was only announced to the leader it carries none, and a voter waits until its pool has one.
//     It requests a late one from other consensus nodes, and then rejects the block;
//   - Height <= ExpiryHeight <= Height+MaxBatchLifetime for each batch;
//   - no batch appears twice in the block or appears in an ancestor;
//   - it has at most MaxBlockBatches batches and MaxBlockTransactions transactions, and its totals
//     are the parent's plus its own;
//   - it has no batches, or its totals exceed those of the block at its SealedHeight by at most the
//     window;
//   - it has no batches if its ChainState has an EndHeight, and it ends the epoch only if AccumulatorRules.CanEndEpoch;
//   - its ChainState follows from the parent's, and its seal, decisions and silence reports verify. From Rules6 on, the seal
//     has the block, the voids and the ancestors of this chain, and the proposal carries the results that it skips, so that no voter
//     needs a seal record. The voter has also received the votes of each decision.
//
// It also measures how long the leader omits work that this node would propose, for which package simplex replaces it.
//
// The package stores nothing. After a restart it rebuilds the set of ordered batches from the last
// MaxBatchLifetime blocks, and authors repeat the notices that the pool lost.
package ordering

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/ledger/credit"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// recentSealCount is the number of verified seals cached, which saves voters a pairing.
const recentSealCount = 32

// Chain is the finalized chain.
type Chain interface {
	GetTip() *protocol.BlockHeader
	GetBlock(height uint64) (*protocol.Block, error)
}

// Sealer supplies the verified parts of a payload other than batches.
type Sealer interface {
	GetLatestSeal() protocol.Seal
	// ListSeals returns the stored seals of the heights from firstHeight to lastHeight, up to the first that it lacks.
	ListSeals(firstHeight, lastHeight uint64) []protocol.Seal
	ListDecisions() []protocol.CertifiedDecision
	// CheckDecision returns an error if the certificate of decision may be a clone's.
	CheckDecision(decision protocol.Decision) error
	ListDemotionReports(parent *protocol.BlockHeader) []protocol.DemotionReport
}

// Consensus reports the progress of the votes.
type Consensus interface {
	// GetNotarizedView returns the highest view with a notarization.
	GetNotarizedView() protocol.View
	// GetQuorumRoundTrip returns the round trip to the farthest node of the nearest quorum, or 0.
	GetQuorumRoundTrip() time.Duration
	// ListVoters returns the other nodes whose Notarize vote in view has arrived.
	ListVoters(view protocol.View) []peer.ID
}

// Config configures an Orderer.
type Config struct {
	Committee *protocol.Committee
	Chain     Chain
	Sealer    Sealer
	// OnWork is called when the pool has new verified certificates.
	OnWork func()
}

// Orderer builds and verifies blocks.
type Orderer struct {
	env node.Env
	Config
	// Consensus must be set before the first block is built or verified.
	Consensus Consensus
	inbox     inbox
	pool      pool
	pacer     burstPacer
	// announcers is indexed by author.
	announcers []announcer
	// announcementsEndAt is when the latest AnnouncementRequest expires.
	announcementsEndAt time.Time
	waitingBlocks      []*waitingBlock
	failures           failureBudget
	lateCertificates   prometheus.Counter
	// watchedLeader is that of the last call of MeasureLateness.
	watchedLeader peer.ID
	// batchProposedAt is the time of the last proposal with a batch.
	batchProposedAt time.Time
	// sealingDueAt is zero, or when that leader is late with a decision or with demotion reports.
	sealingDueAt time.Time
	// ordered holds the finalized batches that have not expired, by ExpiryHeight.
	ordered map[uint64]map[protocol.BatchHeader]struct{}
	// convictionCount is the number of convicted executors when the pool was last checked.
	convictionCount int
	// verifiedSeals holds the seal of height h at index h%recentSealCount.
	verifiedSeals    [recentSealCount]sealKey
	proposalTimer    node.StageTimer
	chainStateGauges chainStateGauges
}

// New returns an Orderer that accepts CertificateNotice.
func New(env node.Env, config Config) (*Orderer, error) {
	o := &Orderer{
		env: env, Config: config, ordered: map[uint64]map[protocol.BatchHeader]struct{}{},
		inbox:            inbox{pendingCounts: map[peer.ID]int{}},
		pool:             newPool(len(config.Committee.Collectors)),
		pacer:            burstPacer{parameters: &config.Committee.Parameters, usages: make([]credit.Balance, len(config.Committee.Collectors))},
		announcers:       make([]announcer, len(config.Committee.Collectors)),
		lateCertificates: node.NewCounter(env, "remint_consensus_late_certificates_total", "Proposals whose announced batches were not certified in time."),
		proposalTimer:    node.NewStageTimer(env, "certificate_to_proposal"), chainStateGauges: newChainStateGauges(env),
	}
	tipHeight := config.Chain.GetTip().Height
	o.failures.tokenHeight = tipHeight
	for height := tipHeight - min(tipHeight-config.Committee.GetBaseHeight(), protocol.MaxBatchLifetime); height <= tipHeight; height++ {
		block, err := config.Chain.GetBlock(height)
		if err != nil {
			return nil, err
		}
		o.HandleFinalized(block)
	}
	node.Handle(env, o.handleNotice, peer.Collector, peer.Consensus)
	node.Handle(env, o.handleCertificateRequest, peer.Consensus)
	node.Handle(env, o.handleAnnouncement, peer.Collector)
	return o, nil
}

func (o *Orderer) isOrdered(header protocol.BatchHeader) bool {
	_, found := o.ordered[header.ExpiryHeight][header]
	return found
}

// HandleFinalized must be called for each block of Chain, in order, before the next block is built
// or verified.
func (o *Orderer) HandleFinalized(block *protocol.Block) {
	for _, header := range block.Payload.Batches {
		if o.ordered[header.ExpiryHeight] == nil {
			o.ordered[header.ExpiryHeight] = map[protocol.BatchHeader]struct{}{}
		}
		o.ordered[header.ExpiryHeight][header] = struct{}{}
		o.pool.markOrdered(header)
		o.announcers[header.Author].inactiveHeight = block.Header.Height + activeHeights
		o.pacer.recordBatch(block.Header.Height, &header)
	}
	height, chainState := block.Header.Height, &block.Header.ChainState
	delete(o.ordered, height)
	o.chainStateGauges.update(o.Committee, chainState)
	hasNewConviction := chainState.ConvictedExecutors.Count() != o.convictionCount
	o.convictionCount = chainState.ConvictedExecutors.Count()
	o.pool.removeEntries(func(e *entry) bool {
		return e.certificate.Header.ExpiryHeight <= height || hasNewConviction && o.Committee.Batches().CheckHolders(e.certificate, chainState) != nil
	})
}

// GetBacklog returns the number of unsealed transactions that are finalized, or that the next block may order.
func (o *Orderer) GetBacklog() uint64 {
	tip := o.Chain.GetTip()
	sealedHeight := min(max(o.Sealer.GetLatestSeal().Header.Height, tip.ChainState.SealedHeight), tip.Height)
	return o.pool.countOrderable(tip.Height+1) + tip.OrderedTransactions - o.getHeader(nil, sealedHeight).OrderedTransactions
}

// getBlock returns the block at height in the finalized chain extended by ancestors. A read error
// stops the node, so the block returned in that case has no effect.
func (o *Orderer) getBlock(ancestors []*protocol.Block, height uint64) *protocol.Block {
	tip := o.Chain.GetTip()
	if height > tip.Height {
		return ancestors[height-tip.Height-1]
	}
	block, err := o.Chain.GetBlock(height)
	if err != nil {
		o.env.Fail(err)
		return &protocol.Block{Header: *tip}
	}
	return block
}

func (o *Orderer) getHeader(ancestors []*protocol.Block, height uint64) *protocol.BlockHeader {
	return &o.getBlock(ancestors, height).Header
}
