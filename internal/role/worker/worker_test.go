package worker

import (
	"testing"
	"time"

	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/simulation"
	"github.com/remint/remint/internal/wire"
)

var workerID = peer.ID{Role: peer.Worker}

// countResults sends jobCount simultaneous jobs from a node of role and returns the number of answers.
func countResults(t *testing.T, role peer.Role, jobCount int) (resultCount int) {
	// The id, priority, epoch, rules, work, four fields of money and time are 0. The one task is a signature check of a malformed transaction.
	var job execution.Job
	if err := wire.Decode([]byte{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 1, 0xff, 1, 0, 0, 0}, &job); err != nil {
		t.Fatal(err)
	}
	world := simulation.NewWorld(1, simulation.Options{Network: simulation.Network{Delay: time.Millisecond}})
	world.AddNode(workerID, func(env node.Env) error {
		_, err := Start(env, Config{Application: market.Application{}, Committee: &protocol.Committee{}, CoreCount: 2})
		return err
	})
	sender := world.AddNode(peer.ID{Role: role}, nil).Env()
	node.Handle(sender, func(peer.ID, *execution.JobResult) { resultCount++ }, peer.Worker)
	for range jobCount {
		sender.Send(&job, workerID)
	}
	world.RunFor(time.Minute)
	return resultCount
}

func TestWorkerDropsJobsBeyondItsLimit(t *testing.T) {
	if count := countResults(t, peer.Executor, execution.MaxWorkerJobs+10); count != execution.MaxWorkerJobs {
		t.Errorf("resultCount=%d, expected %d", count, execution.MaxWorkerJobs)
	}
}

func TestWorkerServesOnlyExecutors(t *testing.T) {
	if count := countResults(t, peer.Gateway, 1); count != 0 {
		t.Errorf("resultCount=%d for a gateway, expected 0", count)
	}
}

func TestStartRejectsNegativeCoreCount(t *testing.T) {
	if _, err := Start(nil, Config{CoreCount: -1}); err == nil {
		t.Error("CoreCount=-1: no error")
	}
}
