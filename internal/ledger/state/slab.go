package state

// slab is an array in segments of 1<<maxShift elements. Segment 0 starts with 1<<minShift elements
// and at least doubles until it is full-size. A small slab is therefore cheap, a large one has at
// most one unused segment, and addressing needs no conditional branch.
type slab[T any] struct {
	segments           [][]T
	capacity           int
	minShift, maxShift uint8
	padding            int // Extra elements per segment, for a run that starts near the end of the segment.
}

func (s *slab[T]) getElement(index int) *T {
	return &s.segments[index>>(s.maxShift&63)][index&(1<<(s.maxShift&63)-1)]
}

// getRun returns the elements from index to the end of its segment, including the padding.
func (s *slab[T]) getRun(index int) []T {
	return s.segments[index>>(s.maxShift&63)][index&(1<<(s.maxShift&63)-1):]
}

// fixSegments divides the segment size of an empty slab by 1<<scaleShift and limits its capacity to
// maxCount>>scaleShift. grow then moves no element, and may run concurrently with accesses.
func (s *slab[T]) fixSegments(maxCount int, scaleShift uint8) {
	s.segments = make([][]T, maxCount>>s.maxShift)
	s.maxShift -= scaleShift
	s.minShift = s.maxShift
}

// grow adds zeroed elements until the slab holds count, and returns the capacity. Without
// fixSegments, it excludes every other method and invalidates pointers to elements.
func (s *slab[T]) grow(count int) int {
	for fullSize := 1 << s.maxShift; s.capacity < count; {
		size := min(max(2*s.capacity, count, 1<<s.minShift), fullSize)
		segment := make([]T, size+s.padding)
		if size == fullSize {
			populateMemory(segment)
		}
		index := s.capacity >> s.maxShift
		if index == len(s.segments) {
			s.segments = append(s.segments, nil)
		}
		copy(segment, s.segments[index])
		s.segments[index], s.capacity = segment, index<<s.maxShift+size
	}
	return s.capacity
}
