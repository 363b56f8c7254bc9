package bitmap

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/remint/remint/internal/wire"
)

func TestBitmapMatchesSortedList(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for count := range 200 {
		var parts [2]Bitmap
		var expected []int
		for range count {
			index := random.IntN(2 * count)
			parts[random.IntN(2)].Set(index)
			expected = append(expected, index)
		}
		slices.Sort(expected)
		expected = slices.Compact(expected)
		original := parts[0].Clone()
		union := parts[0].Union(parts[1])
		if actual := slices.Collect(union.All()); !slices.Equal(actual, expected) || union.Count() != len(expected) {
			t.Fatalf("indexes=%v, Count=%d, expected %v", actual, union.Count(), expected)
		}
		if limit := slices.Max(append(expected, -1)) + 1; union.Limit() != limit {
			t.Fatalf("Limit=%d, expected %d", union.Limit(), limit)
		}
		for index := -9; index < 2*count+9; index++ {
			if union.Has(index) != slices.Contains(expected, index) {
				t.Fatalf("Has(%d)=%t for %v", index, union.Has(index), expected)
			}
		}
		clear(union)
		if !parts[0].Equal(original) {
			t.Fatal("the union shares memory with its operand")
		}
	}
}

func TestDecodeEnforcesCanonicalFormAndLimit(t *testing.T) {
	var largest, oversized Bitmap
	largest.Set(MaxBits - 1)
	oversized.Set(MaxBits)
	for _, test := range []struct {
		value   Bitmap
		isValid bool
	}{{nil, true}, {largest, true}, {oversized, false}, {Bitmap{0}, false}, {Bitmap{1, 0}, false}} {
		if err := wire.Decode(wire.Encode(&test.value), new(Bitmap)); (err == nil) != test.isValid {
			t.Errorf("bitmap of %d bytes: err=%v, expected isValid=%t", len(test.value), err, test.isValid)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add([]byte{2, 0, 1})
	f.Add([]byte{2, 1, 0})
	f.Fuzz(func(t *testing.T, data []byte) {
		var decoded, rebuilt Bitmap
		if wire.Decode(data, &decoded) != nil {
			return
		}
		for index := range decoded.All() {
			rebuilt.Set(index)
		}
		decoded.Set(0) // Must not modify data.
		if encoded := wire.Encode(&rebuilt); !bytes.Equal(encoded, data) {
			t.Fatalf("encoding=%x, expected %x", encoded, data)
		}
	})
}
