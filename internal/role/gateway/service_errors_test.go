package gateway

import (
	"context"
	"fmt"
	"io/fs"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/ledger/segments"
	"github.com/remint/remint/internal/runtime/storage"
)

func TestClientErrorsOmitTheLocationOfStores(t *testing.T) {
	for kind, expectedCode := range map[error]connect.Code{
		segments.ErrUnavailable: connect.CodeUnavailable, segments.ErrDamaged: connect.CodeFailedPrecondition,
		storage.ErrClosed: connect.CodeUnavailable, fs.ErrPermission: connect.CodeInternal, context.DeadlineExceeded: connect.CodeUnknown,
	} {
		err := ConvertError(fmt.Errorf("%w: read /srv/private-bucket", kind))
		require.Equal(t, expectedCode, connect.CodeOf(err), kind)
		require.ErrorIs(t, err, kind)
		require.NotContains(t, err.Error(), "private-bucket")
	}
	damage := &segments.DamageError{Finding: fmt.Errorf("%w: blocks/0 is altered", segments.ErrDamaged)}
	require.EqualError(t, ConvertError(fmt.Errorf("/srv: %w", damage)), "failed_precondition: the archive is damaged: blocks/0 is altered")
	var outage *connect.Error
	require.ErrorAs(t, ConvertError(segments.ErrUnavailable), &outage)
	require.Equal(t, "archive", outage.Meta().Get("Remint-Outage"))
	require.ErrorContains(t, ConvertError(fmt.Errorf("%w: first_height=7", replica.ErrNotRetained)), "first_height=7")
}

func TestUnconvertedErrorOfAHandlerIsRedacted(t *testing.T) {
	for returned, expectedText := range map[error]string{
		&fs.PathError{Op: "open", Path: "/srv/data", Err: fs.ErrPermission}: "internal: " + errInternal.Error(),
		newError(connect.CodeInvalidArgument, "limit=0"):                    "invalid_argument: limit=0",
	} {
		_, err := errorConverter{}.WrapUnary(func(context.Context, connect.AnyRequest) (connect.AnyResponse, error) { return nil, returned })(t.Context(), nil)
		require.EqualError(t, err, expectedText)
		err = errorConverter{}.WrapStreamingHandler(func(context.Context, connect.StreamingHandlerConn) error { return returned })(t.Context(), nil)
		require.EqualError(t, err, expectedText)
	}
}
