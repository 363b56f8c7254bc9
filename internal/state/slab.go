package state

// slab is an array in pages of 1<<maxShift elements. Page 0 starts with 1<<minShift elements and
// at least doubles until it is full-size. A small slab is therefore cheap, a large one has at most
// one unused page, and addressing needs no conditional branch.
type slab[T any] struct {
	pages              [][]T
	capacity           int
	minShift, maxShift uint8
	padding            int // Extra elements per page, for a run that starts near the end of the page.
}

func (s *slab[T]) getElement(index int) *T {
	return &s.pages[index>>(s.maxShift&63)][index&(1<<(s.maxShift&63)-1)]
}

// getRun returns the elements from index to the end of its page, including the padding.
func (s *slab[T]) getRun(index int) []T {
	return s.pages[index>>(s.maxShift&63)][index&(1<<(s.maxShift&63)-1):]
}

// grow adds zeroed elements until the slab holds count. It excludes every other method, and
// invalidates pointers to elements.
func (s *slab[T]) grow(count int) {
	for pageSize := 1 << s.maxShift; s.capacity < count; {
		size := min(max(2*s.capacity, count, 1<<s.minShift), pageSize)
		page := make([]T, size+s.padding)
		if size == pageSize {
			adviseHugePages(page)
		}
		if 0 < s.capacity && s.capacity < pageSize {
			copy(page, s.pages[0])
			s.pages[0], s.capacity = page, size
		} else {
			s.pages, s.capacity = append(s.pages, page), s.capacity+size
		}
	}
}
