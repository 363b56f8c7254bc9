package gateway

import (
	"context"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/remint/remint/api/remint/v1/remintv1connect"
)

type responseMeterKey struct{}

// responseMeter charges to a pool the larger of the one message that a request is sending, and the memory that it has
// reserved for its messages. It is safe for concurrent use.
type responseMeter struct {
	pool   *responsePool
	client string
	writer *deadlineWriter

	// The remaining fields require the mutex of pool. byteCount is what m holds of the quota, or else of evictedBytes.
	messageBytes, reservedBytes, byteCount int
	isEvicted                              bool
}

func getResponseMeter(ctx context.Context) *responseMeter {
	return ctx.Value(responseMeterKey{}).(*responseMeter)
}

// ReserveResponseBytes charges byteCount, instead of any earlier reservation, for the messages that the request with ctx
// is about to build or has not sent. It returns a resource_exhausted error if its address has too many unread bytes.
func ReserveResponseBytes(ctx context.Context, byteCount int) error {
	m := getResponseMeter(ctx)
	return m.pool.setBytes(m, &m.reservedBytes, byteCount)
}

// chargeMessage returns once message may be encoded.
func (m *responseMeter) chargeMessage(message any) error {
	byteCount := proto.Size(message.(proto.Message))
	if err := m.pool.setBytes(m, &m.messageBytes, byteCount); err != nil {
		return err
	}
	return m.writer.jsonSlot.acquireSlot(byteCount)
}

func (m *responseMeter) releaseMessage() { _ = m.pool.setBytes(m, &m.messageBytes, 0) }

// responseLimiter drops a message before it is encoded if its address has too many unread bytes.
type responseLimiter struct{}

// WrapUnary implements connect.Interceptor. The charge lasts until the end of the request.
func (responseLimiter) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		getResponseMeter(ctx).writer.jsonSlot.releaseSlot()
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
		if slot := getResponseMeter(ctx).writer.jsonSlot; slot != nil {
			stream = jsonStream{stream, slot}
		}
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
