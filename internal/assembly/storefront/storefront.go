// Package storefront joins the marketplace to a gateway. It decodes the queries of LedgerService, opens the
// index, and serves StorefrontService and ExplorerService from that and a gateway.Backend.
package storefront

import (
	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/market/index"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/role/gateway"
	"github.com/remint/remint/internal/runtime/cache"
	"github.com/remint/remint/internal/runtime/node"
)

// Storefront implements gateway.Storefront.
type Storefront struct{}

// GetCodeName implements gateway.Storefront.
func (Storefront) GetCodeName(code protocol.Code) string { return market.GetCodeName(code) }

// OpenIndex implements gateway.Storefront.
func (Storefront) OpenIndex(
	env node.Env, ledger *replica.Replica, committee *protocol.Committee,
) (gateway.Index, error) {
	aging, err := market.PlanAging(committee.AccountCount, committee.AgedEntryCount)
	if err != nil {
		return nil, err
	}
	opened, err := index.Open(env, agedLedger{ledger, aging}, ledger.GetSeal().Header.Height)
	if err != nil {
		return nil, err
	}
	return gatewayIndex{opened}, nil
}

// gatewayIndex implements gateway.Index.
type gatewayIndex struct{ *index.Index }

func (x gatewayIndex) OpenView(height uint64, isLocal bool) (gateway.IndexView, error) {
	view, err := x.Index.OpenView(height)
	if err != nil {
		return nil, err
	}
	view.IsLocal = isLocal
	return view, nil
}

func (x gatewayIndex) NewServices(backend gateway.Backend) gateway.Services {
	return &service{
		backend:     backend,
		index:       x.Index,
		chunks:      cache.NewGenerational[protocol.Location, func() (*eventChunk, error)](chunkGenerationSize),
		chunkCounts: cache.NewGenerational[uint64, func() (int, error)](chunkGenerationSize),
		drops:       cache.NewGenerational[state.Key, func() (gateway.ProvenValue, error)](dropGenerationSize),
		activities:  cache.NewGenerational[uint64, func() (*heightActivity, error)](2 * maxQueueHeights),
		assignments: cache.NewGenerational[assignmentKey, func() (*assignment, error)](assignmentGenerationSize),
	}
}

// service implements gateway.Services.
type service struct {
	backend gateway.Backend
	index   *index.Index
	// The values of these caches load on first use.
	chunks      *cache.Generational[protocol.Location, func() (*eventChunk, error)]
	chunkCounts *cache.Generational[uint64, func() (int, error)]
	drops       *cache.Generational[state.Key, func() (gateway.ProvenValue, error)]
	activities  *cache.Generational[uint64, func() (*heightActivity, error)]
	assignments *cache.Generational[assignmentKey, func() (*assignment, error)]
}
