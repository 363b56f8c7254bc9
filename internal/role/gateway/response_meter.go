package gateway

import (
	"context"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/remint/remint/api/remint/v1/remintv1connect"
)

type responseMeterKey struct{}

// responseMeter charges the one message that a request is sending to a quota.
type responseMeter struct {
	quota     *quota
	client    string
	byteCount int
	writer    *deadlineWriter
}

func getResponseMeter(ctx context.Context) *responseMeter {
	return ctx.Value(responseMeterKey{}).(*responseMeter)
}

// chargeMessage charges at most the limit of an address, so that even the largest block can be sent alone.
func (m *responseMeter) chargeMessage(message any) error {
	byteCount := min(proto.Size(message.(proto.Message)), m.quota.clientLimit)
	_, err := m.quota.acquire(m.client, byteCount)
	if err == nil {
		m.byteCount = byteCount
	}
	return err
}

func (m *responseMeter) releaseMessage() {
	if m.byteCount > 0 {
		m.quota.release(m.client, m.byteCount)
		m.byteCount = 0
	}
}

// responseLimiter drops a message before it is encoded if its address has too many unread bytes.
type responseLimiter struct{}

// WrapUnary implements connect.Interceptor. The charge lasts until the end of the request.
func (responseLimiter) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(ctx, request)
		if err == nil {
			err = getResponseMeter(ctx).chargeMessage(response.Any())
		}
		if err != nil {
			return nil, err
		}
		return response, nil
	}
}

// WrapStreamingClient implements connect.Interceptor.
func (responseLimiter) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

// WrapStreamingHandler implements connect.Interceptor. Submit has reserved its receipts as items, because
// a client takes resource_exhausted to mean that nothing was ordered.
func (responseLimiter) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, stream connect.StreamingHandlerConn) error {
		if stream.Spec().Procedure != remintv1connect.LedgerServiceSubmitProcedure {
			stream = meteredStream{stream, getResponseMeter(ctx)}
		}
		return next(ctx, stream)
	}
}

type meteredStream struct {
	connect.StreamingHandlerConn
	meter *responseMeter
}

func (s meteredStream) Send(message any) error {
	if err := s.meter.chargeMessage(message); err != nil {
		return err
	}
	defer s.meter.releaseMessage()
	return s.StreamingHandlerConn.Send(message)
}
