package transport

import (
	"bytes"
	"context"
	"errors"
	"io"
	"time"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire"
)

const (
	// readStepBytes is the unit in which a payload is read and charged to the rate limit.
	readStepBytes = 256 * kibibyte
	// payloadGrowth is the most by which a payload's buffer exceeds the bytes received, after one step.
	payloadGrowth = 8
)

var errNoSlot = errors.New("no slot for an oversize message")

// readFrames handles the frames of c and returns the error that ended it.
func (l *link) readFrames(ctx context.Context, c *connection) error {
	buffer := make([]byte, headerBytes)
	for {
		if _, err := io.ReadFull(c.tls, buffer); err != nil {
			return err
		}
		header, now := decodeHeader(buffer), time.Now()
		if l.lane == controlLane {
			l.remote.recordFrame(header, now)
		}
		if err := l.waitForRate(ctx, frameRateCost); err != nil {
			return err
		}
		var err error
		switch {
		case header.kind == messageFrame:
			err = l.readMessage(ctx, c, header)
		case header.size > 0:
			err = l.skipPayload(ctx, c, header.size, node.ErrUnknownType)
		case header.kind == pingFrame:
			l.sendFrame(makeEmptyFrame(pongFrame, header.tag), now)
		case header.kind == dialRequestFrame:
			l.getOtherLink().handleDialRequest()
		}
		if err != nil {
			return err
		}
	}
}

func (l *link) waitForRate(ctx context.Context, cost int) error {
	if l.rate.AllowN(time.Now(), cost) {
		return nil
	}
	return l.rate.WaitN(ctx, cost)
}

func (l *link) readMessage(ctx context.Context, c *connection, header frameHeader) error {
	route, err := l.transport.config.Router.Admit(l.remote.ID.Role, wire.MessageType(header.tag), header.size)
	// A follower sends only requests, so it cannot make a gateway buffer one of the large messages that upstreams may send.
	if err == nil && l.transport.config.Self.Role == peer.Gateway && l.limits == &anonymousLimits[l.lane] && header.size > maxFollowerMessageBytes {
		err = node.ErrTooLarge
	}
	if err != nil {
		return l.skipPayload(ctx, c, header.size, err)
	}
	cost := int64(min(header.size+frameMemoryCost, l.limits.pendingBytes))
	if err := l.pending.Acquire(ctx, cost); err != nil {
		return err
	}
	release := func() { l.pending.Release(cost) }
	if l.limits == &anonymousLimits[l.lane] && !route.Spec.Bulk && header.size > anonymousLimits[controlLane].pendingBytes {
		releaseSlot, isAdmitted := l.transport.oversize.AcquireSlot(c.socket, false)
		if !isAdmitted {
			release()
			return l.skipPayload(ctx, c, header.size, errNoSlot)
		}
		release = func() {
			releaseSlot()
			l.pending.Release(cost)
		}
	}
	payload, err := l.readPayload(ctx, c, header.size)
	if err != nil {
		release()
		return err
	}
	l.transport.deliverPayload(l.remote.ID, route, payload, release)
	return nil
}

// readPayload allocates as bytes arrive, so that a header alone reserves little memory.
func (l *link) readPayload(ctx context.Context, c *connection, size int) ([]byte, error) {
	payload := make([]byte, 0, min(size, readStepBytes))
	for len(payload) < size {
		if len(payload) == cap(payload) {
			payload = append(make([]byte, 0, min(size, payloadGrowth*len(payload))), payload...)
		}
		step := payload[len(payload):min(len(payload)+readStepBytes, cap(payload))]
		if err := l.waitForRate(ctx, len(step)); err != nil {
			return nil, err
		}
		c.socket.readAhead = size > 2*tlsRecordBytes
		_, err := io.ReadFull(c.tls, step)
		c.socket.readAhead = false
		if err != nil {
			return nil, err
		}
		payload = payload[:len(payload)+len(step)]
	}
	return payload, nil
}

func (l *link) skipPayload(ctx context.Context, c *connection, size int, reason error) error {
	l.transport.metrics.countRefusal(reason)
	for ; size > 0; size -= readStepBytes {
		step := min(size, readStepBytes)
		if err := l.waitForRate(ctx, step); err != nil {
			return err
		}
		if _, err := io.CopyN(io.Discard, c.tls, int64(step)); err != nil {
			return err
		}
	}
	return nil
}

func (t *Transport) deliverPayload(sender peer.ID, route *node.Route, payload []byte, release func()) {
	message, err := route.Decode(payload)
	if err != nil {
		release()
		t.metrics.countRefusal(err)
		t.config.Logger.Debug("message dropped", "sender", sender, "type", route.Spec.Type, "error", err)
		return
	}
	t.metrics.countMessages(directionReceived, route.Spec.Type, 1, headerBytes+len(payload))
	t.config.Receive(sender, message, release)
}

// sendToSelf holds back a frame sent before Run, because its route may not be registered yet.
func (t *Transport) sendToSelf(frame []byte) {
	cost := int64(len(frame) + frameMemoryCost)
	if !t.selfBudget.TryAcquire(cost) {
		t.metrics.countDrop(dropQueueFull)
		return
	}
	release := func() { t.selfBudget.Release(cost) }
	select {
	case <-t.started:
		t.receiveFromSelf(frame, release)
	default:
		go func() {
			t.waitUntilStarted()
			t.receiveFromSelf(frame, release)
		}()
	}
}

// receiveFromSelf copies the payload, because the handler owns it and other recipients share frame.
func (t *Transport) receiveFromSelf(frame []byte, release func()) {
	header := decodeHeader(frame)
	route, err := t.config.Router.Admit(t.config.Self.Role, wire.MessageType(header.tag), header.size)
	if err != nil {
		release()
		t.metrics.countRefusal(err)
		return
	}
	t.deliverPayload(t.config.Self, route, bytes.Clone(frame[headerBytes:]), release)
}
