package launch

import (
	"context"
	"errors"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/assembly/roles"
	"github.com/remint/remint/internal/runtime/node"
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

// An executor reports a preload in each epoch. A goroutine inherits the profiler labels of the call that started it.
func TestOnlyTheFirstPreloadStartsAHeapFiller(t *testing.T) {
	t.Setenv("GOGC", "")
	ctx, errStarted := t.Context(), errors.New("the start has reported its preloads")
	var goroutines strings.Builder
	start := func(_ node.Env, config roles.Config) (roles.Running, error) {
		for _, preload := range []string{"first", "later"} {
			pprof.Do(ctx, pprof.Labels("preload", preload), func(context.Context) { config.State.OnPreloaded() })
		}
		return roles.Running{}, errors.Join(pprof.Lookup("goroutine").WriteTo(&goroutines, 1), errStarted)
	}
	require.ErrorIs(t, Run(ctx, writeGatewayDirectory(t, t.TempDir()), Options{Start: start}), errStarted)
	require.Contains(t, goroutines.String(), `"preload":"first"`)
	require.NotContains(t, goroutines.String(), `"preload":"later"`)
}
