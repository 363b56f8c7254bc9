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

// Gateway is the state machine of a gateway. It connects the parts that the package's documentation lists. Its methods
// may be called only from the loop, unless documented otherwise.
type Gateway struct {
	sealedLedger
	clients   *clientTable
	screener  *screener
	intake    *intake
	pending   *pendingSet
	responder *responder
	migration *migrationDriver

	fetcher    *executorFetcher
	timeProver *timestamp.Prover

	clientBudget resources.ClientBudget
	diagnosis    http.Handler
}

// Start restores the sealed state and starts to follow the network.
func Start(epochEnv node.Env, config Config) (*Gateway, error) {
	env := cmp.Or(config.ProcessEnv, epochEnv)
	g := &Gateway{clients: newClientTable(), clientBudget: config.ClientBudget, diagnosis: config.Diagnosis}
	ledger := &g.sealedLedger
	ledger.initialize(env, &config)
	g.screener = &screener{ledger: ledger, application: config.Application}
	g.responder = &responder{env: env, metrics: &ledger.metrics, forger: &ledger.forger}
	g.pending = newPendingSet(ledger, g.responder)
	g.intake = &intake{ledger: ledger, clients: g.clients, pending: g.pending, responder: g.responder}
	g.intake.screenQueue = screenQueue{env: env, screenTransactions: g.screener.screenTransactions, applyVerdicts: g.intake.applyVerdicts}
	g.migration = &migrationDriver{ledger: ledger, pending: g.pending}
	var err error
	g.replica, err = replica.Follow(epochEnv, replica.Config{
		Committee: config.Committee, State: config.State, ProcessEnv: env, Upstreams: config.Upstreams,
		OnAssembled: g.handleAssembled, OnSealed: g.handleSealed, OnSkipped: g.handleSkipped,
		OnBlock: func(block *protocol.Block) { g.pending.router.HandleBlock(block) },
		History: config.History, IsConsumerBusy: func() bool { return g.index.IsBusy() },
	})
	if err != nil {
		return nil, fmt.Errorf("start replica: %w", err)
	}
	g.pending.router = routing.NewRouter(newDormantEnv(epochEnv, g), config.Committee)
	g.timeProver = timestamp.NewProver(epochEnv, config.Committee, g.replica.ListUpstreams)
	g.fetcher = &executorFetcher{env: epochEnv, fetcher: g.replica.Fetcher(), committee: config.Committee}
	g.index, err = config.Storefront.OpenIndex(env, g.replica, g.committee)
	if err != nil {
		return nil, fmt.Errorf("open index: %w", err)
	}
	node.Repeat(env, readinessInterval, func() { g.IsReady() })
	node.Repeat(env, admission.UpdateInterval, g.pending.applyBackpressure)
	return g, nil
}

// EnterEpoch continues with the members of committee. The Env of the previous epoch must have stopped.
func (g *Gateway) EnterEpoch(epochEnv node.Env, committee *protocol.Committee) {
	fetches := g.fetcher.fetches
	g.latest.Store(committee)
	g.pending.router = routing.NewRouter(newDormantEnv(epochEnv, g), committee)
	g.pending.limiter.SetConfig(admission.MakeConfig(committee))
	g.timeProver = g.timeProver.EnterEpoch(epochEnv, committee)
	g.pending.reroutePending()
	g.migration.filler = nil
	g.replica.EnterEpoch(epochEnv, committee)
	g.fetcher = &executorFetcher{env: epochEnv, fetcher: g.replica.Fetcher(), committee: committee}
	for _, open := range fetches {
		g.fetcher.startFetch(open)
	}
}

// sealedLedger is a gateway's copy of the sealed chain, with its index. It proves values and receipts, and knows
// whether it is current.
type sealedLedger struct {
	env        node.Env
	storefront Storefront
	// committee is that of epoch 0, and latest that of the current epoch.
	committee      *protocol.Committee
	latest         atomic.Pointer[protocol.Committee]
	replica        *replica.Replica
	index          Index
	archiveLookups *archiveLookups
	metrics        metrics
	forger         forger

	// readinessErr is the reason for which IsReady last returned false, or points to nil.
	readinessErr atomic.Pointer[error]
	// answered is the highest block of which receipts may have been sent before its commit.
	answered atomic.Pointer[answeredBlock]
	// nextSeal is closed and replaced at each sealed height.
	nextSeal atomic.Pointer[chan struct{}]
}

// initialize sets every field but replica and index.
func (l *sealedLedger) initialize(env node.Env, config *Config) {
	l.env, l.storefront, l.committee = env, config.Storefront, config.Committee.FindByEpoch(0)
	l.metrics, l.archiveLookups = newMetrics(env), newArchiveLookups()
	l.latest.Store(config.Committee)
	l.readinessErr.Store(&ErrNotReady)
	l.answered.Store(&answeredBlock{})
	l.nextSeal.Store(new(make(chan struct{})))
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
func (l *sealedLedger) GetStatus() Status {
	return Status{IsReady: l.IsReady(), Tip: *l.replica.Follower().GetTip(), Seal: l.replica.GetSeal()}
}

// GetLedger returns the gateway's sealed chain.
func (l *sealedLedger) GetLedger() *replica.Replica { return l.replica }

func (l *sealedLedger) getSealedHeight() uint64 { return l.replica.GetSeal().Header.Height }

// handleSkipped publishes the height of a snapshot, which no further seal follows while sealing is halted.
func (l *sealedLedger) handleSkipped(height uint64) {
	if height == l.getSealedHeight() {
		l.index.SkipTo(height)
		l.index.Flush()
		l.publishSeal()
	}
}

// publishSeal updates the readiness, and wakes the callers of waitForSeal.
func (l *sealedLedger) publishSeal() {
	l.IsReady()
	close(*l.nextSeal.Swap(new(make(chan struct{}))))
}

// waitForSeal returns once height is sealed or ctx ends. It is safe for concurrent use.
func (l *sealedLedger) waitForSeal(ctx context.Context, height uint64) error {
	// The channel is loaded before the height, so a seal between the two still closes it.
	for next := l.nextSeal.Load(); l.getSealedHeight() < height; next = l.nextSeal.Load() {
		select {
		case <-*next:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// getSealedHead returns the block at height without its effects. It is safe for concurrent use.
func (l *sealedLedger) getSealedHead(height uint64) (*protocol.SealedBlock, error) {
	if err := l.checkSealed(height, l.getSealedHeight()); err != nil {
		return nil, err
	}
	return l.replica.GetHead(height)
}

// GetBlock returns the sealed block at height, or an error that wraps replica.ErrNotFound. It is
// safe for concurrent use.
func (l *sealedLedger) GetBlock(height uint64) (*protocol.SealedBlock, error) {
	return l.replica.GetBlock(height)
}
