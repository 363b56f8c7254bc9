package scheduling

import (
	"math/rand/v2"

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

// ChooseSupplier returns the executor that pushes a result's chunks to the verifier with routes: the first of its
// suppliers in ready, or else the first of all. routes is not empty.
func ChooseSupplier(routes []protocol.ExecutorRoute, ready bitmap.Bitmap) protocol.ExecutorRoute {
	for _, route := range routes[:CountSuppliers(len(routes))] {
		if ready.Has(route.Executor) {
			return route
		}
	}
	return routes[0]
}
