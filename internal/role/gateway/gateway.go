package gateway

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/ledger/timestamp"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/gateway/admission"
	"github.com/remint/remint/internal/role/gateway/routing"
	"github.com/remint/remint/internal/runtime/cache"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/resources"
)

// readinessInterval is how often readiness is published while no seal arrives.
const readinessInterval = 200 * time.Millisecond

// Config configures a gateway.
type Config struct {
	Application contract.Declarer
	Storefront  Storefront
	Committee   *protocol.Committee
	State       replica.StateConfig
	// ClientBudget bounds the requests of each Handler. The zero value selects the largest default budget.
	ClientBudget resources.ClientBudget
	// Diagnosis, if not nil, serves protocol.DiagnosisPath.
	Diagnosis http.Handler
	// ProcessEnv, which outlives the epoch, is required for EnterEpoch.
	ProcessEnv node.Env
	History    replica.HistoryConfig
	// Upstreams is that of replica.Config.
	Upstreams []peer.ID
}

// Gateway is the state machine of a gateway. Its methods may be called only from the loop, unless
// documented otherwise.
type Gateway struct {
	application contract.Declarer
	storefront  Storefront

	env node.Env
	// committee is that of epoch 0, and latest that of the current epoch.
	committee *protocol.Committee
	latest    atomic.Pointer[protocol.Committee]
	replica   *replica.Replica
	index     Index
	router    *routing.Router
	limiter   *admission.Limiter
	fetcher   *executorFetcher
	metrics   metrics

	archiveLookups *archiveLookups
	timeProver     *timestamp.Prover
	migration      migrationDriver

	screenQueue  screenQueue
	credits      *senderCredits
	clients      *cache.Generational[string, *clientLimits]
	clientBudget resources.ClientBudget
	diagnosis    http.Handler

	pending            map[protocol.Hash]*pendingTransaction
	lastSequenceNumber uint64
	// deferredCount is the number of pending transactions that releaseDeferred has released.
	deferredCount uint64
	// oversized holds the transactions in stateOversized, and some that have ended since.
	oversized []*pendingTransaction

	// readinessErr is the reason for which IsReady last returned false, or points to nil.
	readinessErr atomic.Pointer[error]
	// answered is the highest block of which receipts may have been sent before its commit.
	answered atomic.Pointer[answeredBlock]
	// nextSeal is closed and replaced at each sealed height.
	nextSeal atomic.Pointer[chan struct{}]

	forger forger
}

// Start restores the sealed state and starts to follow the network.
func Start(epochEnv node.Env, config Config) (*Gateway, error) {
	env := cmp.Or(config.ProcessEnv, epochEnv)
	g := &Gateway{
		env: env, application: config.Application, committee: config.Committee.FindByEpoch(0), metrics: newMetrics(env), archiveLookups: newArchiveLookups(), clientBudget: config.ClientBudget,
		diagnosis: config.Diagnosis, storefront: config.Storefront,
		limiter: admission.NewLimiter(admission.MakeConfig(config.Committee)),
		credits: newSenderCredits(config.Committee),
		clients: cache.NewGenerational[string, *clientLimits](clientGenerationSize),
		pending: map[protocol.Hash]*pendingTransaction{},
	}
	g.screenQueue = screenQueue{env: env, screenTransactions: g.screenTransactions, applyVerdicts: g.applyVerdicts}
	g.latest.Store(config.Committee)
	g.readinessErr.Store(&ErrNotReady)
	g.answered.Store(&answeredBlock{})
	g.nextSeal.Store(new(make(chan struct{})))
	var err error
	g.replica, err = replica.Follow(epochEnv, replica.Config{
		Committee: config.Committee, State: config.State, ProcessEnv: env, Upstreams: config.Upstreams,
		OnAssembled: g.handleAssembled, OnSealed: g.handleSealed, OnSkipped: g.handleSkipped,
		OnBlock: func(block *protocol.Block) { g.router.HandleBlock(block) },
		History: config.History, IsConsumerBusy: func() bool { return g.index.IsBusy() },
	})
	if err != nil {
		return nil, fmt.Errorf("start replica: %w", err)
	}
	g.router = routing.NewRouter(newDormantEnv(epochEnv, g), config.Committee)
	g.timeProver = timestamp.NewProver(epochEnv, config.Committee, g.replica.ListUpstreams)
	g.fetcher = &executorFetcher{env: epochEnv, fetcher: g.replica.Fetcher(), committee: config.Committee}
	g.index, err = config.Storefront.OpenIndex(env, g.replica, g.committee)
	if err != nil {
		return nil, fmt.Errorf("open index: %w", err)
	}
	node.Repeat(env, readinessInterval, func() { g.IsReady() })
	node.Repeat(env, admission.UpdateInterval, g.applyBackpressure)
	return g, nil
}

// EnterEpoch continues with the members of committee. The Env of the previous epoch must have stopped.
func (g *Gateway) EnterEpoch(epochEnv node.Env, committee *protocol.Committee) {
	fetches := g.fetcher.fetches
	g.latest.Store(committee)
	g.router = routing.NewRouter(newDormantEnv(epochEnv, g), committee)
	g.limiter.SetConfig(admission.MakeConfig(committee))
	g.timeProver = g.timeProver.EnterEpoch(epochEnv, committee)
	g.reroutePending()
	g.migration.filler = nil
	g.replica.EnterEpoch(epochEnv, committee)
	g.fetcher = &executorFetcher{env: epochEnv, fetcher: g.replica.Fetcher(), committee: committee}
	for _, open := range fetches {
		g.fetcher.startFetch(open)
	}
}

// Status is a gateway's view of the network.
type Status struct {
	IsReady bool
	// Tip is the latest finalized block.
	Tip protocol.BlockHeader
	// Seal is that of the local sealed state.
	Seal protocol.Seal
}

// GetStatus returns the current status.
func (g *Gateway) GetStatus() Status {
	return Status{IsReady: g.IsReady(), Tip: *g.replica.Follower().GetTip(), Seal: g.replica.GetSeal()}
}

// GetLedger returns the gateway's sealed chain.
func (g *Gateway) GetLedger() *replica.Replica { return g.replica }

func (g *Gateway) getSealedHeight() uint64 { return g.replica.GetSeal().Header.Height }

// handleSkipped publishes the height of a snapshot, which no further seal follows while sealing is halted.
func (g *Gateway) handleSkipped(height uint64) {
	if height == g.getSealedHeight() {
		g.index.SkipTo(height)
		g.index.Flush()
		g.IsReady()
		close(*g.nextSeal.Swap(new(make(chan struct{}))))
	}
}

// waitForSeal returns once height is sealed or ctx ends. It is safe for concurrent use.
func (g *Gateway) waitForSeal(ctx context.Context, height uint64) error {
	// The channel is loaded before the height, so a seal between the two still closes it.
	for next := g.nextSeal.Load(); g.getSealedHeight() < height; next = g.nextSeal.Load() {
		select {
		case <-*next:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// getSealedHead returns the block at height without its effects. It is safe for concurrent use.
func (g *Gateway) getSealedHead(height uint64) (*protocol.SealedBlock, error) {
	if err := g.checkSealed(height, g.getSealedHeight()); err != nil {
		return nil, err
	}
	return g.replica.GetHead(height)
}

// GetBlock returns the sealed block at height, or an error that wraps replica.ErrNotFound. It is
// safe for concurrent use.
func (g *Gateway) GetBlock(height uint64) (*protocol.SealedBlock, error) {
	return g.replica.GetBlock(height)
}
