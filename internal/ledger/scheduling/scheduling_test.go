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
		for trial := range 50 {
			assignment := sampling.NewAssignment([32]byte{byte(trial)}, verifierCount, nil, 30, sampling.UnionBound)
			failed := bitmap.New(random.Perm(verifierCount)[:random.IntN(verifierCount*2/3)]...)
			chosen := ChooseVerifiers(assignment, trial, func(verifier int) bool { return !failed.Has(verifier) })
			require.False(t, slices.ContainsFunc(chosen, failed.Has))
			require.True(t, assignment.IsApproved(trial, bitmap.New(chosen...)))
			require.False(t, assignment.IsApproved(trial, bitmap.New(chosen[:len(chosen)-1]...)))
		}
	}
}

func TestNoVerifiersAreChosenIfNoStageCanPass(t *testing.T) {
	assignment := sampling.NewAssignment([32]byte{}, 4, nil, 30, sampling.UnionBound)
	require.Nil(t, ChooseVerifiers(assignment, 0, func(verifier int) bool { return verifier == 0 }))
}

func TestSparesLetAChunkPassWithoutAnyTwoVerifiers(t *testing.T) {
	assignment := sampling.NewAssignment([32]byte{}, 546, nil, 30, sampling.UnionBound)
	require.True(t, assignment.IsApproved(0, bitmap.New(ListPushed(assignment, 0, CountPlanned(assignment))...)))
	require.True(t, assignment.IsApproved(0, bitmap.New(ListPushed(assignment, 0, assignment.GetBaseStage().SampleSize)[2:]...)))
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
	require.Equal(t, makeRoutes(5), ChooseSuppliers(routes, bitmap.New(0, 4, 5)))
	require.Equal(t, makeRoutes(3), ChooseSuppliers(routes, bitmap.New(0, 3)))
	require.Equal(t, makeRoutes(6), ChooseSuppliers(routes, nil))
}

func TestOnlyReadyExecutorDoesNotSupplyEveryVerifier(t *testing.T) {
	routes := slices.Repeat([][]protocol.ExecutorRoute{makeRoutes(6, 5, 4, 3, 2, 1, 0)}, 9)
	require.Equal(t, makeRoutes(0, 0, 0, 0, 0, 0, 0, 6, 6), ChooseSuppliers(routes, bitmap.New(0)))
}

func TestFaultyVerifiersCannotAllChooseOneExecutor(t *testing.T) {
	all := []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}
	routes := slices.Repeat([][]protocol.ExecutorRoute{makeRoutes(all...)}, 181)
	for verifier := len(routes); verifier < 546; verifier++ {
		routes = append(routes, makeRoutes(ShuffleExecutors(verifier, len(all))...))
	}
	counts := make([]int, len(all))
	for _, route := range ChooseSuppliers(routes, bitmap.New(all...)) {
		counts[route.Executor]++
	}
	require.Equal(t, 2*546/len(all)+1, slices.Max(counts))
}
