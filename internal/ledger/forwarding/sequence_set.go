package forwarding

import "math/bits"

// windowLength is the distance below the highest sequence number at which a missing one is given up.
const windowLength = 64

// sequenceSet holds sequence numbers that arrive nearly in order.
type sequenceSet struct {
	// All numbers below firstMissing count as present, and bit i of later stands for firstMissing+i.
	firstMissing, later uint64
}

func (s *sequenceSet) has(sequence uint64) bool {
	return sequence < s.firstMissing || s.later>>(sequence-s.firstMissing)&1 != 0
}

func (s *sequenceSet) add(sequence uint64) {
	if sequence >= windowLength {
		s.addBelow(sequence - windowLength + 1)
	}
	if sequence >= s.firstMissing {
		s.later |= 1 << (sequence - s.firstMissing)
		s.addBelow(s.firstMissing)
	}
}

// addBelow adds all numbers below limit.
func (s *sequenceSet) addBelow(limit uint64) {
	if limit > s.firstMissing {
		s.later >>= limit - s.firstMissing
		s.firstMissing = limit
	}
	count := bits.TrailingZeros64(^s.later)
	s.firstMissing, s.later = s.firstMissing+uint64(count), s.later>>count
}
