package scheduling

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/wire/bitmap"
)

// ShuffleExecutors returns the order in which a verifier prefers equally near executors. The orders of all
// verifiers spread them evenly, also over the backups of one executor.
func ShuffleExecutors(verifier, executorCount int) []int {
	return rand.New(rand.NewPCG(uint64(verifier), 0)).Perm(executorCount)
}

// CountSuppliers returns the number of executors that may supply one verifier. One of them is honest, and the
// limit keeps an executor that finishes first from supplying every verifier.
func CountSuppliers(executorCount int) int { return peer.ComputeFaultBound(executorCount) + 1 }

// ChooseSuppliers returns the route from each verifier to the executor that pushes a result's chunks to it. routes
// holds each verifier's order of all executors. Its supplier is the first of its suppliers that is in ready and has
// less than twice an even share, so that faulty verifiers cannot overload one executor (I14).
func ChooseSuppliers(routes [][]protocol.ExecutorRoute, ready bitmap.Bitmap) []protocol.ExecutorRoute {
	chosen, shares := make([]protocol.ExecutorRoute, len(routes)), map[int]int{}
	maxShare := 2*len(routes)/max(ready.Count(), 1) + 1
	getCost := func(route protocol.ExecutorRoute) int {
		if !ready.Has(route.Executor) {
			return math.MaxInt
		}
		return shares[route.Executor] / maxShare
	}
	for verifier, order := range routes {
		chosen[verifier] = slices.MinFunc(order[:CountSuppliers(len(order))], func(a, b protocol.ExecutorRoute) int {
			return cmp.Compare(getCost(a), getCost(b))
		})
		shares[chosen[verifier].Executor]++
	}
	return chosen
}
