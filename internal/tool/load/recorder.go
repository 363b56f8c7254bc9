package load

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/runtime/resources"
)

// recorder builds the history and the Report. Requests arrive in schedule order, so only one second
// has decoded histograms. It is safe for concurrent use.
type recorder struct {
	config    *Config
	startTime time.Time
	// buffer belongs to the caller of addRequests.
	buffer []byte

	mutex        sync.Mutex
	report       Report
	currentIndex int
	current      distributions
	encodeErr    error
	// cpuStartTime is the first observed time after the warm-up, and cpuStart the CPU time until then.
	cpuStartTime time.Time
	cpuStart     time.Duration
}

func newRecorder(config *Config, startTime time.Time) *recorder {
	report := Report{Version: reportVersion, WarmupSeconds: int(config.Warmup / time.Second), Seconds: map[int]*Second{}}
	return &recorder{config: config, startTime: startTime, report: report}
}

// getSecond requires mutex.
func (r *recorder) getSecond(index int) *Second {
	if r.report.Seconds[index] == nil {
		r.report.Seconds[index] = &Second{}
	}
	return r.report.Seconds[index]
}

func (r *recorder) addSealGap(elapsed, gap time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	second := r.getSecond(int(elapsed / time.Second))
	second.MaxSealGapMs = max(second.MaxSealGapMs, Milliseconds(toMilliseconds(gap)))
	if r.cpuStartTime.IsZero() && elapsed >= r.config.Warmup {
		r.cpuStartTime, r.cpuStart = r.startTime.Add(elapsed), resources.GetCPUTime()
	}
}

// addRequests records completed requests. It returns an error if it cannot write the history.
func (r *recorder) addRequests(requests []request) error {
	r.mutex.Lock()
	for index := range requests {
		first := &requests[index]
		r.addRequest(first, first.dueTime)
		for _, followUp := range first.followUps {
			r.addRequest(followUp, first.dueTime)
		}
	}
	r.mutex.Unlock()
	if r.config.History == nil {
		return nil
	}
	r.buffer = r.buffer[:0]
	for index := range requests {
		r.buffer = requests[index].appendRecord(r.buffer)
		for _, followUp := range requests[index].followUps {
			r.buffer = followUp.appendRecord(r.buffer)
		}
	}
	if _, err := r.config.History.Write(r.buffer); err != nil {
		return fmt.Errorf("write history: %w", err)
	}
	return nil
}

// addRequest counts completed in the second of scheduledTime, which for a follow-up is the due time of its first request.
func (r *recorder) addRequest(completed *request, scheduledTime time.Duration) {
	if index := int(scheduledTime / time.Second); index != r.currentIndex {
		r.encodeCurrent()
		r.currentIndex = index
	}
	counts, wait, isAnswered := &r.getSecond(r.currentIndex).Counts, completed.completedTime-completed.dueTime, completed.isAnswered()
	r.current.sendLags.addSample(completed.sentTime-completed.dueTime, true)
	if completed.isRead() {
		r.addRead(completed, counts, wait)
		return
	}
	r.current.waits.addSample(wait, isAnswered)
	if completed.isOutsideDrop {
		r.current.outsideDropWaits.addSample(wait, isAnswered)
	}
	if completed.opensPack && completed.status == client.StatusOK {
		r.current.contentsWaits.addSample(completed.contentsWait, completed.contentsWait > 0)
	}
	counts.TransactionCount++
	switch completed.status {
	case client.StatusFailed:
		counts.FailedCount++
	case client.StatusSkipped:
		counts.SkippedCount++
	case statusRefused:
		counts.RefusedCount++
	case statusTimeout:
		if counts.TimeoutCount++; completed.code == codeRequestFailed {
			counts.FailedRequestCount++
		}
	}
	if completed.isSealed() {
		counts.SealedCount++
		r.getSecond(int(completed.completedTime/time.Second)).ReceiptCount++
	}
	if scheduledTime >= r.config.Warmup {
		if r.report.Due.addTime(toMilliseconds(scheduledTime)); completed.isSealed() {
			r.report.Sealed.addTime(toMilliseconds(completed.completedTime))
		}
	}
}

func (r *recorder) addRead(completed *request, counts *Counts, wait time.Duration) {
	r.current.readWaits.addSample(wait, completed.isAnswered())
	if counts.ReadCount++; !completed.isAnswered() {
		counts.UnansweredReadCount++
		return
	}
	trace := &completed.trace
	r.current.readRequests.addSample(trace.RequestTime, true)
	r.current.readVerifications.addSample(trace.VerificationTime, true)
	if trace.FailureCount > 0 {
		counts.RetriedReadCount++
	}
	if trace.IsFallback {
		counts.FallbackReadCount++
	}
}

func (r *recorder) encodeCurrent() {
	err := r.current.visitSamples(r.getSecond(r.currentIndex), func(d *distribution, samples *Samples) (err error) {
		*samples, err = d.encode()
		return err
	})
	r.current, r.encodeErr = distributions{}, errors.Join(r.encodeErr, err)
}

func (r *recorder) finish() (*Report, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.encodeCurrent()
	if !r.cpuStartTime.IsZero() {
		r.report.CPUCores = (resources.GetCPUTime() - r.cpuStart).Seconds() / time.Since(r.cpuStartTime).Seconds()
	}
	return &r.report, r.encodeErr
}
