package scheduling

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/sampling"
	"github.com/remint/remint/internal/wire/bitmap"
	"github.com/stretchr/testify/require"
)

func TestChosenVerifiersAreTheFewestThatPass(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, verifierCount := range []int{4, 13, 96, 546} {
		for trial := range 100 {
			assignment := sampling.NewAssignment([32]byte{byte(trial)}, sampling.Population{VerifierCount: verifierCount}, 30, sampling.Scheme(trial%2))
			failed := bitmap.New(random.Perm(verifierCount)[:random.IntN(verifierCount*2/3)]...)
			chosen := ChooseVerifiers(assignment, trial, func(verifier int) bool { return !failed.Has(verifier) })
			require.False(t, slices.ContainsFunc(chosen, failed.Has))
			require.True(t, assignment.IsApproved(trial, bitmap.New(chosen...)))
			require.False(t, assignment.IsApproved(trial, bitmap.New(chosen[:len(chosen)-1]...)))
		}
	}
}

func TestNoVerifiersAreChosenIfNoStageCanPass(t *testing.T) {
	assignment := sampling.NewAssignment([32]byte{}, sampling.Population{VerifierCount: 4}, 30, sampling.UnionBound)
	require.Nil(t, ChooseVerifiers(assignment, 0, func(verifier int) bool { return verifier == 0 }))
}

func TestSparesLetAChunkPassWithoutAnyTwoVerifiers(t *testing.T) {
	for _, scheme := range []sampling.Scheme{sampling.UnionBound, sampling.JointBound} {
		assignment := sampling.NewAssignment([32]byte{}, sampling.Population{VerifierCount: 546}, 30, scheme)
		require.True(t, assignment.IsApproved(0, bitmap.New(ListPushed(assignment, 0, CountPlanned(assignment))...)))
		require.True(t, assignment.IsApproved(0, bitmap.New(ListPushed(assignment, 0, assignment.GetBaseStage().SampleSize)[2:]...)))
	}
}

func TestShuffledOrdersSpreadVerifiersOverTheExecutors(t *testing.T) {
	counts := make([]int, 10)
	for verifier := range 546 {
		counts[ShuffleExecutors(verifier, len(counts))[0]]++
	}
	require.Less(t, slices.Max(counts), 546*3/2/len(counts))
}

func makeRoutes(executors ...int) (routes []protocol.ExecutorRoute) {
	for _, executor := range executors {
		routes = append(routes, protocol.ExecutorRoute{Executor: executor})
	}
	return routes
}

func TestSupplierIsTheFirstReadyExecutor(t *testing.T) {
	routes := [][]protocol.ExecutorRoute{makeRoutes(6, 5, 4, 3, 2, 1, 0)}
	require.Equal(t, makeRoutes(5), ChooseSuppliers(routes, Offers{Ready: bitmap.New(0, 4, 5)}, nil))
	require.Equal(t, makeRoutes(3), ChooseSuppliers(routes, Offers{Ready: bitmap.New(0, 3)}, nil))
	require.Equal(t, makeRoutes(6), ChooseSuppliers(routes, Offers{Ready: nil}, nil))
}

func TestOnlyReadyExecutorDoesNotSupplyEveryVerifier(t *testing.T) {
	routes := slices.Repeat([][]protocol.ExecutorRoute{makeRoutes(6, 5, 4, 3, 2, 1, 0)}, 9)
	require.Equal(t, makeRoutes(0, 0, 0, 0, 0, 0, 0, 6, 6), ChooseSuppliers(routes, Offers{Ready: bitmap.New(0)}, nil))
}

func TestFaultyVerifiersCannotAllChooseOneExecutor(t *testing.T) {
	all := []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}
	routes := slices.Repeat([][]protocol.ExecutorRoute{makeRoutes(all...)}, 181)
	for verifier := len(routes); verifier < 546; verifier++ {
		routes = append(routes, makeRoutes(ShuffleExecutors(verifier, len(all))...))
	}
	counts := make([]int, len(all))
	for _, route := range ChooseSuppliers(routes, Offers{Ready: bitmap.New(all...)}, nil) {
		counts[route.Executor]++
	}
	require.Equal(t, 2*546/len(all)+1, slices.Max(counts))
}

// makeSiteRoutes returns the routes of 546 verifiers to 10 executors. Each node's site is its index modulo 3.
func makeSiteRoutes() [][]protocol.ExecutorRoute {
	routes := make([][]protocol.ExecutorRoute, 546)
	for verifier := range routes {
		order := makeRoutes(ShuffleExecutors(verifier, 10)...)
		for index, route := range order {
			if route.Executor%3 != verifier%3 {
				order[index].RoundTripMs = 80
			}
		}
		slices.SortStableFunc(order, func(x, y protocol.ExecutorRoute) int { return getDistance(x) - getDistance(y) })
		routes[verifier] = order
	}
	return routes
}

var allExecutors = bitmap.New(0, 1, 2, 3, 4, 5, 6, 7, 8, 9)

func makeTurns() []int {
	return ListTurns(sampling.NewAssignment([32]byte{}, sampling.Population{VerifierCount: 546}, 30, sampling.UnionBound), 546, 0)
}

func countShares(suppliers []protocol.ExecutorRoute) (shares [10]int) {
	for _, route := range suppliers {
		shares[route.Executor]++
	}
	return shares
}

func TestChunkOfALargeResultHasOneSupplierInEachSite(t *testing.T) {
	const chunkCount = 12
	assignment := sampling.NewAssignment([32]byte{}, sampling.Population{VerifierCount: 546}, 30, sampling.UnionBound)
	turns := ListTurns(assignment, 546, 7)
	for _, late := range [][]int{nil, {0}} {
		suppliers := ChooseSuppliers(makeSiteRoutes(), Offers{Ready: allExecutors.Without(bitmap.New(late...))}, turns)
		var chunkCounts [10]int
		for chunkIndex := range chunkCount {
			var senders bitmap.Bitmap
			for _, verifier := range ListPushed(assignment, chunkIndex, CountPlanned(assignment)) {
				require.Equal(t, verifier%3, suppliers[verifier].Executor%3)
				senders.Set(suppliers[verifier].Executor)
			}
			require.LessOrEqual(t, senders.Count(), 3)
			for executor := range senders.All() {
				chunkCounts[executor]++
			}
		}
		require.LessOrEqual(t, slices.Max(chunkCounts[:]), chunkCount/3)
	}
}

func TestSlowOrSuspectedExecutorSuppliesOnlyWhatNoOtherCan(t *testing.T) {
	routes, turns := makeSiteRoutes(), makeTurns()
	for _, turns := range [][]int{nil, turns} {
		require.Zero(t, countShares(ChooseSuppliers(routes, Offers{Ready: allExecutors, Slow: bitmap.New(1)}, turns))[1])
		require.Equal(t, ChooseSuppliers(routes, Offers{Ready: allExecutors}, turns),
			ChooseSuppliers(routes, Offers{Ready: allExecutors, Slow: allExecutors}, turns))
	}
	for _, order := range routes {
		order[slices.IndexFunc(order, func(route protocol.ExecutorRoute) bool { return route.Executor == 1 })].Health = protocol.SupplierSuspected
	}
	require.Zero(t, countShares(ChooseSuppliers(routes, Offers{Ready: allExecutors}, turns))[1])
	require.Positive(t, countShares(ChooseSuppliers(routes, Offers{Ready: allExecutors.Without(bitmap.New(4, 7))}, turns))[1])
}

func TestVerifiersAvoidAnExecutorThatManyOthersSuspect(t *testing.T) {
	routes, turns := makeSiteRoutes(), makeTurns()
	suspect := func(executor, verifierCount int) (share int) {
		for verifier := executor % 3; verifier < 3*verifierCount; verifier += 3 {
			order := routes[verifier]
			order[slices.IndexFunc(order, func(route protocol.ExecutorRoute) bool { return route.Executor == executor })].Health = protocol.SupplierSuspected
		}
		return countShares(ChooseSuppliers(routes, Offers{Ready: allExecutors}, turns))[executor]
	}
	require.Positive(t, suspect(1, 61))
	require.Zero(t, suspect(1, 101))
	require.Zero(t, suspect(2, 101))
	require.Zero(t, suspect(0, 101))
	require.Positive(t, suspect(3, 101), "more than f executors are distrusted")
}

// Each executor lacks some offers of the other sites, because they are in flight.
func TestOffersInFlightLeaveNoVerifierWithoutAPush(t *testing.T) {
	random, routes := rand.New(rand.NewPCG(2, 2)), makeSiteRoutes()
	turns := makeTurns()
	for trial := range 100 {
		executors := random.Perm(10)
		early, ready := bitmap.New(executors[:4]...), bitmap.New(executors[:6+random.IntN(5)]...)
		var supplied bitmap.Bitmap
		for executor := range ready.All() {
			offers := Offers{Ready: slices.Clone(early)}
			for other := range ready.All() {
				if other%3 == executor%3 {
					offers.Ready.Set(other)
				}
			}
			for verifier, route := range ChooseSuppliers(routes, offers, [][]int{nil, turns}[trial%2]) {
				if route.Executor == executor {
					supplied.Set(verifier)
				}
			}
		}
		require.Equal(t, len(routes), supplied.Count(), "early=%v, ready=%v", slices.Collect(early.All()), slices.Collect(ready.All()))
	}
}
