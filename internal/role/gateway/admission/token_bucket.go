package admission

import (
	"math"
	"time"
)

const (
	// releaseTime is the time constant with which free slots become tokens. It exceeds the wait, so that a
	// gap between seals does not become a gap in admission, and one wait later the next gap between seals.
	releaseTime = 1500 * time.Millisecond
	// At most 1/burstDivisor of the free slots can be used at once.
	burstDivisor = 4
)

// tokenBucket releases free slots gradually. Its rate follows the free slots and
// not the offered load, so admission grows for as long as the wait is below the target.
type tokenBucket struct {
	count     float64
	updatedAt time.Time
}

// refill returns the number of the freeCount slots that may be used now.
func (c *tokenBucket) refill(now time.Time, freeCount int) int {
	free := float64(max(freeCount, 0))
	c.count = min(c.count+free*now.Sub(c.updatedAt).Abs().Seconds()/releaseTime.Seconds(), math.Ceil(free/burstDivisor))
	c.updatedAt = now
	return int(c.count)
}

func (c *tokenBucket) spend(count int) { c.count = max(c.count-float64(count), 0) }
