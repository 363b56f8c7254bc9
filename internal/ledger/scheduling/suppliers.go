// Package scheduling decides which verifiers are asked for a chunk, and which executor supplies each.
//
// Safety depends only on the stages of package sampling. Everything here affects speed alone, so it
// may rely on clocks and on unproven reports.
package scheduling

import (
	"cmp"
	"slices"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/wire/bitmap"
)

// Suppliers lists the indexes of all executors, in the order in which they supply one verifier.
type Suppliers []int

// AssignSuppliers returns the suppliers of each verifier. They follow from the registry alone, so no
// verifier can take another's share (I14).
//
// The executors of the verifier's site come first, but none is the first of more than 1.5 times an even
// share. The verifiers of one executor have their backups in rotation, so that its loss spreads evenly.
func AssignSuppliers(committee *protocol.Committee) []Suppliers {
	executorCount := len(committee.Executors)
	maxShare := (3*len(committee.Verifiers) + 2*executorCount - 1) / (2 * executorCount)
	assigned, shares := make([]Suppliers, len(committee.Verifiers)), make([]int, executorCount)
	compareShares := func(a, b int) int { return cmp.Compare(shares[a], shares[b]) }
	for verifier, member := range committee.Verifiers {
		var near, distant []int
		for executor := range executorCount {
			if committee.Executors[executor].Site == member.Site {
				near = append(near, executor)
			} else {
				distant = append(distant, executor)
			}
		}
		candidates := near
		if !slices.ContainsFunc(near, func(executor int) bool { return shares[executor] < maxShare }) {
			candidates = distant
		}
		first := slices.MinFunc(candidates, compareShares)
		assigned[verifier] = slices.Concat([]int{first}, rotateOthers(near, first, shares[first]), rotateOthers(distant, first, shares[first]))
		shares[first]++
	}
	return assigned
}

// rotateOthers removes excluded from executors and rotates the rest by offset.
func rotateOthers(executors []int, excluded, offset int) []int {
	executors = slices.DeleteFunc(executors, func(executor int) bool { return executor == excluded })
	offset %= max(len(executors), 1)
	return slices.Concat(executors[offset:], executors[:offset])
}

// ListEligible returns the f+1 suppliers that the verifier may prefer. One of them is honest, and the
// limit keeps faulty verifiers from all choosing the same executor.
func (s Suppliers) ListEligible() []int { return s[:peer.ComputeFaultBound(len(s))+1] }

// ChooseSupplier returns the first supplier in ready, from the eligible one at rank on, or -1.
func (s Suppliers) ChooseSupplier(rank int, ready bitmap.Bitmap) int {
	rank %= len(s.ListEligible())
	for offset := range s {
		if executor := s[(rank+offset)%len(s)]; ready.Has(executor) {
			return executor
		}
	}
	return -1
}

// ListRejected returns the executors that over three quarters of their own verifiers no longer prefer.
// They probably withhold pushes, and would also do so as backups.
func ListRejected(assigned []Suppliers, view View, demoted bitmap.Bitmap) (rejected bitmap.Bitmap) {
	balances := map[int]int{}
	for verifier, report := range view {
		switch first := assigned[verifier][0]; {
		case report == nil || demoted.Has(verifier):
		case report.SupplierRank == 0:
			balances[first] -= 3
		default:
			balances[first]++
		}
	}
	for executor, balance := range balances {
		if balance > 0 {
			rejected.Set(executor)
		}
	}
	return rejected
}
