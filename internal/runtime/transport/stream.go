package transport

import (
	"errors"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// maxBufferedCopies bounds the copies that wait for one connection's reader.
const maxBufferedCopies = 64

// segment is a part of a stream.
type segment struct {
	offset uint64
	data   []byte
}

func (s segment) getEnd() uint64 { return s.offset + uint64(len(s.data)) }

// stream is a TCP connection whose bytes may also travel in datagrams. Read returns each byte once and in
// order, from the path that delivered it first. It has one reader and one writer at a time.
type stream struct {
	*net.TCPConn
	// copier is nil until the peer has answered over UDP.
	copier       atomic.Pointer[copier]
	writtenBytes uint64
	// tcpOffset counts the bytes read from TCP, and is at most readOffset.
	tcpOffset uint64

	mutex sync.Mutex
	// readOffset counts the bytes that Read has returned. Only Read changes it.
	readOffset uint64
	// copies is sorted by offset.
	copies []segment
	// isInterrupted is true while a past deadline keeps the reader from waiting for TCP.
	isInterrupted bool
}

func (s *stream) Write(data []byte) (int, error) {
	count, err := s.writeDirectly(data)
	if copier := s.copier.Load(); copier != nil {
		copier.sendCopy(segment{s.writtenBytes, data[:count]})
	}
	s.writtenBytes += uint64(count)
	return count, err
}

func (s *stream) Read(buffer []byte) (int, error) {
	for len(buffer) > 0 {
		if count := s.readCopy(buffer); count > 0 {
			return count, nil
		}
		count, err := s.readDirectly(buffer)
		if errors.Is(err, os.ErrDeadlineExceeded) && s.clearInterruption() {
			continue
		}
		count = s.dropDuplicateBytes(buffer[:count])
		if count > 0 || err != nil {
			return count, err
		}
	}
	return 0, nil
}

// readCopy fills buffer from the copy that has the next byte, if there is one.
func (s *stream) readCopy(buffer []byte) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.copies = slices.DeleteFunc(s.copies, func(buffered segment) bool { return buffered.getEnd() <= s.readOffset })
	if len(s.copies) == 0 || s.copies[0].offset > s.readOffset {
		return 0
	}
	count := copy(buffer, s.copies[0].data[s.readOffset-s.copies[0].offset:])
	s.readOffset += uint64(count)
	return count
}

// dropDuplicateBytes removes from received, which came over TCP, what copies have delivered.
// It returns the remaining length.
func (s *stream) dropDuplicateBytes(received []byte) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	duplicateCount := min(s.readOffset-s.tcpOffset, uint64(len(received)))
	s.tcpOffset += uint64(len(received))
	s.readOffset = max(s.readOffset, s.tcpOffset)
	if duplicateCount == 0 {
		return len(received)
	}
	return copy(received, received[duplicateCount:])
}

// clearInterruption reports whether addCopy had set the deadline.
func (s *stream) clearInterruption() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	wasInterrupted := s.isInterrupted
	if wasInterrupted {
		s.isInterrupted = false
		_ = s.SetReadDeadline(time.Time{}) // The next read reports a closed connection.
	}
	return wasInterrupted
}

// addCopy buffers received unless its bytes have been read or the buffer is full. It does not retain received.data.
func (s *stream) addCopy(received segment) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if received.getEnd() <= s.readOffset || len(s.copies) >= maxBufferedCopies {
		return
	}
	index := len(s.copies)
	for index > 0 && s.copies[index-1].offset > received.offset {
		index--
	}
	s.copies = slices.Insert(s.copies, index, segment{received.offset, slices.Clone(received.data)})
	if !s.isInterrupted {
		s.isInterrupted = true
		_ = s.SetReadDeadline(time.Unix(1, 0)) // It fails only when closed, and then no reader waits.
	}
}
