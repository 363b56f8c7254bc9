package main

import (
	"context"
	"encoding/gob"
	"fmt"
	"net"
	"time"
)

const (
	// connectTimeout covers the time in which a validator builds its genesis state and finds its peers.
	connectTimeout = 3 * time.Minute
	redialInterval = 200 * time.Millisecond
)

// connection is the client side of clientServer.
type connection struct {
	net.Conn
	decoder      *gob.Decoder
	accountCount uint64
}

// connectValidator returns once the validator commits a block. The connection closes when ctx ends.
func connectValidator(ctx context.Context, target endpoint) (*connection, error) {
	address, deadline := net.JoinHostPort(target.host, target.clientPort), time.Now().Add(connectTimeout)
	dialer := net.Dialer{Deadline: deadline}
	socket, err := dialer.DialContext(ctx, "tcp", address)
	for ; err != nil; socket, err = dialer.DialContext(ctx, "tcp", address) {
		if ctx.Err() != nil || time.Until(deadline) < 2*redialInterval {
			return nil, err
		}
		time.Sleep(redialInterval)
	}
	context.AfterFunc(ctx, func() { socket.Close() })
	timer := time.AfterFunc(time.Until(deadline), func() { socket.Close() })
	defer timer.Stop()
	c := &connection{Conn: socket, decoder: gob.NewDecoder(socket)}
	if err = c.decoder.Decode(&c.accountCount); err == nil {
		err = c.decoder.Decode(&blockReport{})
	}
	if err != nil {
		return nil, fmt.Errorf("wait up to %s for a block from %s: %w", connectTimeout, address, err)
	}
	return c, nil
}

// receiveReports passes each report to handle, until it or the connection fails.
func (c *connection) receiveReports(handle func(*blockReport) error) error {
	for {
		var report blockReport
		if err := c.decoder.Decode(&report); err != nil {
			return fmt.Errorf("receive from %s: %w", c.RemoteAddr(), err)
		}
		if err := handle(&report); err != nil {
			return err
		}
	}
}
