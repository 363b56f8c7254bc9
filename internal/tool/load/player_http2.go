package load

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	// firstStreamID and headerTableBytes are fixed by RFC 9113.
	firstStreamID    = 1
	headerTableBytes = 4096
	// windowBytes exceeds any response to a player, who therefore never extends the flow control windows.
	windowBytes = 4 << 20
)

// http2Stream is the only stream of an HTTP/2 connection. It reads the response body.
type http2Stream struct {
	framer *http2.Framer
	// response is nil until its header has arrived.
	response *http.Response
	unread   []byte
	hasEnded bool
}

// sendHTTP2Request sends request on the new connection socket, and waits for the header of the response.
// The request's header and body must each fit one frame of 16 KiB.
func sendHTTP2Request(socket net.Conn, request *http.Request) (*http.Response, error) {
	frames, err := encodeHTTP2Request(request)
	if err == nil {
		_, err = socket.Write(frames)
	}
	s := &http2Stream{framer: http2.NewFramer(socket, socket)}
	s.framer.ReadMetaHeaders = hpack.NewDecoder(headerTableBytes, nil)
	for err == nil && s.response == nil {
		err = s.readFrame()
	}
	return s.response, err
}

// encodeHTTP2Request returns the connection preface and the frames of request.
func encodeHTTP2Request(request *http.Request) ([]byte, error) {
	var header bytes.Buffer
	encoder := hpack.NewEncoder(&header)
	addField := func(name, value string) {
		_ = encoder.WriteField(hpack.HeaderField{Name: name, Value: value}) // A bytes.Buffer does not fail.
	}
	addField(":method", request.Method)
	addField(":scheme", request.URL.Scheme)
	addField(":authority", request.URL.Host)
	addField(":path", request.URL.RequestURI())
	for name, values := range request.Header {
		addField(strings.ToLower(name), strings.Join(values, ", "))
	}
	body, err := io.ReadAll(request.Body)
	addField("content-length", strconv.Itoa(len(body)))
	frames := bytes.NewBufferString(http2.ClientPreface)
	framer := http2.NewFramer(frames, nil)
	err = errors.Join(err,
		framer.WriteSettings(http2.Setting{ID: http2.SettingEnablePush}, http2.Setting{ID: http2.SettingInitialWindowSize, Val: windowBytes}),
		framer.WriteWindowUpdate(0, windowBytes),
		framer.WriteHeaders(http2.HeadersFrameParam{StreamID: firstStreamID, BlockFragment: header.Bytes(), EndHeaders: true}),
		framer.WriteData(firstStreamID, true, body))
	return frames.Bytes(), err
}

// Read implements io.Reader.
func (s *http2Stream) Read(buffer []byte) (int, error) {
	for len(s.unread) == 0 {
		if err := s.readFrame(); err != nil {
			return 0, err
		}
	}
	byteCount := copy(buffer, s.unread)
	s.unread = s.unread[byteCount:]
	return byteCount, nil
}

// readFrame handles the next frame, and returns io.EOF after the end of the stream.
func (s *http2Stream) readFrame() error {
	if s.hasEnded {
		return io.EOF
	}
	frame, err := s.framer.ReadFrame()
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	} else if err != nil {
		return err
	}
	switch frame := frame.(type) {
	case *http2.MetaHeadersFrame:
		if s.hasEnded = frame.StreamEnded(); s.response == nil {
			return s.startResponse(frame)
		}
	case *http2.DataFrame:
		s.unread, s.hasEnded = frame.Data(), frame.StreamEnded()
	case *http2.SettingsFrame:
		if !frame.IsAck() {
			return s.framer.WriteSettingsAck()
		}
	case *http2.PingFrame:
		if !frame.IsAck() {
			return s.framer.WritePing(true, frame.Data)
		}
	case *http2.RSTStreamFrame:
		return fmt.Errorf("the server reset the HTTP/2 stream with %s", frame.ErrCode)
	case *http2.GoAwayFrame:
		if frame.LastStreamID < firstStreamID {
			return fmt.Errorf("the server ended the HTTP/2 connection with %s", frame.ErrCode)
		}
	}
	return nil
}

func (s *http2Stream) startResponse(frame *http2.MetaHeadersFrame) (err error) {
	s.response = &http.Response{Status: frame.PseudoValue("status"), ProtoMajor: 2, Header: http.Header{}, Body: io.NopCloser(s)}
	for _, field := range frame.RegularFields() {
		s.response.Header.Add(field.Name, field.Value)
	}
	s.response.StatusCode, err = strconv.Atoi(s.response.Status)
	return err
}
