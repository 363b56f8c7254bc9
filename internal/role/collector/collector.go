package collector

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/ledger/availability"
	"github.com/remint/remint/internal/ledger/chaincopy"
	"github.com/remint/remint/internal/ledger/claims"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/follower"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire/bitmap"
)

const (
	// batchInterval is the least time between batches that are at most half full. Gateways do the
	// grouping, so a request that follows a pause does not wait at all.
	batchInterval = 5 * time.Millisecond
	// batchLifetime is the distance from the tip to ExpiryHeight. It leaves the rest of
	// MaxBatchLifetime unused, so that a batch is not held longer than a stale tip requires.
	batchLifetime = 200
)

// Config configures a Collector.
type Config struct {
	Application contract.Declarer
	Committee   *protocol.Committee
	Identity    protocol.Identity
	// Memory, if not nil, is shared by the epochs of a process.
	Memory *Memory
}

// Collector is a running collector.
type Collector struct {
	application contract.Declarer

	env       node.Env
	committee *protocol.Committee
	chain     *follower.Follower
	tipCopy   *chaincopy.TipCopy
	batchLoss *availability.LossTracker
	// holders is the collector's cluster, then all executors.
	holders []peer.ID
	// newBatch is BatchRules.MakeBatch, except in a Byzantine collector.
	newBatch func(author int, expiryHeight uint64, transactions []protocol.RawTransaction) protocol.Batch

	// connectedAt is the time of the first request, or zero.
	connectedAt  time.Time
	pendingBytes usage[node.Party]
	credits      *gatewayCredits
	// unsettled counts the transactions of the settlements whose outcomes are unknown.
	settlements map[protocol.Hash]*settlement
	unsettled   usage[peer.ID]

	// queue holds the checked submissions of the next batch.
	queue       []*submission
	queuedCount int
	lastBatchAt time.Time
	// cancelPacing stops the timer of the next batch.
	cancelPacing func()

	certifications map[protocol.Hash]*certification
	// certifyDuration is the smoothed time from a batch to its certificate.
	certifyDuration time.Duration
	convicted       bitmap.Bitmap

	// assemblies holds the votes for batches of other authors, and assemblyCounts how many of them each
	// holder has started.
	assemblies     map[protocol.BatchHeader]*assembly
	assemblyCounts map[peer.ID]int
	announcer      *announcer
	// hasAbandonedBatch lasts until the next certificate.
	hasAbandonedBatch bool
	assemblers        *assemblerChoice

	metrics metrics
}

type metrics struct {
	transactions, invalidTransactions, refusals, certificates, abandonedBatches prometheus.Counter
	batchTimer, certifyTimer                                                    node.StageTimer
}

// Start starts a collector.
func Start(env node.Env, config Config) (*Collector, error) {
	c := &Collector{
		env: env, application: config.Application, committee: config.Committee, newBatch: config.Committee.Batches().MakeBatch, cancelPacing: func() {},
		credits:        newGatewayCredits(config.Committee),
		settlements:    map[protocol.Hash]*settlement{},
		certifications: map[protocol.Hash]*certification{},
		assemblies:     map[protocol.BatchHeader]*assembly{},
		assemblyCounts: map[peer.ID]int{},
		announcer:      startAnnouncer(env, config.Committee),
		assemblers:     newAssemblerChoice(env, config.Committee),
		metrics: metrics{
			transactions:        node.NewCounter(env, "remint_collector_transactions_total", "Transactions put in a batch."),
			invalidTransactions: node.NewCounter(env, "remint_collector_invalid_transactions_total", "Transactions dropped as invalid."),
			refusals:            node.NewCounter(env, "remint_collector_refusals_total", "Requests refused, probes included."),
			certificates:        node.NewCounter(env, "remint_collector_certificates_total", "Batches certified."),
			abandonedBatches:    node.NewCounter(env, "remint_collector_abandoned_batches_total", "Batches that lacked votes."),
			batchTimer:          node.NewStageTimer(env, "collector_batch"),
			certifyTimer:        node.NewStageTimer(env, "collector_certify"),
		},
	}
	if config.Memory != nil {
		config.Memory.transferSavings(c.credits, c.committee.GetBaseHeight())
	}
	for _, index := range c.committee.GetCluster(env.Self().Index) {
		c.holders = append(c.holders, peer.ID{Role: peer.Collector, Index: index})
	}
	c.holders = append(c.holders, c.committee.ListIDs(peer.Executor)...)
	c.chain = follower.New(env, follower.Config{Committee: c.committee, OnStatus: c.handleStatus})
	holder, err := availability.NewHolder(env, availability.Config{Committee: c.committee, Identity: config.Identity, Chain: c.chain})
	if err != nil {
		return nil, err
	}
	if c.batchLoss, err = holder.TrackLoss(c.chain); err != nil {
		return nil, err
	}
	c.tipCopy, err = chaincopy.OpenTipCopy(env, holder.GetStore(), nil)
	if err != nil {
		return nil, err
	}
	claims.StartRegistry(env)
	node.Handle(env, c.handleSubmit, peer.Gateway)
	node.Handle(env, c.handleVote, peer.Collector, peer.Executor)
	node.Handle(env, c.handleOutcomes, peer.Executor)
	node.Handle(env, c.handleConfirmation, peer.Collector)
	node.Handle(env, c.handleOffer, peer.Collector)
	node.Handle(env, c.handleRoundTripRequest, peer.Collector)
	return c, nil
}

func (c *Collector) handleStatus() {
	if c.chain.IsTipConfirmed() {
		c.tipCopy.FailIfGivenUp(c.chain.GetTip())
	}
	c.tipCopy.SaveTip(c.chain.GetTip(), c.chain.GetFinalization())
	c.credits.advanceHeight(c.chain.GetTip().Height)
	c.expireSettlements()
	c.rebuildCertificates()
}

func (c *Collector) enqueueSubmission(s *submission) {
	if len(s.transactions) == 0 {
		c.resolveSubmission(s)
		return
	}
	capacity := c.committee.Parameters.ChunkTransactions
	if c.queuedCount+len(s.transactions) > capacity {
		c.closeBatch()
	}
	c.queue, c.queuedCount = append(c.queue, s), c.queuedCount+len(s.transactions)
	c.cancelPacing()
	if delay := batchInterval - c.env.Now().Sub(c.lastBatchAt).Abs(); delay > 0 && c.queuedCount <= capacity/2 {
		c.cancelPacing = c.env.After(delay, c.closeBatch)
	} else {
		c.closeBatch()
	}
}

// closeBatch makes a batch of the queue, which must not be empty.
func (c *Collector) closeBatch() {
	submissions, transactions := c.queue, make([]protocol.RawTransaction, 0, c.queuedCount)
	c.cancelPacing()
	c.queue, c.queuedCount, c.lastBatchAt = nil, 0, c.env.Now()
	for _, s := range submissions {
		transactions, s.batchedCount, s.transactions = append(transactions, s.transactions...), len(s.transactions), nil
		c.metrics.batchTimer.Observe(c.env.Now().Sub(s.receivedAt))
	}
	c.metrics.transactions.Add(float64(len(transactions)))
	batch := c.newBatch(c.env.Self().Index, c.chain.GetTip().Height+batchLifetime, transactions)
	if batch.Header.HasContentTree {
		for _, s := range submissions {
			batch.Header.LogRecordCount += s.logRecordCount
		}
	}
	c.startCertification(batch, submissions)
}
