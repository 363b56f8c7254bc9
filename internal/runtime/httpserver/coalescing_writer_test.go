package httpserver

import (
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheFirstWritesAreCoalesced(t *testing.T) {
	large := strings.Repeat("x", maxCoalescedBytes)
	for name, test := range map[string]struct {
		// bursts are more than coalescingDelay apart, and the connection closes directly after the last.
		bursts   [][]string
		expected []string
	}{
		"flush by timer and by close": {[][]string{{"a", "b"}, {"c", "d"}}, []string{"ab", "cd"}},
		"above maxCoalescedBytes":     {[][]string{{"a", "b", large, "c", "d"}}, []string{"ab", large, "c", "d"}},
	} {
		synctest.Test(t, func(t *testing.T) {
			client, server := net.Pipe()
			var received []string
			go func() {
				buffer := make([]byte, 2*maxCoalescedBytes)
				for byteCount, err := client.Read(buffer); err == nil; byteCount, err = client.Read(buffer) {
					received = append(received, string(buffer[:byteCount]))
				}
			}()
			socket := &scheduledConnection{Conn: server, isHTTP2: true, coalescer: coalescingWriter{socket: server}}
			for _, burst := range test.bursts {
				time.Sleep(2 * coalescingDelay)
				for _, text := range burst {
					_, err := io.WriteString(socket, text)
					require.NoError(t, err)
				}
			}
			require.NoError(t, errors.Join(socket.SetWriteDeadline(time.Now()), socket.Close()))
			if synctest.Wait(); !slices.Equal(received, test.expected) {
				t.Errorf("%s: received=%.8q, expected %.8q", name, received, test.expected)
			}
		})
	}
}

func TestWriteReturnsTheErrorOfAnEarlierFlush(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, server := net.Pipe()
		writer := &coalescingWriter{socket: server}
		_, err := io.WriteString(writer, "a")
		require.NoError(t, errors.Join(err, client.Close()))
		time.Sleep(2 * coalescingDelay)
		if _, err := io.WriteString(writer, "b"); !errors.Is(err, io.ErrClosedPipe) {
			t.Errorf("err=%v, expected %v", err, io.ErrClosedPipe)
		}
	})
}

func TestCloseInterruptsABlockedWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, server := net.Pipe()
		socket := &scheduledConnection{Conn: server, isHTTP2: true, coalescer: coalescingWriter{socket: server}}
		time.AfterFunc(time.Second, func() { _ = socket.Close() })
		if _, err := socket.Write(make([]byte, 2*maxCoalescedBytes)); !errors.Is(err, io.ErrClosedPipe) {
			t.Errorf("err=%v, expected %v", err, io.ErrClosedPipe)
		}
	})
}

func TestAFailedReadStopsOnlyLaterWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, server := net.Pipe()
		socket := &scheduledConnection{Conn: server, isHTTP2: true, coalescer: coalescingWriter{socket: server}}
		var received strings.Builder
		go func() { _, _ = io.Copy(&received, client) }()
		_, err := io.WriteString(socket, "response")
		require.NoError(t, errors.Join(err, socket.SetReadDeadline(time.Now())))
		_, err = socket.Read(make([]byte, 1))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		_, err = io.WriteString(socket, "alert")
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		require.NoError(t, socket.Close())
		synctest.Wait()
		require.Equal(t, "response", received.String())
	})
}
