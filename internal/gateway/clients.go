package gateway

import (
	"context"
	"runtime"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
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
)

// workClass selects a pool of slots for the CPU work of requests.
type workClass int

const (
	stateWork workClass = iota
	archiveWork
	workClassCount
)

// clientLimits holds the budgets of one address. It is safe for concurrent use.
type clientLimits struct {
	requests, unpaid, forgeries, conditional *rate.Limiter
	slots                                    workSlots
}

func (g *Gateway) getClientLimits(client string) *clientLimits {
	return g.clients.GetOrCreate(client, func() *clientLimits {
		return &clientLimits{
			requests:    rate.NewLimiter(requestsPerSecond, requestBurst),
			unpaid:      rate.NewLimiter(unpaidPerSecond, unpaidBurst),
			forgeries:   rate.NewLimiter(forgeriesPerSecond, forgeryBurst),
			conditional: rate.NewLimiter(conditionalPerSecond/2, conditionalBurst/2),
			slots:       newWorkSlots(),
		}
	})
}

// chargeBudget takes one token for work that is already done. The debt is at most one burst.
func chargeBudget(budget *rate.Limiter, now time.Time) {
	if budget.TokensAt(now) > -float64(budget.Burst()) {
		budget.ReserveN(now, 1)
	}
}

// workSlots lets each class of work use half of the cores.
type workSlots [workClassCount]*semaphore.Weighted

func newWorkSlots() (slots workSlots) {
	for class := range slots {
		slots[class] = semaphore.NewWeighted(int64(max(runtime.GOMAXPROCS(0)/2, 1)))
	}
	return slots
}

// runWork runs work for client when a slot of class is free. One address can use every slot, but its
// further requests wait in its own queue, so another address waits for at most one round.
func (s *service) runWork(ctx context.Context, client string, class workClass, work func() error) error {
	for _, slots := range [...]*semaphore.Weighted{s.gateway.getClientLimits(client).slots[class], s.slots[class]} {
		if err := slots.Acquire(ctx, 1); err != nil {
			return err
		}
		defer slots.Release(1)
	}
	return work()
}
