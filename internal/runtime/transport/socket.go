package transport

import (
	"bufio"
	"net"
	"sync"
)

const (
	socketBufferBytes = 256 * kibibyte
	tlsRecordBytes    = 16 * kibibyte
)

var (
	socketReaders = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, socketBufferBytes) }}
	socketWriters = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, socketBufferBytes) }}
	recordWriters = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, tlsRecordBytes) }}
)

// socket lies under TLS, which would otherwise make one system call per record. It borrows buffers
// only while data is in transit, so an idle connection holds none.
type socket struct {
	*net.TCPConn
	// readAhead is set by the reading goroutine while several more records are expected.
	readAhead bool
	reader    *bufio.Reader

	// writeMutex is needed because TLS also writes from Read, for alerts and key updates.
	writeMutex sync.Mutex
	writer     *bufio.Writer
}

func (s *socket) Read(buffer []byte) (int, error) {
	if s.reader == nil {
		if !s.readAhead {
			return s.readDirectly(buffer)
		}
		s.reader = socketReaders.Get().(*bufio.Reader)
		s.reader.Reset(s.TCPConn)
	}
	count, err := s.reader.Read(buffer)
	if s.reader.Buffered() == 0 {
		socketReaders.Put(s.reader)
		s.reader = nil
	}
	return count, err
}

func (s *socket) Write(data []byte) (int, error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.writer == nil {
		return s.writeDirectly(data)
	}
	return s.writer.Write(data)
}

// startBuffering collects writes until flush.
func (s *socket) startBuffering() {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.writer = socketWriters.Get().(*bufio.Writer)
	s.writer.Reset(s.TCPConn)
}

func (s *socket) flush() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	err := s.writer.Flush()
	socketWriters.Put(s.writer)
	s.writer = nil
	return err
}
