package gateway

import (
	"context"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	remintv1 "github.com/remint/remint/api/remint/v1"
)

func TestReservationStaysChargedBetweenMessages(t *testing.T) {
	q := newQuota("bytes", 10_000, 1)
	pool := newResponsePool(q)
	first, second := &responseMeter{pool: pool, writer: new(deadlineWriter)}, &responseMeter{pool: pool}
	reserveBytes := func(meter *responseMeter, byteCount int) error {
		return ReserveResponseBytes(context.WithValue(t.Context(), responseMeterKey{}, meter), byteCount)
	}
	require.NoError(t, reserveBytes(first, 4000))
	require.NoError(t, first.chargeMessage(&remintv1.StreamBlocksResponse{Block: make([]byte, 3000)}))
	first.releaseMessage()
	require.Equal(t, 4000, q.totalCount)
	require.Equal(t, connect.CodeResourceExhausted, connect.CodeOf(reserveBytes(second, 4000)))
	pool.releaseMeter(first)
	pool.releaseMeter(second)
	require.Zero(t, q.totalCount)
}
