package client

import (
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/remint/remint/api/remint/v1/remintv1connect"
)

// A limit on the bytes of a response does not bound its memory: an empty element has 2 bytes, and takes hundreds
// once it is decoded. The SDK has the same limits.
const (
	// maxResponseCost bounds the cost of a message. A byte of packed numbers costs 1, and any other list element
	// elementCost.
	maxResponseCost = 1 << 20
	elementCost     = 16
	// maxErrorBytes bounds the JSON of an error or of the end of a stream.
	maxErrorBytes = 64 << 10
)

// boundedCodec is Connect's binary codec with the limit maxResponseCost.
type boundedCodec struct{}

// Name implements connect.Codec.
func (boundedCodec) Name() string { return "proto" }

// Marshal implements connect.Codec.
func (boundedCodec) Marshal(message any) ([]byte, error) {
	return proto.Marshal(message.(proto.Message))
}

// MarshalStable lets Connect encode the URL of a GET request.
func (boundedCodec) MarshalStable(message any) ([]byte, error) {
	return proto.MarshalOptions{Deterministic: true}.Marshal(message.(proto.Message))
}

// IsBinary makes Connect use Base64 in that URL.
func (boundedCodec) IsBinary() bool { return true }

// Unmarshal implements connect.Codec.
func (boundedCodec) Unmarshal(data []byte, message any) error {
	target := message.(proto.Message)
	if computeCost(data, target.ProtoReflect().Descriptor(), 0) > maxResponseCost {
		return fmt.Errorf("the response has more than %d list elements or %d bytes of numbers", maxResponseCost/elementCost, maxResponseCost)
	}
	return proto.UnmarshalOptions{DiscardUnknown: true, RecursionLimit: maxResponseDepth}.Unmarshal(data, target)
}

// maxResponseDepth exceeds the nesting of every response.
const maxResponseDepth = 16

// computeCost returns the cost of the lists in data, up to its first malformed field, at which decoding also ends.
func computeCost(data []byte, descriptor protoreflect.MessageDescriptor, depth int) (cost int) {
	for depth <= maxResponseDepth && cost <= maxResponseCost {
		number, wireType, fieldLength := protowire.ConsumeField(data)
		if fieldLength < 0 {
			break
		}
		var content []byte
		if wireType == protowire.BytesType {
			_, _, tagLength := protowire.ConsumeTag(data)
			content, _ = protowire.ConsumeBytes(data[tagLength:])
		}
		data = data[fieldLength:]
		field := descriptor.Fields().ByNumber(number)
		switch {
		case field == nil:
			continue
		case field.IsPacked():
			cost += max(len(content), 1)
		case field.IsList():
			cost += elementCost
		}
		if field.Message() != nil {
			cost += computeCost(content, field.Message(), depth+1)
		}
	}
	return cost
}

// responseLimiter is an http.RoundTripper that applies maxErrorBytes, reports progress, and verifies large blocks while they arrive.
type responseLimiter struct {
	http.RoundTripper
	client *Client
}

// RoundTrip implements http.RoundTripper.
func (l responseLimiter) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := l.RoundTripper.RoundTrip(request)
	if w, hasWatchdog := request.Context().Value(progressKey{}).(*watchdog); hasWatchdog && err == nil {
		response.Body = &progressReader{ReadCloser: response.Body, watchdog: w}
	}
	switch {
	case err != nil:
	case response.StatusCode != http.StatusOK:
		response.Body = http.MaxBytesReader(nil, response.Body, maxErrorBytes)
	case strings.HasPrefix(request.Header.Get("Content-Type"), "application/connect"):
		hasBlocks := strings.HasSuffix(request.URL.Path, remintv1connect.LedgerServiceStreamBlocksProcedure)
		response.Body = &envelopeReader{ReadCloser: response.Body, client: l.client, hasBlocks: hasBlocks}
	default:
		if partial, isKept := request.Context().Value(partialResponseKey{}).(*partialResponse); isKept {
			partial.ReadCloser, response.Body = response.Body, partial
		}
	}
	return response, err
}

// envelopeReader passes a Connect stream through. It fails at an envelope with flags that exceeds maxErrorBytes, and
// with the error of a blockScanner.
type envelopeReader struct {
	io.ReadCloser
	client    *Client
	hasBlocks bool
	// prefix collects the flags and the length of the next envelope, once remainingCount is 0.
	prefix         []byte
	remainingCount int64
	// content reads the message of the current envelope.
	content io.Reader
}

func (r *envelopeReader) Read(buffer []byte) (int, error) {
	const prefixLength = 5
	if r.remainingCount > 0 {
		byteCount, err := r.content.Read(buffer[:min(int64(len(buffer)), r.remainingCount)])
		r.remainingCount -= int64(byteCount)
		return byteCount, err
	}
	byteCount, err := r.ReadCloser.Read(buffer[:min(len(buffer), prefixLength-len(r.prefix))])
	r.prefix = append(r.prefix, buffer[:byteCount]...)
	if len(r.prefix) == prefixLength {
		length := int64(binary.BigEndian.Uint32(r.prefix[1:]))
		if r.prefix[0] != 0 && length > maxErrorBytes {
			return 0, fmt.Errorf("the end of the stream has %d bytes, expected at most %d", length, maxErrorBytes)
		}
		r.prefix, r.remainingCount, r.content = r.prefix[:0], length, r.ReadCloser
		if r.hasBlocks && length > maxResponseBytes {
			r.content = io.TeeReader(r.ReadCloser, &blockScanner{client: r.client})
		}
	}
	return byteCount, err
}
