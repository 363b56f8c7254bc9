package launch

import (
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFillHeapMakesTheGarbageSpaceResident(t *testing.T) {
	const liveBytes = 64 << 20
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	live := make([]byte, liveBytes)
	debug.FreeOSMemory()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	fillHeap()
	runtime.ReadMemStats(&after)
	runtime.KeepAlive(live)
	require.Greater(t, after.HeapSys-after.HeapReleased, before.HeapAlloc+liveBytes/2)
}
