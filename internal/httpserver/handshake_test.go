package httpserver

import (
	"context"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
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
