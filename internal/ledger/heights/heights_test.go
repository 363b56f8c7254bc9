package heights

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/remint/remint/internal/wire"
)

func TestSetMatchesABitmap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var set Set
		var expected uint64
		makeMask := func(r Range) uint64 { return (1<<(r.Last+1) - 1) &^ (1<<r.First - 1) }
		for range 12 {
			r := Range{rapid.Uint64Range(1, 40).Draw(t, "first"), rapid.Uint64Range(0, 40).Draw(t, "last")}
			switch rapid.IntRange(0, 3).Draw(t, "operation") {
			case 0:
				set, expected = set.RemoveRanges(r), expected&^makeMask(r)
			case 1:
				set, expected = set.IntersectSet(Set{}.AddRange(r)), expected&makeMask(r)
			default:
				set, expected = set.AddRange(r), expected|makeMask(r)
			}
			var actual uint64
			for _, r := range set {
				actual |= makeMask(r)
			}
			if err := wire.Decode(wire.Encode(&set), &Set{}); err != nil || actual != expected {
				t.Fatalf("set %s has bits %b and error %v, expected %b", set, actual, err, expected)
			}
		}
	})
}

func TestFindCommonMatchesACount(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sets, minCount := make([]Set, rapid.IntRange(0, 5).Draw(t, "setCount")), rapid.IntRange(1, 5).Draw(t, "minCount")
		for index := range 3 * len(sets) {
			sets[index/3] = sets[index/3].AddRange(Range{rapid.Uint64Range(1, 20).Draw(t, "first"), rapid.Uint64Range(0, 20).Draw(t, "last")})
		}
		common := FindCommon(sets, minCount)
		for height := uint64(1); height <= 21; height++ {
			count := 0
			for _, set := range sets {
				if set.ContainsRange(Range{height, height}) {
					count++
				}
			}
			if common.ContainsRange(Range{height, height}) != (count >= minCount) {
				t.Fatalf("FindCommon(%v, %d)=%s, but %d sets have height %d", sets, minCount, common, count, height)
			}
		}
	})
}
