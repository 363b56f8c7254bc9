package load

import (
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/remint/remint/client"
)

const (
	// DefaultTimeout is the default of Config.Timeout.
	DefaultTimeout = 30 * time.Second
	maxRate        = 10_000_000
	maxCopyCount   = 1000
)

// Config describes one run. Exactly one of Trace and Workload is set.
type Config struct {
	Client *client.Client
	// Players, if not nil, sends the scheduled transactions instead of Client.
	Players *Players
	// Trace holds JSON Lines sorted by at_ms.
	Trace io.Reader
	// Workload is one of GetWorkloadNames.
	Workload string
	// Rate, WarmupRate and ReadRate are the events per second of a Workload, over all shards.
	Rate, WarmupRate, ReadRate float64
	// Duration is the length of a Workload after Warmup.
	Duration time.Duration
	// Warmup is the whole number of leading seconds that the Summary omits.
	Warmup time.Duration
	// CopyCount is how often a Workload submits each transaction. The default is 1.
	CopyCount int
	// MaxCopyCount, unless it is 0, gives each transaction after Warmup a uniform count from CopyCount to MaxCopyCount.
	MaxCopyCount int
	// Seed selects the drops and hot keys of a Workload. The default derives from StartTime, or from
	// the clock, so that shards agree and each run has new data.
	Seed  uint64
	Shard Shard
	// StartTime is time 0 of the schedule. The default is as soon as possible.
	StartTime time.Time
	// Timeout is the time after which an event counts as unanswered.
	Timeout time.Duration
	// History, Report and Progress are optional. They receive one JSON line for each event, the JSON
	// form of the Report, and a status line for a terminal.
	History, Report, Progress io.Writer
}

// Validate checks the fields that do not depend on the network.
func (c *Config) Validate() error {
	switch {
	case (c.Trace == nil) == (c.Workload == ""):
		return errors.New("expected exactly one of a trace and a workload")
	case c.Warmup < 0 || c.Warmup%time.Second != 0:
		return fmt.Errorf("warmup=%s, expected a whole number of seconds", c.Warmup)
	case c.Timeout < 0:
		return fmt.Errorf("timeout=%s, expected a positive duration", c.Timeout)
	case c.Trace != nil:
		return nil
	case workloads[c.Workload] == nil:
		return fmt.Errorf("workload=%q, expected one of %s", c.Workload, strings.Join(GetWorkloadNames(), ", "))
	case c.Duration <= 0:
		return fmt.Errorf("duration=%s, expected a positive duration", c.Duration)
	case c.CopyCount < 0 || c.CopyCount > maxCopyCount:
		return fmt.Errorf("copies=%d, expected 1 to %d", c.CopyCount, maxCopyCount)
	case c.MaxCopyCount != 0 && (c.MaxCopyCount < max(c.CopyCount, 1) || c.MaxCopyCount > maxCopyCount):
		return fmt.Errorf("max-copies=%d, expected %d to %d", c.MaxCopyCount, max(c.CopyCount, 1), maxCopyCount)
	case c.Rate == 0 && c.ReadRate == 0:
		return errors.New("rate=0 and read-rate=0, expected one to be positive")
	}
	return errors.Join(checkRate("rate", c.Rate), checkRate("warmup-rate", c.WarmupRate), checkRate("read-rate", c.ReadRate))
}

func checkRate(name string, rate float64) error {
	if rate >= 0 && rate <= maxRate {
		return nil
	}
	return fmt.Errorf("%s=%v, expected 0 to %d per second", name, rate, maxRate)
}

// Shard selects every Count-th event of a schedule, from Index. The zero value selects all. It
// implements pflag.Value.
type Shard struct{ Index, Count uint64 }

func (s *Shard) getCount() uint64 { return max(s.Count, 1) }

func (s *Shard) String() string { return fmt.Sprintf("%d/%d", s.Index, s.getCount()) }

// Type returns the form of the text that Set accepts.
func (s *Shard) Type() string { return "I/N" }

// Set parses the output of String.
func (s *Shard) Set(text string) error {
	indexText, countText, _ := strings.Cut(text, "/")
	index, indexErr := strconv.ParseUint(indexText, 10, 16)
	count, countErr := strconv.ParseUint(countText, 10, 16)
	if indexErr != nil || countErr != nil || index >= count {
		return fmt.Errorf("shard=%q, expected I/N with 0 <= I < N", text)
	}
	*s = Shard{Index: index, Count: count}
	return nil
}
