package transport

import (
	"bytes"
	"encoding/binary"
	"sync"

	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire"
)

// headerBytes is the size of a frame's header: kind, tag and a big-endian 32-bit payload size.
const headerBytes = 6

type frameKind uint8

const (
	// messageFrame has the MessageType as its tag. The other kinds have no payload.
	messageFrame frameKind = iota
	// pingFrame has a sequence number as its tag, which pongFrame repeats.
	pingFrame
	pongFrame
	// dialRequestFrame asks a peer that does not listen to open the other lane, or to test its connection there.
	dialRequestFrame
	// paddingFrame has no effect. It opens or tests a connection.
	paddingFrame
)

type frameHeader struct {
	kind frameKind
	tag  uint8
	size int
}

func (h frameHeader) appendTo(buffer []byte) []byte {
	return binary.BigEndian.AppendUint32(append(buffer, byte(h.kind), h.tag), uint32(h.size))
}

func decodeHeader(frame []byte) frameHeader {
	return frameHeader{frameKind(frame[0]), frame[1], int(binary.BigEndian.Uint32(frame[2:]))}
}

func makeEmptyFrame(kind frameKind, tag uint8) []byte {
	return frameHeader{kind: kind, tag: tag}.appendTo(make([]byte, 0, headerBytes))
}

var encodingBuffers = sync.Pool{New: func() any { return new(make([]byte, headerBytes, 4*kibibyte)) }}

// encodeFrame encodes into a reused buffer and copies once, which is cheaper than growing a new one.
func encodeFrame(message node.Message) []byte {
	buffer := encodingBuffers.Get().(*[]byte)
	defer encodingBuffers.Put(buffer)
	*buffer = wire.Append((*buffer)[:headerBytes], message)
	frameHeader{messageFrame, uint8(message.Spec().Type), len(*buffer) - headerBytes}.appendTo((*buffer)[:0])
	return bytes.Clone(*buffer)
}
