package gateway

import (
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/remint/remint/internal/ledger/credit"
	"github.com/remint/remint/internal/runtime/cache"
)

const (
	// clientGenerationSize addresses are cached at least. An evicted one has full budgets again.
	clientGenerationSize = 1 << 15

	// The rates of one address. Paying transactions have none: package admission shares capacity.
	requestsPerSecond = 20_000
	requestBurst      = 40_000
	// An unpaid transaction is one that was screened and then not ordered.
	unpaidPerSecond = 500
	unpaidBurst     = 2000
	// A forgery has a bad signature, which makes its whole batch cost about three times as much.
	forgeriesPerSecond = 20
	forgeryBurst       = 2000
	// maxPriorityTokenCount bounds the unpaid ordering that an address can save up for one burst.
	maxPriorityTokenCount = 100_000
)

// clientLimits holds the budgets of one address. It is safe for concurrent use.
type clientLimits struct {
	requests, unpaid, forgeries, conditional *rate.Limiter
	slots                                    clientSlots
	shares                                   [workClassCount]poolShare
	fetchTurn                                *semaphore.Weighted
	// receiptSlots replaces slots for GetReceipt, because paused work keeps those until it ends.
	receiptSlots *semaphore.Weighted
	// priorityTokenCount grows by one for each fee that the address's transactions paid, and each token orders
	// one conditional transaction outside the budgets. Only the loop writes it.
	priorityTokenCount atomic.Int64
	// skips is the fees of the address's transactions less their unexpected skips. Only the loop uses it.
	skips credit.Balance
}

func (l *clientLimits) addPriorityToken() {
	l.priorityTokenCount.Store(min(l.priorityTokenCount.Load()+1, maxPriorityTokenCount))
}

func (l *clientLimits) takePriorityToken() bool {
	count := l.priorityTokenCount.Load()
	l.priorityTokenCount.Store(max(count-1, 0))
	return count > 0
}

// clientTable holds the limits of recent addresses. It is safe for concurrent use.
type clientTable struct {
	limits *cache.Generational[string, *clientLimits]
}

func newClientTable() *clientTable {
	return &clientTable{cache.NewGenerational[string, *clientLimits](clientGenerationSize)}
}

func (t *clientTable) getClientLimits(client string) *clientLimits {
	return t.limits.GetOrCreate(client, func() *clientLimits {
		return &clientLimits{
			requests:     rate.NewLimiter(requestsPerSecond, requestBurst),
			unpaid:       rate.NewLimiter(unpaidPerSecond, unpaidBurst),
			forgeries:    rate.NewLimiter(forgeriesPerSecond, forgeryBurst),
			conditional:  rate.NewLimiter(conditionalPerSecond, conditionalBurst),
			slots:        newClientSlots(),
			receiptSlots: semaphore.NewWeighted(int64(countClassSlots())),
			fetchTurn:    semaphore.NewWeighted(1),
		}
	})
}

// chargeBudget takes one token for work that is already done. The debt is at most one burst.
func chargeBudget(budget *rate.Limiter, now time.Time) {
	if budget.TokensAt(now) > -float64(budget.Burst()) {
		budget.ReserveN(now, 1)
	}
}
