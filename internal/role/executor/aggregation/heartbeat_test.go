package aggregation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLateReportWidensTheMarginForALimitedTime(t *testing.T) {
	var h heartbeat
	getMarginMs := func(nowMs int) int64 {
		h.recordReport(afterMs(nowMs), 50*time.Millisecond, 200*time.Millisecond)
		return h.silentAt.Sub(h.dueAt).Milliseconds()
	}
	require.EqualValues(t, 40, getMarginMs(0))
	require.EqualValues(t, 40, getMarginMs(60))
	for nowMs := 180; nowMs < 16_200; nowMs += 50 {
		require.EqualValues(t, 140, getMarginMs(nowMs))
	}
	require.EqualValues(t, 40, getMarginMs(16_200))
	require.EqualValues(t, 400, getMarginMs(20_000))
}
