package admission

import "time"

const (
	// sheddingTime is the time constant with which the refused share follows the excess load. It exceeds the
	// age of the reported rates, so that the share does not oscillate.
	sheddingTime = 1500 * time.Millisecond
	// Shedding starts only at a load of minExcessLoad.
	minExcessLoad = 1.05
	// It also starts only in the first onsetTime of a queue. Later arrivals include the release of deferred requests.
	onsetTime = 750 * time.Millisecond
	// spareLoad stands for the unknown load of executors without a queue, and so sets how fast shedding ends.
	spareLoad = 0.7
)

// shedder refuses the share of the submissions that exceeds the reported service rate. A small
// excess would take seconds to build the backlog that the controller takes for an overload.
type shedder struct {
	refusedShare float64
	// queueDuration is the time since the pipeline was last idle, and priorSealRate the network's peak at that time.
	queueDuration time.Duration
	priorSealRate float64
}

// applySignal ends an interval in which the pipeline is not idle. A service rate below what the network has
// sealed before starts no shedding, because it is due to a fault.
func (s *shedder) applySignal(elapsed time.Duration, signal Signal) {
	load := signal.Load
	if load == 0 || signal.QueueTime < idleQueueTime {
		load = spareLoad
	}
	s.queueDuration += elapsed
	if s.refusedShare > 0 || s.queueDuration <= onsetTime && load >= minExcessLoad && signal.ServiceRate >= s.priorSealRate {
		change := (1 - 1/load) * elapsed.Seconds() / sheddingTime.Seconds()
		s.refusedShare = min(max(s.refusedShare+change, 0), 1)
	}
}
