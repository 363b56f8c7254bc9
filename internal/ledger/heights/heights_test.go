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
