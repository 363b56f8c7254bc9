package load

import (
	"errors"
	"fmt"

	"github.com/remint/remint/internal/fileio"
)

const reportVersion = 1

// Report is the mergeable measurement of one generator.
type Report struct {
	Version       int `json:"version"`
	WarmupSeconds int `json:"warmup_seconds"`
	// CPUCores is the generator's CPU time divided by its wall time, after the warm-up.
	CPUCores float64 `json:"cpu_cores"`
	// Due and Sealed span the scheduled times of the transactions after the warm-up, and the
	// completion times of those that were sealed.
	Due    Span `json:"due"`
	Sealed Span `json:"sealed"`
	// Seconds is indexed by the time since the start of the schedule.
	Seconds map[int]*Second `json:"seconds"`
}

// Span is an interval of the schedule's clock.
type Span struct {
	IsSet   bool    `json:"set"`
	FirstMs float64 `json:"first_ms"`
	LastMs  float64 `json:"last_ms"`
}

func (s *Span) merge(other Span) {
	if !s.IsSet {
		*s = other
	} else if other.IsSet {
		s.FirstMs, s.LastMs = min(s.FirstMs, other.FirstMs), max(s.LastMs, other.LastMs)
	}
}

func (s *Span) addTime(timeMs float64) { s.merge(Span{IsSet: true, FirstMs: timeMs, LastMs: timeMs}) }

// Counts classifies events by their result.
type Counts struct {
	TransactionCount int64 `json:"transaction_count"`
	// SealedCount counts ok and failed outcomes, and FailedCount the latter.
	SealedCount  int64 `json:"sealed_count"`
	FailedCount  int64 `json:"failed_count"`
	SkippedCount int64 `json:"skipped_count"`
	RefusedCount int64 `json:"refused_count"`
	TimeoutCount int64 `json:"timeout_count"`
	// FailedRequestCount is the part of TimeoutCount whose player had a connection error or an invalid answer.
	FailedRequestCount int64 `json:"failed_request_count,omitzero"`
	// ReadCount includes UnansweredReadCount.
	ReadCount           int64 `json:"read_count"`
	UnansweredReadCount int64 `json:"unanswered_read_count"`
	// RetriedReadCount counts the answered reads that needed several attempts, and FallbackReadCount
	// those that a gateway outside the preferred ones answered.
	RetriedReadCount  int64 `json:"retried_read_count"`
	FallbackReadCount int64 `json:"fallback_read_count"`
}

func (c *Counts) merge(other Counts) {
	c.TransactionCount += other.TransactionCount
	c.SealedCount += other.SealedCount
	c.FailedCount += other.FailedCount
	c.SkippedCount += other.SkippedCount
	c.RefusedCount += other.RefusedCount
	c.TimeoutCount += other.TimeoutCount
	c.FailedRequestCount += other.FailedRequestCount
	c.ReadCount += other.ReadCount
	c.UnansweredReadCount += other.UnansweredReadCount
	c.RetriedReadCount += other.RetriedReadCount
	c.FallbackReadCount += other.FallbackReadCount
}

// Second describes the events that were due in one second.
type Second struct {
	Counts
	Waits            Samples `json:"waits"`
	OutsideDropWaits Samples `json:"outside_drop_waits"`
	ReadWaits        Samples `json:"read_waits"`
	SendLags         Samples `json:"send_lags"`
	ContentsWaits    Samples `json:"contents_waits,omitzero"`
	// ReadRequests and ReadVerifications hold the two times of each answer's client.ReadTrace.
	ReadRequests      Samples `json:"read_requests"`
	ReadVerifications Samples `json:"read_verifications"`
	// ReceiptCount and MaxSealGapMs describe what arrived in this second, whenever it was due.
	ReceiptCount int64        `json:"receipt_count"`
	MaxSealGapMs Milliseconds `json:"max_seal_gap_ms"`
}

// distributions is the decoded form of the Samples of one or more seconds.
type distributions struct {
	waits, outsideDropWaits, readWaits, sendLags   distribution
	readRequests, readVerifications, contentsWaits distribution
}

// visitSamples pairs each distribution of d with its Samples in second.
func (d *distributions) visitSamples(second *Second, visit func(*distribution, *Samples) error) error {
	return errors.Join(visit(&d.waits, &second.Waits), visit(&d.outsideDropWaits, &second.OutsideDropWaits),
		visit(&d.readWaits, &second.ReadWaits), visit(&d.sendLags, &second.SendLags), visit(&d.contentsWaits, &second.ContentsWaits),
		visit(&d.readRequests, &second.ReadRequests), visit(&d.readVerifications, &second.ReadVerifications))
}

func (d *distributions) merge(other *distributions) {
	d.waits.merge(&other.waits)
	d.outsideDropWaits.merge(&other.outsideDropWaits)
	d.contentsWaits.merge(&other.contentsWaits)
	d.readWaits.merge(&other.readWaits)
	d.sendLags.merge(&other.sendLags)
	d.readRequests.merge(&other.readRequests)
	d.readVerifications.merge(&other.readVerifications)
}

// ReadReport reads the file that Config.Report received.
func ReadReport(path string) (*Report, error) {
	var report Report
	if err := fileio.ReadJSON(path, &report); err != nil {
		return nil, err
	}
	if report.Version != reportVersion {
		return nil, fmt.Errorf("%s has version=%d, expected a load report of version %d", path, report.Version, reportVersion)
	}
	return &report, nil
}
