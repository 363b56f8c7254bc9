package scheduling

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/protocol/sampling"
	"github.com/remint/remint/internal/wire/bitmap"
)

const (
	// Executors whose round trips lie in the same multiple of DistanceStep are equally near.
	DistanceStep = 20 * time.Millisecond
	// failureMissCount is the number of missing pushes after which a verifier reports SupplierFailed.
	failureMissCount = 3
	// penaltyCost exceeds every cost of a distance and a turn.
	penaltyCost = 1 << 28
)

// ShuffleExecutors returns the order in which a verifier prefers equally near executors. The orders of all
// verifiers spread them evenly, also over the backups of one executor.
func ShuffleExecutors(verifier, executorCount int) []int {
	return rand.New(rand.NewPCG(uint64(verifier), 0)).Perm(executorCount)
}

// Offers holds the executors that have a result before its draw. Those in Slow are in Ready too.
type Offers struct{ Ready, Slow bitmap.Bitmap }

// ListTurns returns a number for each verifier, which those of one chunk of the first cycle share. Consecutive chunks
// and heights have consecutive numbers.
func ListTurns(assignment *sampling.Assignment, verifierCount int, height uint64) []int {
	const heightPeriod = 1 << 20
	turns := make([]int, verifierCount)
	for verifier := range turns {
		turns[verifier] = int(height%heightPeriod) + assignment.GetRank(0, verifier)/assignment.GetBaseStage().SampleSize
	}
	return turns
}

// ChooseSuppliers returns the route from each verifier to the executor that pushes a result's chunks to it. routes
// holds each verifier's order of all executors. If turns is not nil, equally near executors take turns instead, so
// that a chunk has one supplier in each site.
//
// A supplier is the best executor that is ready and has less than twice an even share of the ready ones, so that neither
// faulty verifiers nor late executors can overload one (I14). If there is none, it is the verifier's first choice.
//
// An executor may lack the offers of other sites. Each site therefore serves its own verifiers first, up to a limit
// that does not depend on the offers.
func ChooseSuppliers(routes [][]protocol.ExecutorRoute, offers Offers, turns []int) []protocol.ExecutorRoute {
	chosen, executorCount := make([]protocol.ExecutorRoute, len(routes)), len(routes[0])
	maxNearShare, shares := 2*len(routes)/executorCount+1, make([]int, executorCount)
	maxShare := 2*len(routes)/max(offers.Ready.Count(), peer.ComputeFaultBound(executorCount)+1) + 1
	distrusted := selectDistrusted(routes)
	var deferred []int
	choose := func(verifier int, mayDefer bool) {
		order, best, bestCost := routes[verifier], 0, math.MaxInt
		isNear := func(route protocol.ExecutorRoute) bool { return getDistance(route) == getDistance(order[0]) }
		for index, route := range order {
			if !offers.Ready.Has(route.Executor) || shares[route.Executor] >= maxShare {
				continue
			}
			cost := index
			if turns != nil {
				cost = computeTurnCost(order, route, turns[verifier], distrusted.Has(route.Executor))
			}
			switch {
			case route.Health >= protocol.SupplierFailed:
				cost += 2 * penaltyCost
			case offers.Slow.Has(route.Executor) || isNear(route) && shares[route.Executor] >= maxNearShare:
				cost += penaltyCost
			}
			if cost < bestCost {
				best, bestCost = index, cost
			}
		}
		if mayDefer && (bestCost >= penaltyCost || !isNear(order[best])) {
			deferred = append(deferred, verifier)
			return
		}
		chosen[verifier] = order[best]
		shares[order[best].Executor]++
	}
	for verifier := range routes {
		choose(verifier, true)
	}
	for _, verifier := range deferred {
		choose(verifier, false)
	}
	return chosen
}

// selectDistrusted returns the executors that have missed the pushes of about two results, so that the other verifiers
// need not each miss one too. If there are more than f, the cause is an overload, and it returns none.
func selectDistrusted(routes [][]protocol.ExecutorRoute) (distrusted bitmap.Bitmap) {
	missCounts := make([]int, len(routes[0]))
	for _, order := range routes {
		for _, route := range order {
			switch {
			case route.Health == protocol.SupplierSuspected:
				missCounts[route.Executor]++
			case route.Health >= protocol.SupplierFailed:
				missCounts[route.Executor] += failureMissCount
			}
		}
	}
	for executor, missCount := range missCounts {
		if 2*missCount*len(missCounts) > 3*len(routes) {
			distrusted.Set(executor)
		}
	}
	if distrusted.Count() > peer.ComputeFaultBound(len(missCounts)) {
		return nil
	}
	return distrusted
}

func getDistance(route protocol.ExecutorRoute) int {
	return int(time.Duration(route.RoundTripMs) * time.Millisecond / DistanceStep)
}

// computeTurnCost orders route within order by its distance, then by its health, and then by turn. Each of the equally
// near executors is the first equally often, and so is each of its backups.
func computeTurnCost(order []protocol.ExecutorRoute, route protocol.ExecutorRoute, turn int, isDistrusted bool) int {
	distance, nearCount, nearIndex := getDistance(route), 0, 0
	for _, other := range order {
		if getDistance(other) == distance {
			if nearCount++; other.Executor < route.Executor {
				nearIndex++
			}
		}
	}
	cost := (nearIndex + turn) % nearCount
	if cost > 0 {
		cost = 1 + (cost+turn/nearCount)%(nearCount-1)
	}
	switch {
	case route.Health != protocol.SupplierHealthy:
		cost += 2 * len(order)
	case isDistrusted:
		cost += len(order)
	}
	return 3*distance*len(order) + cost
}
