package state

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestAllocationsDoNotWaitForNextSegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const segmentSlots = 1000
		segments := make(chan struct{}, 1)
		a := allocator{grower: &slabGrower{slotBytes: 1, grow: func(count int) int {
			<-segments
			return (count + segmentSlots - 1) / segmentSlots * segmentSlots
		}}}
		for index := range 5 {
			segments <- struct{}{}
			synctest.Wait()
			require.EqualValues(t, min(index, 1)*(index+1)*segmentSlots, a.grower.capacity.Load(), "capacity before segment %d is used", index)
			for range segmentSlots {
				a.allocateRun(1)
			}
		}
		close(segments)
	})
}
