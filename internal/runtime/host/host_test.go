package host

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/storage"
	"github.com/remint/remint/internal/runtime/transport"
	"github.com/remint/remint/internal/wire"
)

var errFinished = errors.New("test finished")

type note struct{ Number int }

func (n *note) Code(c *wire.Codec)   { wire.Uint(c, &n.Number) }
func (*note) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 1, MaxBytes: 10} }

func makeConfig(t *testing.T, role peer.Role) Config {
	seed := [ed25519.SeedSize]byte{byte(role)}
	return Config{Self: peer.ID{Role: role}, Key: ed25519.NewKeyFromSeed(seed[:]), DataDirectory: filepath.Join(t.TempDir(), "node", "data")}
}

// runUntilFinished runs a node that is expected to call Fail(errFinished).
func runUntilFinished(t *testing.T, config Config, start func(env node.Env) error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if err := Run(ctx, config, start); !errors.Is(err, errFinished) {
		t.Fatalf("Run returned %v, expected %v", err, errFinished)
	}
}

func TestPersistConfirmsInOrderAndSurvivesRestart(t *testing.T) {
	const batchCount = 200
	config := makeConfig(t, peer.Consensus)
	var confirmed []uint64
	runUntilFinished(t, config, func(env node.Env) error {
		store, err := env.OpenStore("test", storage.Small)
		if err != nil {
			return err
		}
		for index := range uint64(batchCount) {
			var batch storage.Batch
			batch.Set(storage.MakeKey(1, index), nil)
			env.Persist(store, &batch, func() { confirmed = append(confirmed, index) })
		}
		env.Persist(store, &storage.Batch{}, func() { env.Fail(errFinished) })
		return nil
	})
	storedCount := 0
	runUntilFinished(t, config, func(env node.Env) error {
		store, err := env.OpenStore("test", storage.Small)
		if err != nil {
			return err
		}
		return errors.Join(errFinished, store.Scan(nil, nil, func(_, _ []byte) bool { storedCount++; return true }))
	})
	if len(confirmed) != batchCount || !slices.IsSorted(confirmed) || storedCount != batchCount {
		t.Fatalf("confirmed %v and stored %d batches, expected %d in order", confirmed, storedCount, batchCount)
	}
}

func TestFailStopsCallbacksAndWaitsForWork(t *testing.T) {
	workFinished := false
	runUntilFinished(t, makeConfig(t, peer.Consensus), func(env node.Env) error {
		cancel := env.After(0, func() { t.Error("a cancelled timer fired") })
		time.Sleep(5 * time.Millisecond) // The timer's callback is now queued.
		cancel()
		env.After(0, func() {
			env.Go(func() {
				env.Fail(errFinished)
				time.Sleep(10 * time.Millisecond)
				workFinished = true
			}, func() { t.Error("a callback ran after Fail") })
		})
		return nil
	})
	if !workFinished {
		t.Fatal("Run returned before work had finished")
	}
}

func TestMessageToSelfMayPrecedeItsRoute(t *testing.T) {
	runUntilFinished(t, makeConfig(t, peer.Consensus), func(env node.Env) error {
		env.Send(&note{}, env.Self())
		node.Handle(env, func(peer.ID, *note) { env.Fail(errFinished) }, peer.Consensus)
		return nil
	})
}

func TestDataDirectoryIsLocked(t *testing.T) {
	config := makeConfig(t, peer.Consensus)
	runUntilFinished(t, config, func(node.Env) error {
		err := Run(t.Context(), config, func(node.Env) error { return errFinished })
		if !strings.Contains(err.Error(), "lock data directory") {
			t.Errorf("second Run returned %v, expected a lock error", err)
		}
		return errFinished
	})
}

func TestGatewayExchangesMessagesWithNode(t *testing.T) {
	server, gateway := makeConfig(t, peer.Collector), makeConfig(t, peer.Gateway)
	reserved, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server.ListenAddress, server.AllowAnonymous = reserved.Addr().String(), true
	_ = reserved.Close()
	gateway.Peers = []transport.Peer{{ID: server.Self, Address: server.ListenAddress, Key: [32]byte(server.Key.Public().(ed25519.PublicKey))}}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	result, listening := make(chan error, 1), make(chan struct{})
	go func() {
		result <- Run(ctx, server, func(env node.Env) error {
			node.Handle(env, func(sender peer.ID, request *note) { env.Send(&note{request.Number + 1}, sender) }, peer.Gateway)
			close(listening)
			return nil
		})
	}()
	select {
	case <-listening:
	case err := <-result:
		t.Fatal(err)
	}
	runUntilFinished(t, gateway, func(env node.Env) error {
		node.Handle(env, func(_ peer.ID, reply *note) {
			// The exchange exceeds the pending budget, so it completes only if messages are released.
			if reply.Number < 1000 {
				env.Send(reply, server.Self)
			} else {
				env.Fail(errFinished)
			}
		}, peer.Collector)
		go env.Post(func() { env.Send(&note{}, server.Self) })
		return nil
	})
	cancel()
	if err := <-result; err != nil {
		t.Fatalf("Run returned %v after its context ended, expected nil", err)
	}
}

func TestLoopPrefersHighPriorityWithoutStarvation(t *testing.T) {
	loop, order := newEventLoop(prometheus.NewRegistry()), ""
	for range 3 {
		loop.push(lowPriority, func() { order += "L" })
	}
	for range maxHighPriorityRun + 1 {
		loop.push(highPriority, func() { order += "H" })
	}
	for callback := loop.pop(); callback != nil; callback = loop.pop() {
		callback()
	}
	if expected := strings.Repeat("H", maxHighPriorityRun) + "LHLL"; order != expected {
		t.Fatalf("order is %s, expected %s", order, expected)
	}
}
