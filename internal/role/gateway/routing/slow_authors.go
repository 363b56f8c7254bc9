package routing

import (
	"cmp"
	"slices"
	"time"
)

// replyMemory is the number of replies, or of probes while an author is slow, over which a replyDuration decays.
const replyMemory = 8

func (a *author) recordReplyDuration(duration time.Duration) {
	a.replyDuration = cmp.Or(a.replyDuration, duration)
	a.replyDuration += (duration - a.replyDuration) / replyMemory
}

// computeSlowDuration returns the replyDuration above which an active author is slow. A busy machine delays the
// certificate several times as much as the reply, so the margin is small. At least half of the authors are not slow.
func (p *authorPool) computeSlowDuration() time.Duration {
	durations := make([]time.Duration, 0, maxActiveAuthors)
	for _, a := range p.active {
		durations = append(durations, a.replyDuration)
	}
	if slices.Sort(durations); len(durations) == 0 {
		return 0
	}
	return durations[(len(durations)-1)/2]*5/4 + time.Millisecond
}

// decaySlowDurations lets a slow author get a request now and then, which shows whether it has recovered.
func (p *authorPool) decaySlowDurations() {
	slowDuration := p.computeSlowDuration()
	for _, a := range p.active {
		if a.replyDuration > slowDuration {
			a.replyDuration -= a.replyDuration / replyMemory
		}
	}
}
