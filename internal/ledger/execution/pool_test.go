package execution

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/simulation"
)

// poolFixture is a pool whose workers have 8 cores each and answer at the speed that they report.
type poolFixture struct {
	*pool
	world *simulation.World
	// slowdowns and taskCounts are indexed by worker. A slowdown of 0 drops every job.
	slowdowns, taskCounts       []int
	backlogCount, answeredCount int
	isBlockWaiting              bool
}

// tasksPerJob makes a job of 32 ms. The transactions are malformed, so no test runs the contract.
const tasksPerJob = 64

func makeTasks(count int) []task {
	tasks := make([]task, count)
	for index := range tasks {
		tasks[index] = task{raw: []byte{0xff}, needsRun: true}
	}
	return tasks
}

func newPoolFixture(epoch uint64, slowdowns ...int) *poolFixture {
	options := simulation.Options{Network: simulation.Network{Delay: time.Millisecond}, MaxWorkDelay: time.Millisecond}
	f := &poolFixture{world: simulation.NewWorld(1, options), slowdowns: slowdowns, taskCounts: make([]int, len(slowdowns))}
	config := Config{Committee: &protocol.Committee{}, Workers: peer.ListIDs(peer.Worker, len(slowdowns)), CoreCount: 5}
	config.Committee.Parameters.Work = 5000
	for _, id := range config.Workers {
		f.startWorker(f.world.AddNode(id, nil).Env())
	}
	env := f.world.AddNode(peer.ID{Role: peer.Executor}, nil).Env()
	f.pool = newPool(env, config, newMetrics(env))
	f.takeSpeculativeTasks = func() []task {
		count := min(f.backlogCount, tasksPerJob)
		f.backlogCount -= count
		return makeTasks(count)
	}
	f.estimateBacklogCost = func() time.Duration { return estimateTotalCost(makeTasks(f.backlogCount), 5000) }
	f.deliverResults = func(_ *Job, results []taskResult) { f.answeredCount += len(results) }
	f.isAwaited = func(*Job) bool { return f.isBlockWaiting }
	f.world.RunFor(10 * time.Millisecond)
	config.Committee.Epoch = epoch
	return f
}

func (f *poolFixture) startWorker(env node.Env) {
	index, freeAt := env.Self().Index, env.Now()
	node.Handle(env, func(sender peer.ID, job *Job) {
		slowdown := f.slowdowns[index]
		if f.taskCounts[index] += len(job.tasks); slowdown == 0 {
			return
		}
		delay := max(freeAt.Sub(env.Now()), 0) + estimateTotalCost(job.tasks, 5000)*time.Duration(slowdown)/8
		freeAt = env.Now().Add(delay)
		env.After(delay, func() {
			status := runnerStatus{coreCount: 8, slowdownPercent: uint16(100 * slowdown), isIdle: !freeAt.After(env.Now())}
			env.Send(&JobResult{id: job.id, status: status, results: make([]taskResult, len(job.tasks))}, sender)
		})
	}, peer.Executor)
}

func (f *poolFixture) speculateJobs(jobCount int, interval time.Duration) {
	for range jobCount {
		f.backlogCount += tasksPerJob
		f.dispatchJobs()
		f.world.RunFor(interval)
	}
}

func TestSlowWorkerGetsOnlyWhatItFinishesInTime(t *testing.T) {
	f := newPoolFixture(0, 4, 1, 1)
	for index := range 500 {
		// The load is 17.5 cores, of which the fast workers have 16.
		if f.speculateJobs(1, 1840*time.Microsecond); f.answeredCount < (index-16)*tasksPerJob {
			t.Fatalf("answeredCount=%d after %d jobs, expected at most 16 unanswered jobs", f.answeredCount, index)
		}
	}
	if counts := f.taskCounts; counts[0] == 0 || counts[0] > counts[1]/4 || counts[0]+counts[1]+counts[2] > 500*tasksPerJob {
		t.Errorf("taskCounts=%v, expected up to a quarter of a share for the first worker, and no copy", counts)
	}
}

func TestIdleLocalCoresCopyOnlyAwaitedJob(t *testing.T) {
	for _, isBlockWaiting := range []bool{false, true} {
		f := newPoolFixture(0, 16)
		f.speculateJobs(1, time.Millisecond)
		f.isBlockWaiting = isBlockWaiting
		f.copyAwaitedJob()
		if f.world.RunFor(20 * time.Millisecond); (f.answeredCount > 0) != isBlockWaiting {
			t.Errorf("isBlockWaiting=%t: answeredCount=%d before the worker's result", isBlockWaiting, f.answeredCount)
		}
		if f.world.RunFor(time.Second); f.answeredCount != tasksPerJob {
			t.Errorf("isBlockWaiting=%t: answeredCount=%d, expected %d", isBlockWaiting, f.answeredCount, tasksPerJob)
		}
	}
}

func TestBacklogOccupiesLocalCoresWithoutCopies(t *testing.T) {
	f := newPoolFixture(0, 1)
	f.backlogCount, f.isBlockWaiting = 200*tasksPerJob, true
	for f.dispatchJobs(); f.backlogCount > 20*tasksPerJob; f.world.RunFor(time.Millisecond) {
		require.GreaterOrEqual(t, f.runner.CountJobs(), 2, "local jobs at backlogCount=%d", f.backlogCount)
		require.False(t, slices.ContainsFunc(f.workers[0].jobs, func(job *remoteJob) bool { return job.isLocal }), "a remote job also runs locally")
	}
}

func TestSilentWorkerDelaysOneRoundAndReturns(t *testing.T) {
	f := newPoolFixture(0, 1, 1)
	f.slowdowns[0] = 0
	f.submitRound(nil, makeTasks(100), 0)
	if f.world.RunFor(25 * time.Millisecond); f.answeredCount != 100 || f.taskCounts[0] == 0 {
		t.Fatalf("answeredCount=%d and taskCounts=%v, expected 100 and tasks for the silent worker", f.answeredCount, f.taskCounts)
	}
	f.taskCounts[0] = 0
	if f.speculateJobs(100, 5*time.Millisecond); f.taskCounts[0] != 0 {
		t.Errorf("taskCounts=%v, expected none for the suspended worker", f.taskCounts)
	}
	f.slowdowns[0] = 1
	if f.speculateJobs(300, 5*time.Millisecond); f.taskCounts[0] == 0 || f.workers[0].urgent != 0 {
		t.Errorf("taskCounts=%v and urgent=%s after the return, expected tasks and no lost job", f.taskCounts, f.workers[0].urgent)
	}
}

func TestEvidenceNeedsWorkerOfItsEpoch(t *testing.T) {
	approved := &protocol.ApprovedResult{Approvals: make([]protocol.QuorumSignature, 1)}
	for epoch, expected := range []bool{true, false} {
		f := newPoolFixture(uint64(epoch), 1)
		if isDelegated := (&Engine{pool: f.pool}).DelegateEvidence(approved, func(bool) {}); isDelegated != expected {
			t.Errorf("epoch=%d: isDelegated=%t, expected %t", epoch, isDelegated, expected)
		}
	}
	// A worker that restarted after its report must refuse the job, and not call the evidence invalid.
	var result *JobResult
	NewRunner(nil, nil, &protocol.Committee{}, 1).Submit(&Job{epoch: 1, tasks: []task{{evidence: approved}}}, func(actual *JobResult) { result = actual })
	if result == nil || len(result.results) != 0 {
		t.Errorf("result=%+v, expected a refusal", result)
	}
}

func TestSpeedMeterFollowsSlowdownButNotPause(t *testing.T) {
	var meter speedMeter
	if meter.addSample(2*time.Millisecond, time.Minute); meter.getSlowdown() > 1.5 {
		t.Errorf("slowdown=%v after a pause, expected at most 1.5", meter.getSlowdown())
	}
	for range 128 {
		meter.addSample(2*time.Millisecond, 8*time.Millisecond)
	}
	if slowdown := meter.getSlowdown(); slowdown < 3.9 || slowdown > 4 {
		t.Errorf("slowdown=%v, expected about 4", slowdown)
	}
}
