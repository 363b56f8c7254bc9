// Package heights has ranges and sets of block heights.
package heights

import (
	"fmt"
	"slices"
	"strings"

	"github.com/remint/remint/internal/wire"
)

const maxRangeCount = 1 << 16

// Range holds the heights from First to Last. It is empty if First exceeds Last.
type Range struct{ First, Last uint64 }

// Code implements wire.Coder. It rejects an empty range and height 0.
func (r *Range) Code(c *wire.Codec) {
	wire.Uint(c, &r.First)
	if wire.Uint(c, &r.Last); r.First == 0 || r.IsEmpty() {
		c.Reject("heights %d to %d, expected an ascending range above 0", r.First, r.Last)
	}
}

// IsEmpty reports whether r has no height.
func (r *Range) IsEmpty() bool { return r.First > r.Last }

// CountHeights returns the number of heights in r, which must not be empty.
func (r *Range) CountHeights() uint64 { return r.Last - r.First + 1 }

// Set is an immutable list of ascending ranges that neither overlap nor touch.
type Set []Range

// MakeSet returns the heights from first to last, which may be none.
func MakeSet(first, last uint64) Set { return Set(nil).AddRange(Range{first, last}) }

// Code implements wire.Coder.
func (s *Set) Code(c *wire.Codec) {
	wire.List(c, (*[]Range)(s), maxRangeCount)
	for index := 1; index < len(*s); index++ {
		if (*s)[index].First-1 <= (*s)[index-1].Last {
			c.Reject("height range %d does not follow its predecessor", index)
		}
	}
}

func (s Set) String() string {
	parts := make([]string, len(s))
	for index, r := range s {
		parts[index] = fmt.Sprintf("%d-%d", r.First, r.Last)
	}
	return strings.Join(parts, ",")
}

// AddRange returns the union of s and added.
func (s Set) AddRange(added Range) (result Set) {
	if added.IsEmpty() {
		return s
	}
	for index, r := range s {
		switch {
		case r.Last < added.First-1:
			result = append(result, r)
		case r.First-1 > added.Last:
			return slices.Concat(result, Set{added}, s[index:])
		default:
			added = Range{min(r.First, added.First), max(r.Last, added.Last)}
		}
	}
	return append(result, added)
}

// RemoveRanges returns the heights of s that are in none of removed.
func (s Set) RemoveRanges(removed ...Range) Set {
	for _, hole := range removed {
		if hole.IsEmpty() {
			continue
		}
		var result Set
		for _, r := range s {
			if r.First < hole.First {
				result = append(result, Range{r.First, min(r.Last, hole.First-1)})
			}
			if r.Last > hole.Last {
				result = append(result, Range{max(r.First, hole.Last+1), r.Last})
			}
		}
		s = result
	}
	return s
}

// IntersectSet returns the heights that are in both s and other.
func (s Set) IntersectSet(other Set) Set {
	return s.RemoveRanges(s.RemoveRanges(other...)...)
}

// CountHeights returns the number of heights in s.
func (s Set) CountHeights() (count uint64) {
	for _, r := range s {
		count += r.CountHeights()
	}
	return count
}

// ContainsRange reports whether s has every height of a non-empty range.
func (s Set) ContainsRange(other Range) bool {
	return slices.ContainsFunc(s, func(r Range) bool { return r.First <= other.First && other.Last <= r.Last })
}

// FindCommon returns the heights that at least minCount of sets have. minCount must be positive.
func FindCommon(sets []Set, minCount int) (common Set) {
	var firsts, lasts []uint64
	for _, r := range slices.Concat(sets...) {
		firsts, lasts = append(firsts, r.First), append(lasts, r.Last)
	}
	slices.Sort(firsts)
	slices.Sort(lasts)
	// At a height in such a range, minCount more ranges have begun than have ended.
	for index := minCount - 1; index < len(firsts); index++ {
		common = common.AddRange(Range{firsts[index], lasts[index-minCount+1]})
	}
	return common
}
