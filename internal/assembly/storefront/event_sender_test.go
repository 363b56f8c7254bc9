package storefront

import (
	"testing"
	"testing/synctest"
	"time"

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
