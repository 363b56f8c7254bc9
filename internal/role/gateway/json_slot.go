package gateway

import (
	"context"
	"io"
	"net/http"
	"strings"

	"connectrpc.com/connect"
)

// minSlotMessageBytes is the size of a message from which its conversion needs a slot. JSON of that size takes about 0.2 ms.
const minSlotMessageBytes = 4 << 10

// jsonSlot makes the conversion of one request's large messages from and to JSON jsonWork. It can cost more than their
// answers, and a codec has no context. So the slot is held from a read to the next read or to the handler, and from the
// charge of a response to its first write. A nil jsonSlot does nothing. Calls must not overlap.
type jsonSlot struct {
	ctx  context.Context
	work *runningWork
}

// newJSONSlot returns nil unless request uses JSON.
func (s *service) newJSONSlot(request *http.Request, client string) *jsonSlot {
	if !strings.Contains(strings.ToLower(request.Header.Get("Content-Type")), "json") && request.URL.Query().Get("encoding") != "json" {
		return nil
	}
	return &jsonSlot{request.Context(), s.newRunningWork(client, jsonWork)}
}

func (j *jsonSlot) acquireSlot(messageBytes int) error {
	if j == nil || messageBytes < minSlotMessageBytes {
		return nil
	}
	j.releaseSlot()
	return j.work.waitForSlots(j.ctx, true, func() {})
}

func (j *jsonSlot) releaseSlot() {
	if j != nil {
		j.work.releaseSlots()
	}
}

// jsonBody holds slot except while it waits for the client.
type jsonBody struct {
	io.ReadCloser
	slot      *jsonSlot
	byteCount int
}

func (b *jsonBody) Read(buffer []byte) (int, error) {
	b.slot.releaseSlot()
	count, err := b.ReadCloser.Read(buffer)
	b.byteCount += count
	if slotErr := b.slot.acquireSlot(b.byteCount); slotErr != nil {
		return 0, slotErr
	}
	return count, err
}

// jsonStream releases slot once a request is decoded.
type jsonStream struct {
	connect.StreamingHandlerConn
	slot *jsonSlot
}

func (s jsonStream) Receive(message any) error {
	defer s.slot.releaseSlot()
	return s.StreamingHandlerConn.Receive(message)
}
