package follower

import (
	"fmt"
	"time"
)

// maxAgeGrowth is the most by which the age of arriving tips rises while the chain advances.
const maxAgeGrowth = time.Second

// arrivalAges tells a fast clock from a halt. In a halt, only the first tips that a follower learns are old on arrival.
type arrivalAges struct {
	// firstTick and firstAge are those of the first of the consecutive tips that were too old on arrival, if hasOldTip.
	firstTick int
	firstAge  time.Duration
	hasOldTip bool
	// clockErr is not nil once such tips have arrived for lagTicks.
	clockErr error
}

// IsCurrent reports whether a source has recently confirmed the tip, and the tip is recent too.
func (f *Follower) IsCurrent() bool {
	return f.tickCount < f.currentUntil && f.getTipAge() < f.config.Committee.Parameters.GetMaxTipAge()
}

// CheckCurrent returns nil if IsCurrent, or else the reason.
func (f *Follower) CheckCurrent() error {
	switch {
	case f.IsCurrent():
		return nil
	case f.tickCount >= f.currentUntil:
		return fmt.Errorf("no consensus node has confirmed a recent block: the latest known height is %d", f.tip.Height)
	case f.arrivals.clockErr != nil:
		return f.arrivals.clockErr
	}
	return fmt.Errorf("the block at height %d is %s old by this node's clock, expected less than %s: no later one is known",
		f.tip.Height, f.getTipAge().Round(time.Second), f.config.Committee.Parameters.GetMaxTipAge())
}

func (f *Follower) getTipAge() time.Duration {
	return f.env.Now().Sub(time.UnixMilli(int64(f.tip.TimeMs)))
}

func (f *Follower) recordContact() { f.currentUntil = f.tickCount + contactTicks }

// recordArrivalAge notes the age of a new tip, and logs the start of each period with a fast clock.
func (f *Follower) recordArrivalAge() {
	age, maxAge := f.getTipAge(), f.config.Committee.Parameters.GetMaxTipAge()
	switch a := &f.arrivals; {
	case age < maxAge:
		*a = arrivalAges{}
	case !a.hasOldTip || age > a.firstAge+maxAgeGrowth:
		// A halt may end with a block that was proposed before it.
		a.firstTick, a.firstAge, a.hasOldTip = f.tickCount, age, true
	case f.tickCount-a.firstTick >= lagTicks:
		err := fmt.Errorf("this node's clock is %s ahead of the blocks that it receives, expected less than %s",
			age.Round(time.Second), maxAge)
		if a.clockErr == nil {
			f.env.Logger().Warn("not serving: check the clock", "error", err)
		}
		a.clockErr = err
	}
}
