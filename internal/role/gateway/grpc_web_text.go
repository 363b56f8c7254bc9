package gateway

import (
	"bufio"
	"encoding/base64"
	"errors"
	"io"
	"net/http"
	"strings"
)

const grpcWebType, grpcWebTextType = "application/grpc-web", "application/grpc-web-text"

var errLineBreak = errors.New("the base64 body has a line break, expected none")

// acceptGRPCWebText serves the base64 form of gRPC-Web, which Connect lacks, through the binary form of next.
func acceptGRPCWebText(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		codec, isText := strings.CutPrefix(request.Header.Get("Content-Type"), grpcWebTextType)
		if !isText {
			next.ServeHTTP(writer, request)
			return
		}
		request = request.Clone(request.Context())
		request.Header.Set("Content-Type", grpcWebType+codec)
		request.Body = &base64Body{Closer: request.Body, source: bufio.NewReader(request.Body)}
		response := &base64Response{ResponseWriter: writer}
		next.ServeHTTP(response, request)
		response.convertHeader() // An error may have no body.
	})
}

// base64Body decodes one group of four characters at a time, because gRPC-Web allows padding within a body.
type base64Body struct {
	io.Closer
	source  *bufio.Reader
	encoded [4]byte
	decoded [3]byte
	unread  []byte
}

// Read waits for the source only until it has one byte.
func (b *base64Body) Read(buffer []byte) (totalCount int, err error) {
	for totalCount < len(buffer) && (totalCount == 0 || b.source.Buffered() >= len(b.encoded)) {
		if len(b.unread) == 0 {
			if _, err := io.ReadFull(b.source, b.encoded[:]); err != nil {
				return totalCount, err
			}
			decodedCount, err := base64.StdEncoding.Decode(b.decoded[:], b.encoded[:])
			if err != nil {
				return totalCount, err
			}
			// Decode skips line breaks, which no limit on the decoded bytes would count.
			if decodedCount == 0 {
				return totalCount, errLineBreak
			}
			b.unread = b.decoded[:decodedCount]
		}
		byteCount := copy(buffer[totalCount:], b.unread)
		b.unread, totalCount = b.unread[byteCount:], totalCount+byteCount
	}
	return totalCount, nil
}

// base64Response encodes a response if it has the type of gRPC-Web.
type base64Response struct {
	http.ResponseWriter
	hasHeader, isEncoded bool
}

func (r *base64Response) convertHeader() {
	if r.hasHeader {
		return
	}
	codec, isGRPCWeb := strings.CutPrefix(r.Header().Get("Content-Type"), grpcWebType)
	if r.hasHeader, r.isEncoded = true, isGRPCWeb; isGRPCWeb {
		r.Header().Set("Content-Type", grpcWebTextType+codec)
	}
}

// WriteHeader implements http.ResponseWriter.
func (r *base64Response) WriteHeader(status int) {
	r.convertHeader()
	r.ResponseWriter.WriteHeader(status)
}

func (r *base64Response) Write(data []byte) (int, error) {
	if r.convertHeader(); !r.isEncoded {
		return r.ResponseWriter.Write(data)
	}
	encoder := base64.NewEncoder(base64.StdEncoding, r.ResponseWriter)
	byteCount, err := encoder.Write(data)
	if err != nil {
		return byteCount, err
	}
	return byteCount, encoder.Close()
}

// Flush implements http.Flusher, which Connect requires for a stream.
func (r *base64Response) Flush() {
	r.convertHeader()
	_ = http.NewResponseController(r.ResponseWriter).Flush() // The next Write fails too.
}

// Unwrap serves http.ResponseController.
func (r *base64Response) Unwrap() http.ResponseWriter { return r.ResponseWriter }
