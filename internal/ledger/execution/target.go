package execution

import "time"

const (
	// maxSlowdown bounds one sample of a speedMeter, so that a pause has no lasting effect.
	maxSlowdown = 16
	// speedWindow is the estimated core time over which a speedMeter averages.
	speedWindow = 64 * time.Millisecond
)

// speedMeter measures the ratio of elapsed to estimated core time. The ratio includes the processor,
// throttling and competing processes.
type speedMeter struct{ excess float64 }

func (m *speedMeter) addSample(estimated, elapsed time.Duration) {
	sample := min(max(float64(elapsed)/float64(estimated), 1), maxSlowdown)
	m.excess += (sample - m.getSlowdown()) * min(float64(estimated)/float64(speedWindow), 1)
}

// getSlowdown returns a value from 1 to maxSlowdown.
func (m *speedMeter) getSlowdown() float64 { return 1 + m.excess }

// target is the pool's view of a Runner, which is local or on a worker.
type target struct {
	coreCount int
	slowdown  float64
	// urgent and speculative are the estimated core times of the jobs that the target has not answered.
	urgent, speculative time.Duration
}

func (t *target) addJob(job *pooledJob, sign time.Duration) {
	if job.priority == prioritySpeculative {
		t.speculative += sign * max(job.cost, minJobCost)
	} else {
		t.urgent += sign * max(job.cost, minJobCost)
	}
}

// getSpeed returns the estimated core time that the target finishes per unit of time.
func (t *target) getSpeed() float64 { return float64(t.coreCount) / t.slowdown }

// estimateDuration returns the time until the target would finish a further job of cost. Urgent jobs
// overtake speculative ones.
func (t *target) estimateDuration(cost time.Duration, isSpeculative bool) time.Duration {
	if cost += t.urgent; isSpeculative {
		cost += t.speculative
	}
	return time.Duration(float64(cost) / t.getSpeed())
}
