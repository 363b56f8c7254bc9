package httpserver

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
)

func findAddressInOtherQueue(slots *computeSlots, address netip.Addr) netip.Addr {
	other := address
	for slots.newTurn(context.Background(), other).queues == slots.newTurn(context.Background(), address).queues {
		other = other.Next()
	}
	return other
}

func TestHandshakesTakeTurnsAmongAddresses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		slots, floodAddress := newComputeSlots(1), netip.MustParseAddr("192.0.2.1")
		playerAddress := findAddressInOtherQueue(slots, floodAddress)
		var floodCount, playerCount atomic.Int64
		finishComputation := make(chan struct{})
		// Each handshake reads one byte, computes, and then waits for a client that stays silent.
		startHandshake := func(address netip.Addr, computedCount *atomic.Int64) {
			client, server := net.Pipe()
			context.AfterFunc(ctx, func() { _ = client.Close() })
			go func() {
				scheduled := &scheduledConnection{Conn: server, turn: slots.newTurn(ctx, address)}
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
		slots := newComputeSlots(1)
		config := &tls.Config{GetCertificate: markLastTurn(func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			// Another handshake queues for the only slot, and never releases it.
			go func() { _ = slots.newTurn(ctx, netip.Addr{}).acquireSlots() }()
			synctest.Wait()
			return certificate, nil
		})}
		scheduled := &scheduledConnection{Conn: server, turn: slots.newTurn(ctx, netip.Addr{}), coalescer: coalescingWriter{socket: server}}
		require.NoError(t, tls.Server(scheduled, config).HandshakeContext(ctx))
	})
}

// countRefusals queues turnCount turns of address, which wait until ctx ends.
func countRefusals(ctx context.Context, slots *computeSlots, address netip.Addr, turnCount int) int {
	errs := make(chan error, turnCount)
	for range turnCount {
		go func() { errs <- slots.newTurn(ctx, address).acquireSlots() }()
		synctest.Wait()
	}
	return len(errs)
}

func TestAFullQueueRefusesOnlyAddressesAboveTheirShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		slots, floodAddress := newComputeSlots(1), netip.MustParseAddr("192.0.2.1")
		playerAddress := findAddressInOtherQueue(slots, floodAddress)
		require.NoError(t, slots.newTurn(ctx, floodAddress).acquireSlots())
		require.Equal(t, 0, countRefusals(ctx, slots, floodAddress, maxWaitersPerSlot/2))
		time.Sleep(maxBurstTime) // The further turns get the lasting limit.
		require.Equal(t, 0, countRefusals(ctx, slots, floodAddress, maxWaitersPerSlot/2))
		require.Equal(t, 5, countRefusals(ctx, slots, floodAddress, 5))
		require.Equal(t, 0, countRefusals(ctx, slots, playerAddress, 1))
		require.Equal(t, 1, countRefusals(ctx, slots, playerAddress, 1))
		cancel()
		synctest.Wait()
		require.Zero(t, slots.shared.waiterCount.Load())
	})
}

func TestEachBurstAfterAPauseIsQueuedWithinItsBound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slots, burstAddress := newComputeSlots(1), netip.MustParseAddr("192.0.2.1")
		playerAddress := findAddressInOtherQueue(slots, burstAddress)
		require.NoError(t, slots.newTurn(t.Context(), burstAddress).acquireSlots())
		for range 2 {
			time.Sleep(2 * maxBurstTime)
			ctx, cancel := context.WithCancel(t.Context())
			require.Equal(t, 0, countRefusals(ctx, slots, burstAddress, burstFactor*maxWaitersPerSlot))
			require.Equal(t, 5, countRefusals(ctx, slots, burstAddress, 5))
			require.Equal(t, 0, countRefusals(ctx, slots, playerAddress, 1))
			cancel()
		}
	})
}

func TestARefusedHandshakeIsClosedWithoutAnAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pipes := &pipeListener{accepted: make(chan net.Conn), done: make(chan struct{})}
		defer pipes.Close()
		registry := prometheus.NewRegistry()
		limited := newLimitedListener(pipes, &Config{MaxConnections: 1, Metrics: registry})
		startHandshakeListener(t.Context(), limited, &tls.Config{}).slots.maxWaiters = 0
		client, server := net.Pipe()
		pipes.accepted <- server
		_, clientConfig := generateCertificate(t)
		require.ErrorIs(t, tls.Client(client, clientConfig).Handshake(), io.EOF)
		synctest.Wait()
		require.Zero(t, limited.connections.CountSlots())
		families, err := registry.Gather()
		require.NoError(t, err)
		refused := families[len(families)-1]
		require.Equal(t, "remint_api_refused_connections_total", refused.GetName())
		require.EqualValues(t, 1, refused.GetMetric()[0].GetCounter().GetValue())
	})
}
