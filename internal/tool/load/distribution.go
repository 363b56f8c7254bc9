package load

import (
	"encoding/json"
	"fmt"
	"math"
	"strconv"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

const (
	// A histogram holds microseconds up to maxWait, with an error of at most 0.1%.
	maxWait           = time.Hour
	significantDigits = 3
)

// Milliseconds is a duration that may be infinite, which is null in JSON.
type Milliseconds float64

var infinity = Milliseconds(math.Inf(1))

// MarshalJSON implements json.Marshaler.
func (m Milliseconds) MarshalJSON() ([]byte, error) {
	if m == infinity {
		return []byte("null"), nil
	}
	return json.Marshal(float64(m))
}

func (m Milliseconds) String() string {
	if m == infinity {
		return "infinite"
	}
	return strconv.FormatFloat(float64(m), 'f', 1, 64) + " ms"
}

// Samples is the stored form of a distribution of durations.
type Samples struct {
	// Histogram is the compressed HdrHistogram V2 encoding of the finite samples, in microseconds.
	Histogram     string `json:"histogram,omitempty"`
	InfiniteCount int64  `json:"infinite_count,omitempty"`
}

// distribution accumulates durations. Its zero value is empty.
type distribution struct {
	finite        *hdrhistogram.Histogram
	infiniteCount int64
}

func (d *distribution) getHistogram() *hdrhistogram.Histogram {
	if d.finite == nil {
		d.finite = hdrhistogram.New(1, maxWait.Microseconds(), significantDigits)
	}
	return d.finite
}

func (d *distribution) addSample(duration time.Duration, isFinite bool) {
	if !isFinite || d.getHistogram().RecordValue(duration.Microseconds()) != nil {
		d.infiniteCount++
	}
}

func (d *distribution) merge(other *distribution) {
	d.infiniteCount += other.infiniteCount
	if other.finite != nil {
		d.infiniteCount += d.getHistogram().Merge(other.finite)
	}
}

func (d *distribution) countSamples() int64 {
	if d.finite == nil {
		return d.infiniteCount
	}
	return d.finite.TotalCount() + d.infiniteCount
}

// computePercentile returns the nearest-rank percentile, or 0 without samples.
func (d *distribution) computePercentile(percent int64) Milliseconds {
	count := d.countSamples()
	rank, finiteCount := (count*percent+99)/100, count-d.infiniteCount
	switch {
	case count == 0:
		return 0
	case rank > finiteCount:
		return infinity
	}
	return Milliseconds(d.finite.ValueAtPercentile(100*float64(rank)/float64(finiteCount))) / 1000
}

func (d *distribution) encode() (Samples, error) {
	if d.finite == nil {
		return Samples{InfiniteCount: d.infiniteCount}, nil
	}
	encoded, err := d.finite.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
	return Samples{Histogram: string(encoded), InfiniteCount: d.infiniteCount}, err
}

func (d *distribution) addEncoded(samples Samples) (err error) {
	decoded := distribution{infiniteCount: samples.InfiniteCount}
	if samples.Histogram != "" {
		if decoded.finite, err = hdrhistogram.Decode([]byte(samples.Histogram)); err != nil {
			return fmt.Errorf("decode histogram: %w", err)
		}
	}
	d.merge(&decoded)
	return nil
}
