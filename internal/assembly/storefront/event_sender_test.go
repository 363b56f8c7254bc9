package storefront

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/role/gateway"
)

func TestEventStreamRepeatsItsCursorWhileItsReaderWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var heights []uint64
		sender := startEventSender(protocol.MakeEndLocation(4), t.Fail, func(_ []*remintv1.Event, cursor protocol.Location) error {
			heights = append(heights, cursor.Height)
			return nil
		})
		time.Sleep(2*gateway.KeepAliveInterval + time.Millisecond)
		require.NoError(t, sender.advanceCursor(nil, protocol.MakeEndLocation(5)))
		time.Sleep(gateway.KeepAliveInterval)
		require.NoError(t, sender.advanceCursor([]*remintv1.Event{{}}, protocol.MakeEndLocation(6)))
		require.NoError(t, sender.stop())
		time.Sleep(time.Minute)
		require.Equal(t, []uint64{4, 4, 4, 5, 6}, heights)
	})
}

func TestBusyHeightIsSentInSmallResponses(t *testing.T) {
	start, end := protocol.MakeEndLocation(4), protocol.MakeEndLocation(5)
	var events, received []*remintv1.Event
	for index := range 300 {
		events = append(events, &remintv1.Event{Cursor: fmt.Sprintf("5.0.%d", index), Transaction: make([]byte, 1000)})
	}
	events[0].Transaction = make([]byte, 2*maxResponseBytes)
	cursor := start
	sender := startEventSender(start, t.Fail, func(part []*remintv1.Event, partCursor protocol.Location) error {
		received, cursor = append(received, part...), partCursor
		assert.LessOrEqual(t, len(part), maxResponseBytes/1000)
		if len(part) > 0 && len(received) < len(events) {
			assert.Equal(t, part[len(part)-1].Cursor, cursor.FormatCursor())
		}
		return nil
	})
	require.NoError(t, sender.advanceCursor(events, end))
	require.NoError(t, sender.stop())
	require.True(t, slices.Equal(events, received), "received %d events, expected each of %d in order", len(received), len(events))
	require.Equal(t, end, cursor)
}
