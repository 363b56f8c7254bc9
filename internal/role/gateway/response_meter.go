package gateway

import (
	"context"
	"sync"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/remint/remint/api/remint/v1/remintv1connect"
)

type responseMeterKey struct{}

// responseMeter charges to a quota the larger of the one message that a request is sending, and the memory that it has
// reserved for its messages. It is safe for concurrent use.
type responseMeter struct {
	quota  *quota
	client string
	writer *deadlineWriter

	mutex                                  sync.Mutex
	messageBytes, reservedBytes, byteCount int
}

func getResponseMeter(ctx context.Context) *responseMeter {
	return ctx.Value(responseMeterKey{}).(*responseMeter)
}

// ReserveResponseBytes charges byteCount, instead of any earlier reservation, for the messages that the request with ctx
// is about to build or has not sent. It returns a resource_exhausted error if its address has too many unread bytes.
func ReserveResponseBytes(ctx context.Context, byteCount int) error {
	m := getResponseMeter(ctx)
	return m.setBytes(&m.reservedBytes, byteCount)
}

func (m *responseMeter) chargeMessage(message any) error {
	return m.setBytes(&m.messageBytes, proto.Size(message.(proto.Message)))
}

func (m *responseMeter) releaseMessage() { _ = m.setBytes(&m.messageBytes, 0) }

func (m *responseMeter) releaseAll() {
	m.releaseMessage()
	_ = m.setBytes(&m.reservedBytes, 0)
}

// setBytes sets a field of m, unless the quota refuses the increase. It charges at most the limit of an address, so that even
// the largest block can be sent alone.
func (m *responseMeter) setBytes(field *int, value int) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	previous := *field
	*field = value
	byteCount := min(max(m.messageBytes, m.reservedBytes), m.quota.clientLimit)
	if byteCount < m.byteCount {
		m.quota.release(m.client, m.byteCount-byteCount)
	} else if byteCount > m.byteCount {
		if _, err := m.quota.acquire(m.client, byteCount-m.byteCount); err != nil {
			*field = previous
			return err
		}
	}
	m.byteCount = byteCount
	return nil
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
