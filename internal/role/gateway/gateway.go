package gateway

import (
	"cmp"
	"fmt"
	"net/http"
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
	slots     workSlots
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
	g := &Gateway{clients: newClientTable(), slots: newWorkSlots(), clientBudget: config.ClientBudget, diagnosis: config.Diagnosis}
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
	g.pending.router = g.pending.router.EnterEpoch(newDormantEnv(epochEnv, g), committee)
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
