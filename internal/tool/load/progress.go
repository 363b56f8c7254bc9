package load

import (
	"context"
	"fmt"
	"io"
	"sync/atomic"
	"time"
)

const (
	progressPeriod = 500 * time.Millisecond
	// eraseLine is the terminal sequence that empties the current line.
	eraseLine = "\r\x1b[K"
)

// progress counts events as they happen, warm-up included.
type progress struct {
	sentCount, answeredCount, unansweredCount atomic.Int64
	// totalWait sums the nanoseconds of the answered events.
	totalWait atomic.Int64
}

func (p *progress) addResult(r *request) {
	if r.isAnswered() {
		p.totalWait.Add(int64(r.completedTime - r.dueTime))
		p.answeredCount.Add(1)
	} else {
		p.unansweredCount.Add(1)
	}
}

// display rewrites one line of terminal until ctx ends.
func (p *progress) display(ctx context.Context, terminal io.Writer, startTime time.Time) {
	defer fmt.Fprint(terminal, eraseLine)
	var previousCount, previousWait int64
	for SleepUntil(ctx, time.Now().Add(progressPeriod)) == nil {
		answeredCount, unansweredCount, totalWait := p.answeredCount.Load(), p.unansweredCount.Load(), p.totalWait.Load()
		newCount := answeredCount - previousCount
		meanWait := time.Duration((totalWait - previousWait) / max(newCount, 1))
		fmt.Fprintf(terminal, "%s%.0f s: %d verified (%.0f/s, mean %d ms), %d pending, %d unanswered", eraseLine,
			time.Since(startTime).Seconds(), answeredCount, float64(newCount)/progressPeriod.Seconds(), meanWait.Milliseconds(),
			p.sentCount.Load()-answeredCount-unansweredCount, unansweredCount)
		previousCount, previousWait = answeredCount, totalWait
	}
}
