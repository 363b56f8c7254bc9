package gateway

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/ledger/segments"
	"github.com/remint/remint/internal/runtime/storage"
)

func newError(code connect.Code, format string, arguments ...any) error {
	return connect.NewError(code, fmt.Errorf(format, arguments...))
}

// ConvertError gives an error of the Gateway its Connect code.
func ConvertError(err error) error {
	code := connect.CodeInternal
	switch {
	case errors.Is(err, segments.ErrUnavailable), errors.Is(err, storage.ErrClosed), errors.Is(err, errExecutorsUnavailable):
		code = connect.CodeUnavailable
	case errors.Is(err, context.Canceled), errors.Is(err, context.DeadlineExceeded):
		return err
	case errors.Is(err, ErrNotReady), errors.Is(err, replica.ErrIndexLagging), errors.Is(err, replica.ErrIncomplete):
		code = connect.CodeUnavailable
	case errors.Is(err, replica.ErrNotRetained), errors.Is(err, segments.ErrDamaged), errors.Is(err, ErrPastAbsence):
		code = connect.CodeFailedPrecondition
	case errors.Is(err, ErrNotSealed):
		code = connect.CodeOutOfRange
	case errors.Is(err, ErrNotFound), errors.Is(err, replica.ErrNotFound):
		code = connect.CodeNotFound
	}
	return connect.NewError(code, err)
}
