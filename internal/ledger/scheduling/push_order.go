package scheduling

import (
	"cmp"
	"slices"

	"github.com/remint/remint/internal/wire/bitmap"
)

// pushGroupCount bounds the number of times that an executor encodes a chunk.
const pushGroupCount = 4

// OrderPushes splits recipients into groups, in the order in which they should get their chunks. A result waits
// for its slowest verifiers, so those come first. Those in uncounted come last. v may be nil.
func (v View) OrderPushes(recipients, uncounted bitmap.Bitmap) (groups []bitmap.Bitmap) {
	getByteTimeNs := func(verifier int) uint32 {
		if uncounted.Has(verifier) {
			return 0
		}
		return v.getByteTimeNs(verifier)
	}
	sorted := slices.SortedStableFunc(recipients.All(), func(a, b int) int { return cmp.Compare(getByteTimeNs(b), getByteTimeNs(a)) })
	for index := range pushGroupCount {
		groups = append(groups, bitmap.New(sorted[index*len(sorted)/pushGroupCount:(index+1)*len(sorted)/pushGroupCount]...))
	}
	return groups
}
