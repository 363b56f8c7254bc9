package scheduling

import (
	"slices"
	"strconv"
	"testing"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire/bitmap"
)

// makeCommittee deals 10 executors and 546 verifiers to their numbers of sites in turn.
func makeCommittee(executorSites, verifierSites int) *protocol.Committee {
	committee := &protocol.Committee{Genesis: protocol.Genesis{Parameters: protocol.GetDefaultParameters()}}
	for index := range 10 {
		committee.Executors = append(committee.Executors, protocol.Member{Site: strconv.Itoa(index % executorSites)})
	}
	for index := range 546 {
		committee.Verifiers = append(committee.Verifiers, protocol.Member{Site: strconv.Itoa(index % verifierSites)})
	}
	return committee
}

var allExecutors = bitmap.New(0, 1, 2, 3, 4, 5, 6, 7, 8, 9)

func countLargestShare(assigned []Suppliers, choose func(verifier int, suppliers Suppliers) int) int {
	shares := make([]int, allExecutors.Count())
	for verifier, suppliers := range assigned {
		shares[choose(verifier, suppliers)]++
	}
	return slices.Max(shares)
}

func TestNoExecutorExceedsItsShare(t *testing.T) {
	for _, sites := range [][2]int{{1, 1}, {3, 3}, {10, 1}, {2, 5}, {10, 546}} {
		assigned := AssignSuppliers(makeCommittee(sites[0], sites[1]))
		largestShare := countLargestShare(assigned, func(verifier int, suppliers Suppliers) int {
			if len(suppliers) != 10 || !bitmap.New(suppliers...).Equal(allExecutors) {
				t.Fatalf("sites=%v: verifier %d has suppliers %v, expected every executor once", sites, verifier, suppliers)
			}
			return suppliers[0]
		})
		if largestShare > 82 {
			t.Errorf("sites=%v: largestShare=%d, expected at most 82", sites, largestShare)
		}
	}
}

func TestLossOfAnExecutorSpreadsOverItsSite(t *testing.T) {
	ready := bitmap.New(0, 2, 3, 4, 5, 6, 7, 8, 9)
	largestShare := countLargestShare(AssignSuppliers(makeCommittee(3, 3)), func(verifier int, suppliers Suppliers) int {
		supplier := suppliers.ChooseSupplier(0, ready)
		if supplier%3 != verifier%3 {
			t.Fatalf("verifier %d has supplier %d, expected one of its site", verifier, supplier)
		}
		return supplier
	})
	if largestShare > 92 {
		t.Errorf("largestShare=%d, expected about half of the site's 182", largestShare)
	}
}

func TestFaultyVerifiersCannotAllChooseOneExecutor(t *testing.T) {
	const faultyCount = 181
	assigned := AssignSuppliers(makeCommittee(3, 3))
	for target := range allExecutors.All() {
		largestShare := countLargestShare(assigned, func(verifier int, suppliers Suppliers) int {
			if verifier < faultyCount {
				return suppliers.ChooseSupplier(slices.Index(suppliers, target), allExecutors)
			}
			return suppliers[0]
		})
		if largestShare > 125 {
			t.Errorf("target=%d: largestShare=%d, expected at most about twice the usual 61", target, largestShare)
		}
	}
}

func TestExecutorIsRejectedOnlyByMostOfItsOwnVerifiers(t *testing.T) {
	assigned := slices.Concat(slices.Repeat([]Suppliers{{0, 1}}, 100), slices.Repeat([]Suppliers{{1, 0}}, 446))
	for movedCount, expected := range map[int][]int{75: nil, 76: {0}, 400: {0}} {
		view := makeView(protocol.VerifierReport{}, movedCount, &protocol.VerifierReport{SupplierRank: 1})
		if actual := slices.Collect(ListRejected(assigned, view, nil).All()); !slices.Equal(actual, expected) {
			t.Errorf("movedCount=%d: rejected=%v, expected %v", movedCount, actual, expected)
		}
	}
}
