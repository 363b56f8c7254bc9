package state

import (
	"math/bits"
	"slices"
)

// slab is an array that grows without moving its elements. Page 0 holds 1<<minShift elements, and
// each later page doubles the capacity until pages hold 1<<maxShift elements. A small slab is
// therefore cheap, and a large one has at most one unused page.
type slab[T any] struct {
	pages              [][]T
	capacity           int
	minShift, maxShift uint8
	padding            int // Extra elements per page, for a run that starts near the end of the page.
}

// getRun returns the elements from index to the end of its page, including the padding.
func (s *slab[T]) getRun(index int) []T {
	if page := index >> (s.maxShift & 63); page > 0 {
		return s.pages[page+int(s.maxShift-s.minShift)][index&(1<<(s.maxShift&63)-1):]
	}
	page := bits.Len(uint(index >> (s.minShift & 63)))
	return s.pages[page][index&^(1<<page>>1<<(s.minShift&63)):]
}

// grow adds zeroed pages until the slab holds count elements. It excludes every other method.
func (s *slab[T]) grow(count int) {
	for s.capacity < count {
		size := min(max(s.capacity, 1<<s.minShift), 1<<s.maxShift)
		page := make([]T, size+s.padding)
		if size == 1<<s.maxShift {
			adviseHugePages(page)
		}
		s.pages = append(s.pages, page)
		s.capacity += size
	}
}

func (s *slab[T]) clone() slab[T] {
	result := *s
	result.pages = make([][]T, len(s.pages))
	for index, page := range s.pages {
		result.pages[index] = slices.Clone(page)
	}
	return result
}
