package main

import (
	"context"
	"fmt"
	"io"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/remint/remint/internal/load"
)

const firstTestPort = 25900

func TestFourValidatorsCommitDropWorkload(t *testing.T) {
	spec := networkSpec{AccountCount: 10_000, Work: 10, MaxBlockTransactions: 256}
	for index := range 4 {
		spec.Validators = append(spec.Validators, fmt.Sprintf("127.0.0.1:%d", firstTestPort+2*index))
	}
	outputDirectory := t.TempDir()
	if err := generateNetwork(outputDirectory, spec); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	nodes, ctx := errgroup.WithContext(ctx)
	for index := range spec.Validators {
		nodes.Go(func() error { return runNode(ctx, getDataDirectory(outputDirectory, index), "127.0.0.1", io.Discard) })
	}
	result, loadErr := runLoad(ctx, spec.Validators, load.Config{Workload: "drop", Rate: 500, Duration: 2 * time.Second, Timeout: time.Minute})
	cancel()
	if err := nodes.Wait(); err != nil || loadErr != nil {
		t.Fatalf("node error=%v, load error=%v", err, loadErr)
	}
	if result.TransactionCount != 1000 || result.SealedCount != 1000 || result.FailedCount != 0 || result.MatchedAppHashCount == 0 {
		t.Fatalf("result=%+v, expected 1000 successful transactions and matching app hashes", result)
	}
}
