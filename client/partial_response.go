package client

import (
	"io"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// partialResponseKey is the context key of the partialResponse that gets the body of a request.
type partialResponseKey struct{}

// partialResponse is the body of a unary response. It keeps the first maxResponseBytes, for the case that the rest is late.
type partialResponse struct {
	io.ReadCloser
	received []byte
}

func (r *partialResponse) Read(buffer []byte) (int, error) {
	byteCount, err := r.ReadCloser.Read(buffer)
	r.received = append(r.received, buffer[:min(byteCount, maxResponseBytes-len(r.received))]...)
	return byteCount, err
}

// decodeCompleteFields sets message to the fields that have arrived whole.
func (r *partialResponse) decodeCompleteFields(message proto.Message) error {
	endOffset := 0
	for {
		_, _, fieldLength := protowire.ConsumeField(r.received[endOffset:])
		if fieldLength < 0 {
			return boundedCodec{}.Unmarshal(r.received[:endOffset], message)
		}
		endOffset += fieldLength
	}
}
