package gateway

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/ledger/ancestry"
	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/ledger/segments"
	"github.com/remint/remint/internal/runtime/storage"
)

func newError(code connect.Code, format string, arguments ...any) error {
	return connect.NewError(code, fmt.Errorf(format, arguments...))
}

// redactedError is an error whose text may name a path or an archive's endpoint. Clients get only summary.
type redactedError struct{ summary, cause error }

func (e redactedError) Error() string { return e.summary.Error() }
func (e redactedError) Unwrap() error { return e.cause }

var errInternal = errors.New("the gateway has failed, and its log has the cause")

// redactionLog limits the rate at which clients can cause log lines.
var redactionLog = rate.Sometimes{Interval: 10 * time.Second}

// newRedactedError returns summary for the client, and writes cause to the log of the process.
func newRedactedError(code connect.Code, summary, cause error) *connect.Error {
	redactionLog.Do(func() { slog.Warn("a client's request failed", "error", cause) })
	return connect.NewError(code, redactedError{summary, cause})
}

// ConvertError gives an error of the Gateway its Connect code. It keeps the text only of errors that concern the ledger,
// and not of those from a store or an archive.
func ConvertError(err error) error {
	switch {
	case errors.Is(err, ancestry.ErrUnproven) && errors.Is(err, segments.ErrUnavailable):
		return connect.NewError(connect.CodeUnavailable, redactedError{ancestry.ErrUnproven, err})
	case errors.Is(err, segments.ErrUnavailable):
		outage := newRedactedError(connect.CodeUnavailable, segments.ErrUnavailable, err)
		outage.Meta().Set(remintv1.OutageHeader, "archive")
		return outage
	case errors.Is(err, storage.ErrClosed):
		return connect.NewError(connect.CodeUnavailable, redactedError{storage.ErrClosed, err})
	case errors.Is(err, errExecutorsUnavailable):
		return connect.NewError(connect.CodeUnavailable, err)
	case errors.Is(err, context.Canceled):
		return redactedError{context.Canceled, err}
	case errors.Is(err, context.DeadlineExceeded):
		return redactedError{context.DeadlineExceeded, err}
	case errors.Is(err, segments.ErrDamaged):
		summary := segments.ErrDamaged
		if damage, ok := errors.AsType[*segments.DamageError](err); ok {
			summary = damage.Finding
		}
		return newRedactedError(connect.CodeFailedPrecondition, summary, err)
	case errors.Is(err, ErrNotReady), errors.Is(err, replica.ErrIndexLagging), errors.Is(err, replica.ErrIncomplete):
		return connect.NewError(connect.CodeUnavailable, err)
	case errors.Is(err, replica.ErrNotRetained), errors.Is(err, ErrPastAbsence):
		return connect.NewError(connect.CodeFailedPrecondition, err)
	case errors.Is(err, ErrNotSealed):
		return connect.NewError(connect.CodeOutOfRange, err)
	case errors.Is(err, ErrNotFound), errors.Is(err, replica.ErrNotFound):
		return connect.NewError(connect.CodeNotFound, err)
	}
	return newRedactedError(connect.CodeInternal, errInternal, err)
}

// errorConverter applies ConvertError to each error that a handler returns without a code, so that no handler can
// disclose a path.
type errorConverter struct{}

func convertUncodedError(err error) error {
	if _, hasCode := errors.AsType[*connect.Error](err); err == nil || hasCode {
		return err
	}
	return ConvertError(err)
}

// WrapUnary implements connect.Interceptor.
func (errorConverter) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(ctx, request)
		return response, convertUncodedError(err)
	}
}

// WrapStreamingClient implements connect.Interceptor.
func (errorConverter) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

// WrapStreamingHandler implements connect.Interceptor.
func (errorConverter) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, stream connect.StreamingHandlerConn) error {
		return convertUncodedError(next(ctx, stream))
	}
}
