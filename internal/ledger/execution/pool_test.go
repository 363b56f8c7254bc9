package execution

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/selector"
	"github.com/remint/remint/internal/testing/simulation"
)

// poolFixture is a pool whose workers have 8 cores each and run one job at a time.
type poolFixture struct {
	*pool
	world    *simulation.World
	executor *simulation.Node
	// slowdowns and taskCounts are indexed by worker. A slowdown of 0 drops every job.
	slowdowns, taskCounts       []int
	backlogCount, answeredCount int
	// lostJobCount is the number of further jobs that are lost on their way.
	lostJobCount int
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
	f.executor = f.world.AddNode(peer.ID{Role: peer.Executor}, nil)
	env := f.executor.Env()
	f.pool = newPool(env, config, newMetrics(env))
	f.takeSpeculativeTasks = func(time.Duration) []task {
		count := min(f.backlogCount, tasksPerJob)
		f.backlogCount -= count
		return makeTasks(count)
	}
	f.deliverResults = func(_ *Job, results []taskResult) { f.answeredCount += len(results) }
	f.world.RunFor(10 * time.Millisecond)
	config.Committee.Epoch = epoch
	return f
}

func (f *poolFixture) startWorker(env node.Env) {
	index, freeAt := env.Self().Index, env.Now()
	var openIDs []uint64
	sendResult := func(job *Job, recipient peer.ID) {
		status := runnerStatus{coreCount: 8, firstOpenID: slices.Min(append(slices.Clone(openIDs), math.MaxUint64))}
		env.Send(&JobResult{id: job.id, status: status, results: make([]taskResult, len(job.tasks))}, recipient)
	}
	node.Handle(env, func(sender peer.ID, job *Job) {
		slowdown := f.slowdowns[index]
		f.taskCounts[index] += len(job.tasks)
		switch {
		case slowdown == 0:
		case len(job.tasks) == 0:
			sendResult(job, sender)
		case f.lostJobCount > 0:
			f.lostJobCount--
		default:
			delay := max(freeAt.Sub(env.Now()), 0) + estimateTotalCost(job.tasks, 5000)*time.Duration(slowdown)/8
			freeAt, openIDs = env.Now().Add(delay), append(openIDs, job.id)
			env.After(delay, func() {
				openIDs = slices.DeleteFunc(openIDs, func(id uint64) bool { return id == job.id })
				sendResult(job, sender)
			})
		}
	}, peer.Executor)
}

func (f *poolFixture) countRetries() int { return int(testutil.ToFloat64(f.metrics.retriedJobs)) }

func (f *poolFixture) speculateJobs(jobCount int, interval time.Duration) {
	for range jobCount {
		f.backlogCount += tasksPerJob
		f.dispatchJobs()
		f.world.RunFor(interval)
	}
}

func TestSlowWorkerGetsOnlyWhatItFinishesInTime(t *testing.T) {
	f := newPoolFixture(0, 4, 1, 1)
	f.speculateJobs(50, 1840*time.Microsecond) // The pool measures the speeds.
	f.world.RunFor(100 * time.Millisecond)
	f.answeredCount, f.taskCounts = 0, make([]int, 3)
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

func TestOnlyFastWorkerTakesWholeBurst(t *testing.T) {
	// The burst takes 8 cores 56 ms, and 8 of its jobs fill the least window.
	const burstJobCount = 14
	for slowdown, expectedJobCount := range map[int]int{1: burstJobCount, 4: 8} {
		f := newPoolFixture(0, slowdown)
		for range 20 { // The pool measures the speed.
			f.speculateJobs(6, 0)
			f.world.RunFor(120 * time.Millisecond)
		}
		f.speculateJobs(burstJobCount, 0)
		require.Len(t, f.workers[0].jobs, expectedJobCount, "jobs of the worker with slowdown=%d", slowdown)
	}
}

func TestJobOfSlowedWorkerIsHedgedOnce(t *testing.T) {
	f := newPoolFixture(0, 1)
	f.speculateJobs(20, 5*time.Millisecond)
	f.slowdowns[0] = 64
	f.speculateJobs(1, 40*time.Millisecond)
	require.Equal(t, 21*tasksPerJob, f.answeredCount, "answeredCount before the worker's result")
	f.world.RunFor(time.Second)
	require.Equal(t, 21*tasksPerJob, f.answeredCount, "answeredCount after the worker's result")
	require.Equal(t, 1, f.countRetries())
}

func TestBacklogOccupiesAllCoresWithoutCopies(t *testing.T) {
	f := newPoolFixture(0, 1, 2, 4)
	f.backlogCount = 4000 * tasksPerJob
	f.dispatchJobs()
	f.world.RunFor(500 * time.Millisecond)
	retryCount := f.countRetries()
	for ; f.backlogCount > 20*tasksPerJob; f.world.RunFor(time.Millisecond) {
		require.GreaterOrEqual(t, f.runner.CountJobs(), 2, "local jobs at backlogCount=%d", f.backlogCount)
		for index, worker := range f.workers {
			require.GreaterOrEqual(t, len(worker.jobs), 2, "jobs of worker %d at backlogCount=%d",
				index, f.backlogCount)
		}
	}
	require.Equal(t, retryCount, f.countRetries(), "retries after the speeds were measured")
}

func TestExecutorPauseSuspendsNoWorker(t *testing.T) {
	f := newPoolFixture(0, 1, 1)
	f.speculateJobs(100, 2100*time.Microsecond)
	f.executor.Pause()
	f.world.RunFor(time.Second)
	f.executor.Resume()
	for range 100 {
		f.world.RunFor(time.Millisecond)
		require.True(t, f.workers[0].isActive() && f.workers[1].isActive(), "both workers are active")
	}
	require.Equal(t, 100*tasksPerJob, f.answeredCount)
}

func TestLostJobIsRepeatedWhileWorkerIsBusy(t *testing.T) {
	f := newPoolFixture(0, 1)
	f.hedgeBudget, f.lostJobCount = selector.NewHedgeBudget(0, 0), 1
	f.speculateJobs(8, 0)
	f.world.RunFor(10 * time.Millisecond)
	require.NotEmpty(t, f.workers[0].jobs)
	require.Equal(t, 1, f.countRetries())
	f.world.RunFor(time.Second)
	require.Equal(t, 8*tasksPerJob, f.answeredCount)
}

func TestDeadWorkerCostsItsJobsOnce(t *testing.T) {
	f := newPoolFixture(0, 1, 1, 1)
	f.hedgeBudget = selector.NewHedgeBudget(0, 0)
	f.speculateJobs(100, 2500*time.Microsecond)
	f.slowdowns[0] = 0
	for index := range 1000 {
		f.speculateJobs(1, 2500*time.Microsecond)
		require.GreaterOrEqual(t, f.answeredCount, (100+index-12)*tasksPerJob, "answeredCount after %d jobs", index)
	}
	require.LessOrEqual(t, f.countRetries(), 4)
}

func TestSilentWorkerDelaysOneRoundAndReturns(t *testing.T) {
	f := newPoolFixture(0, 1, 1)
	f.slowdowns[0] = 0
	f.submitRound(nil, makeTasks(100), 0)
	if f.world.RunFor(25 * time.Millisecond); f.answeredCount != 100 || f.taskCounts[0] == 0 {
		t.Fatalf("answeredCount=%d and taskCounts=%v, expected 100 and tasks for the silent worker", f.answeredCount, f.taskCounts)
	}
	require.True(t, f.world.RunUntil(func() bool { return !f.workers[0].isActive() }, timeoutMargin), "suspension")
	f.taskCounts[0] = 0
	if f.speculateJobs(100, 5*time.Millisecond); f.taskCounts[0] != 0 {
		t.Errorf("taskCounts=%v, expected none for the suspended worker", f.taskCounts)
	}
	f.slowdowns[0] = 1
	f.speculateJobs(300, 5*time.Millisecond)
	if f.taskCounts[0] == 0 || f.workers[0].load[priorityUrgent] != 0 {
		t.Errorf("taskCounts=%v and urgent=%s after the return, expected tasks and no lost job",
			f.taskCounts, f.workers[0].load[priorityUrgent])
	}
}

func TestExecutorUsesAllCoresOnlyWithoutActiveWorker(t *testing.T) {
	f := newPoolFixture(0, 1, 1)
	f.coreCount, f.backlogCount = 8, 1_000_000*tasksPerJob
	f.dispatchJobs()
	for _, step := range []struct {
		slowdowns     []int
		expectedCount int
	}{{[]int{0, 1}, 5}, {[]int{0, 0}, 8}, {[]int{1, 0}, 5}} {
		copy(f.slowdowns, step.slowdowns)
		require.True(t, f.world.RunUntil(func() bool {
			return f.workers[0].isActive() == (f.slowdowns[0] > 0) && f.workers[1].isActive() == (f.slowdowns[1] > 0)
		}, 2*maxProbeInterval), "states of the workers with slowdowns=%v", f.slowdowns)
		f.world.RunFor(10 * time.Millisecond)
		require.Equal(t, step.expectedCount, f.runner.busyCount, "busy cores with slowdowns=%v", f.slowdowns)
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
