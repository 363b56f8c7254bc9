package upstream

import (
	"time"

	"github.com/remint/remint/internal/protocol"
)

// SampleInterval is the time between the samples of a ProgressWindow.
const SampleInterval = 500 * time.Millisecond

// Progress is what a gateway has verified.
type Progress struct {
	// IsReady is true if it has caught up with a network that is not halted.
	IsReady bool
	// Latest is the result of the highest seal. NetworkHeight may be above it, because a finalized block also proves seals.
	Latest        protocol.ResultHeader
	NetworkHeight uint64
	// LedgerHeight is the local sealed height, and LedgerTimeMs the time of its block.
	LedgerHeight, LedgerTimeMs uint64
	// PageCount counts the pages of a snapshot in progress.
	PageCount int
	// HasNextBlock is true if it has the seal and the data of the height above LedgerHeight, perhaps with unchecked evidence.
	HasNextBlock bool
	// IsBusy is true while the gateway's own work holds back the next height.
	IsBusy bool
}

func (p *Progress) getLag() uint64 { return max(p.Latest.Height, p.LedgerHeight) - p.LedgerHeight }

// ProgressWindow holds a gateway's progress during the last Period, which is a multiple of SampleInterval.
// It counts samples and reads no clock, so neither a wrong clock nor a pause of the process is a lag.
type ProgressWindow struct {
	Period  time.Duration
	samples []Progress
}

// AddSample must be called once in each SampleInterval.
func (w *ProgressWindow) AddSample(progress Progress) {
	if w.isFull() {
		w.samples = w.samples[1:]
	}
	w.samples = append(w.samples, progress)
}

// Reset discards all samples.
func (w *ProgressWindow) Reset() { w.samples = nil }

func (w *ProgressWindow) isFull() bool { return len(w.samples) > int(w.Period/SampleInterval) }

// GetMidpointHeight returns the NetworkHeight of half a Period ago. It requires a sample.
func (w *ProgressWindow) GetMidpointHeight() uint64 { return w.samples[len(w.samples)/2].NetworkHeight }

// IsFallingBehind reports whether the ledger lacks a height that was sealed a Period ago, has since advanced by less than
// a Period of block time, and the network still seals. The second condition excludes a catch-up, as in the burst of seals
// after a stall, and the third a stall in which no node serves the last heights.
func (w *ProgressWindow) IsFallingBehind() bool {
	if !w.isFull() {
		return false
	}
	first, last := &w.samples[0], &w.samples[len(w.samples)-1]
	return last.LedgerHeight < first.NetworkHeight && last.LedgerTimeMs < first.LedgerTimeMs+uint64(w.Period.Milliseconds()) &&
		last.NetworkHeight > w.GetMidpointHeight()
}
