package httpserver

import (
	"context"
	"crypto/tls"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestHandshakesTakeTurnsAmongAddresses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		slots, floodAddress := newComputeSlots(1), netip.MustParseAddr("192.0.2.1")
		playerAddress := floodAddress
		for slots.listSemaphores(playerAddress) == slots.listSemaphores(floodAddress) {
			playerAddress = playerAddress.Next()
		}
		var floodCount, playerCount atomic.Int64
		finishComputation := make(chan struct{})
		// Each handshake reads one byte, computes, and then waits for a client that stays silent.
		startHandshake := func(address netip.Addr, computedCount *atomic.Int64) {
			client, server := net.Pipe()
			context.AfterFunc(ctx, func() { _ = client.Close() })
			go func() {
				scheduled := &scheduledConnection{Conn: server, turn: &computeTurn{ctx: ctx, semaphores: slots.listSemaphores(address)}}
				for _, err := scheduled.Read(make([]byte, 1)); err == nil; _, err = scheduled.Read(make([]byte, 1)) {
					computedCount.Add(1)
					<-finishComputation
				}
			}()
			_, _ = client.Write([]byte{0})
			synctest.Wait()
		}
		defer close(finishComputation)
		for range 100 {
			startHandshake(floodAddress, &floodCount)
		}
		startHandshake(playerAddress, &playerCount)
		finishComputation <- struct{}{}
		if synctest.Wait(); floodCount.Load() != 1 || playerCount.Load() != 1 {
			t.Errorf("floodCount=%d and playerCount=%d after one turn, expected 1 and 1", floodCount.Load(), playerCount.Load())
		}
	})
}

func TestAHandshakeFinishesWithoutASecondTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		certificate, clientConfig := generateCertificate(t)
		ctx, cancel := context.WithTimeout(t.Context(), headerTimeout)
		defer cancel()
		client, server := net.Pipe()
		defer server.Close()
		go func() {
			_ = tls.Client(client, clientConfig).HandshakeContext(ctx)
		}()
		semaphores := newComputeSlots(1).listSemaphores(netip.Addr{})
		config := &tls.Config{GetCertificate: markLastTurn(func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			// Another handshake queues for the only slot, and never releases it.
			go func() { _ = (&computeTurn{ctx: ctx, semaphores: semaphores}).acquireSlots() }()
			synctest.Wait()
			return certificate, nil
		})}
		scheduled := &scheduledConnection{Conn: server, turn: &computeTurn{ctx: ctx, semaphores: semaphores}, coalescer: coalescingWriter{socket: server}}
		require.NoError(t, tls.Server(scheduled, config).HandshakeContext(ctx))
	})
}
