package parallel

import (
	"context"
	"runtime"

	"golang.org/x/sync/errgroup"
)

// MapOrdered applies transform, on all cores, to each value that produce emits, and passes the
// results to consume in the order of emission. About 2*GOMAXPROCS values are in progress at once.
//
// It returns the first error in that order, so every value emitted before an error of produce is
// still consumed. After an error, the context of produce ends and emit returns false.
func MapOrdered[In, Out any](
	ctx context.Context,
	produce func(ctx context.Context, emit func(In) bool) error,
	transform func(In) (Out, error),
	consume func(Out) error,
) error {
	type result struct {
		value Out
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	var group errgroup.Group
	results := make(chan chan result, 2*runtime.GOMAXPROCS(0))
	group.Go(func() error {
		defer close(results)
		return produce(ctx, func(input In) bool {
			future := make(chan result, 1)
			select {
			case results <- future:
			case <-ctx.Done():
				return false
			}
			group.Go(func() error {
				value, err := transform(input)
				future <- result{value, err}
				return nil
			})
			return true
		})
	})
	var err error
	for future := range results {
		next := <-future
		if err = next.err; err == nil {
			err = consume(next.value)
		}
		if err != nil {
			break
		}
	}
	interruption := ctx.Err()
	cancel()
	if produceErr := group.Wait(); err == nil {
		err = produceErr
	}
	if err == nil {
		err = interruption
	}
	return err
}
