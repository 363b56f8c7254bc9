package storefront

import (
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/role/gateway"
)

// maxResponseBytes bounds the events of a response that has several, because clients give each response a fixed timeout.
const maxResponseBytes = 32 << 10

// eventSender writes the responses of one event stream. Its timer repeats the cursor, whatever the stream waits for.
type eventSender struct {
	send      func(events []*remintv1.Event, cursor protocol.Location) error
	onFailure func()

	mutex     sync.Mutex
	cursor    protocol.Location
	keepAlive *time.Timer
	isStopped bool
	err       error
}

// startEventSender sends cursor at once. It calls onFailure after the first error of send.
func startEventSender(cursor protocol.Location, onFailure func(), send func([]*remintv1.Event, protocol.Location) error) *eventSender {
	s := &eventSender{send: send, onFailure: onFailure, cursor: cursor}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.keepAlive = time.AfterFunc(gateway.KeepAliveInterval, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.sendResponse(nil)
	})
	s.sendResponse(nil)
	return s
}

// sendResponse requires mutex.
func (s *eventSender) sendResponse(events []*remintv1.Event) {
	if s.isStopped || s.err != nil {
		return
	}
	if s.err = s.send(events, s.cursor); s.err != nil {
		s.onFailure()
	}
	s.keepAlive.Reset(gateway.KeepAliveInterval)
}

// advanceCursor takes the events up to cursor. If there are none, the next keep-alive message reports cursor.
func (s *eventSender) advanceCursor(events []*remintv1.Event, cursor protocol.Location) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for count := countResponseEvents(events); count < len(events) && s.err == nil; count = countResponseEvents(events) {
		s.cursor, s.err = protocol.ParseCursor(events[count-1].Cursor)
		s.sendResponse(events[:count])
		events = events[count:]
	}
	if s.cursor = cursor; len(events) > 0 {
		s.sendResponse(events)
	}
	return s.err
}

// countResponseEvents returns how many of the first events fit in maxResponseBytes. The first one always does.
func countResponseEvents(events []*remintv1.Event) int {
	byteCount := 0
	for index, event := range events {
		if byteCount += proto.Size(event); byteCount > maxResponseBytes && index > 0 {
			return index
		}
	}
	return len(events)
}

// stop returns the error of send, which is not called afterwards.
func (s *eventSender) stop() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isStopped = true
	s.keepAlive.Stop()
	return s.err
}
