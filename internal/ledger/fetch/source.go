package fetch

import (
	"math"
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol/peer"
)

const (
	// maxSourceTransfers bounds the transfers from one source.
	maxSourceTransfers = 48
	// A window stays below maxWindowBytes, which is half of the transport's queue for a gateway.
	initialWindowBytes, maxWindowBytes = 4 << 20, 16 << 20
	// rateInterval is the time over which deliveries are averaged. Only a transfer that takes longer shrinks the window.
	rateInterval = time.Second
	// probeInterval is the time between two probes of a source, and the silence after which a transfer is probed.
	probeInterval = 500 * time.Millisecond
)

// source is a peer from which objects are fetched.
type source struct {
	id peer.ID
	// transfers is in the order of starting. It includes those of ended jobs while their fragments are on their way.
	transfers   []*transfer
	windowBytes int
	// recentBytes is the sum of the deliveries up to deliveredAt, which each decay with rateInterval.
	recentBytes float64
	deliveredAt time.Time
	// lateAt is the time of the last late reply, and measuredAt that of the last sample of its latency.
	lateAt, measuredAt time.Time
	// wasLate is true if that sample was late, or the source has since lost against a later request.
	wasLate bool
	// refusedAt holds the time of its last refusal of each kind.
	refusedAt map[Kind]time.Time
	isProbing bool
}

func (s *source) findTransfer(id uint64) *transfer {
	if index := slices.IndexFunc(s.transfers, func(t *transfer) bool { return t.id == id }); index >= 0 {
		return s.transfers[index]
	}
	return nil
}

// countFreeBytes returns the part of the window that is not requested, which may be negative.
func (s *source) countFreeBytes() int {
	freeBytes := s.windowBytes
	for _, t := range s.transfers {
		freeBytes -= t.countAwaitedBytes()
	}
	return freeBytes
}

// hasCapacity reports whether s may get a transfer of byteCount bytes. One hedge may exceed the window, which new transfers
// would otherwise keep full.
func (s *source) hasCapacity(byteCount int, isHedge bool) bool {
	if isHedge && !slices.ContainsFunc(s.transfers, func(t *transfer) bool { return t.isHedge }) {
		return true
	}
	return len(s.transfers) == 0 || len(s.transfers) < maxSourceTransfers && byteCount <= s.countFreeBytes()
}

// isSilent reports whether s owes a reply, and has delivered nothing for the timeout of that.
func (s *source) isSilent(now time.Time) bool {
	return slices.ContainsFunc(s.transfers, func(t *transfer) bool {
		return !t.isPending && now.Sub(t.startedAt) > t.timeout && now.Sub(s.deliveredAt) > t.timeout
	})
}

// recordDelivery adapts the window to byteCount bytes of t.
func (s *source) recordDelivery(t *transfer, byteCount int, now time.Time) {
	decay := math.Exp(-now.Sub(s.deliveredAt).Abs().Seconds() / rateInterval.Seconds())
	s.recentBytes, s.deliveredAt = s.recentBytes*decay+float64(byteCount), now
	measuredBytes, latency := min(int(2*s.recentBytes), maxWindowBytes), now.Sub(t.startedAt)
	if measuredBytes > s.windowBytes || latency > rateInterval {
		s.windowBytes = measuredBytes
	}
	if latency > t.timeout {
		s.lateAt = now
	}
}
