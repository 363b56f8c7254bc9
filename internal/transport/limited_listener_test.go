package transport

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"
)

func TestLimitedListenerClosesExcessConnections(t *testing.T) {
	tcp, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer tcp.Close()
	listener, accepted := LimitListener(tcp, 1, 1), make(chan net.Conn, 8)
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			accepted <- connection
		}
	}()
	dial := func() net.Conn {
		connection, err := net.Dial("tcp", tcp.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = connection.Close() })
		_ = connection.SetDeadline(time.Now().Add(time.Minute))
		return connection
	}
	// The second round needs the slot of the first, which a repeated Close must release only once.
	for round := range 2 {
		dial()
		admitted := <-accepted
		if _, err := dial().Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
			t.Fatalf("round %d: the excess connection has error %v, expected EOF", round, err)
		}
		_, _ = admitted.Close(), admitted.Close()
	}
}
