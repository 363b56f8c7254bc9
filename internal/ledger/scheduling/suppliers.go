package scheduling

import (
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

// CountSuppliers returns the number of executors whose workers a verifier admits. One of them is honest.
func CountSuppliers(executorCount int) int { return peer.ComputeFaultBound(executorCount) + 1 }

// ChooseSuppliers returns the route from each verifier to the executor that pushes a result's chunks to it. routes
// holds each verifier's order of all executors. Its supplier is the first that is in ready and has less than twice
// an even share, so that neither faulty verifiers nor late executors can overload one (I14). If there is none, it
// is the verifier's first choice.
func ChooseSuppliers(routes [][]protocol.ExecutorRoute, ready bitmap.Bitmap) []protocol.ExecutorRoute {
	chosen, shares := make([]protocol.ExecutorRoute, len(routes)), map[int]int{}
	for verifier, order := range routes {
		maxShare := 2*len(routes)/max(ready.Count(), CountSuppliers(len(order))) + 1
		index := slices.IndexFunc(order, func(route protocol.ExecutorRoute) bool {
			return ready.Has(route.Executor) && shares[route.Executor] < maxShare
		})
		chosen[verifier] = order[max(index, 0)]
		shares[chosen[verifier].Executor]++
	}
	return chosen
}
