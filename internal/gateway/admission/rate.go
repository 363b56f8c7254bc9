package admission

import "time"

// peakDecay is applied once per ratePeriod, which halves a peak in about a minute.
const peakDecay = 0.97

// peakRate is the decaying maximum of a rate per second, measured over periods of ratePeriod.
type peakRate struct {
	peak        float64
	periodStart time.Time
	count       int
}

func (r *peakRate) addCount(now time.Time, count int) {
	r.count += count
	if elapsed := now.Sub(r.periodStart).Abs(); elapsed >= ratePeriod {
		r.peak = max(r.peak*peakDecay, float64(r.count)/elapsed.Seconds())
		r.periodStart, r.count = now, 0
	}
}
