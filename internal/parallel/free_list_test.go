package parallel

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

type testBuffer [64]int

func TestFreeListReturnsTheLatestBuffer(t *testing.T) {
	list := FreeList[testBuffer]{New: func() *testBuffer { return new(testBuffer) }}
	first, second := list.Get(), list.Get()
	list.Put(first)
	list.Put(second)
	require.Same(t, second, list.Get())
	require.Same(t, first, list.Get())
	require.NotSame(t, first, list.Get())
}

func TestFreeListRetainsNoMemory(t *testing.T) {
	list := FreeList[testBuffer]{New: func() *testBuffer { return new(testBuffer) }}
	list.Put(&testBuffer{1})
	runtime.GC()
	require.Zero(t, *list.Get())
}

func TestFreeListGivesEachBufferToOneCaller(t *testing.T) {
	list := FreeList[testBuffer]{New: func() *testBuffer { return new(testBuffer) }}
	ForEachLimited(10_000, 8, func(index int) {
		buffer := list.Get()
		defer list.Put(buffer)
		buffer[0] = index
		if runtime.Gosched(); buffer[0] != index {
			t.Errorf("buffer[0]=%d, expected %d", buffer[0], index)
		}
	})
}
