package admission

import "time"

// releaseTime is the time constant with which free slots become credit.
const releaseTime = 500 * time.Millisecond

// maxReleaseTime bounds the free slots that count, as a time at the capacity. Admission thus exceeds the capacity by
// a fifth at most, and a burst of seals does not become the next burst of work.
const maxReleaseTime = releaseTime * 6 / 5

// credit is a token bucket that releases free slots gradually. Its rate follows the free slots and
// not the offered load, so admission grows for as long as the wait is below the target.
type credit struct {
	count     float64
	updatedAt time.Time
}

// refill returns the number of the freeCount slots that may be used now.
func (c *credit) refill(now time.Time, freeCount int) int {
	free := float64(max(freeCount, 0))
	c.count = min(c.count+free*now.Sub(c.updatedAt).Abs().Seconds()/releaseTime.Seconds(), free)
	c.updatedAt = now
	return int(c.count)
}

func (c *credit) spend(count int) { c.count = max(c.count-float64(count), 0) }
