package verifier

import (
	"maps"
	"testing"
	"time"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/simulation"
	"github.com/stretchr/testify/require"
)

// bindingEnv records the bindings in effect.
type bindingEnv struct {
	node.Env
	keys map[peer.ID][32]byte
}

func (e bindingEnv) BindPeer(id peer.ID, key [32]byte, _ string) error {
	if e.keys[id] = key; key == [32]byte{} {
		delete(e.keys, id)
	}
	return nil
}

func (f *fixture) offerWorkers(e *scriptedExecutor, keys ...eddsa.PublicKey) {
	e.Env().Send(&protocol.RelayOffer{WorkerKeys: keys}, verifierID)
	f.runFor(10 * time.Millisecond)
}

// relayPush sends relayed from the first worker of e.
func (f *fixture) relayPush(e *scriptedExecutor, relayed *protocol.RelayedPush) {
	f.sent = nil
	f.world.AddNode(makeWorkerID(e.ID().Index, 0), nil).Env().Send(relayed, verifierID)
	f.runFor(250 * time.Millisecond)
}

func TestOnlyOfferedWorkersPushAndOnlyProbesAreAcknowledged(t *testing.T) {
	f := newFixture(t, 4, simulation.Options{})
	supplier, other := f.getSupplier(), f.getExecutor(1)
	relayed := &protocol.RelayedPush{Push: f.makePush(1, positionPlanned)}
	f.relayPush(supplier, relayed)
	f.offerWorkers(supplier, eddsa.PublicKey{1})
	f.offerWorkers(other, eddsa.PublicKey{1})
	f.relayPush(other, relayed)
	f.relayPush(supplier, &protocol.RelayedPush{Epoch: 1, Push: relayed.Push})
	f.requireVerified()
	f.relayPush(supplier, relayed)
	f.requireVerified(1)
	require.Empty(t, listSent[*protocol.RelayRoutes](f))
	f.relayPush(supplier, &protocol.RelayedPush{})
	require.Contains(t, f.sent, sentMessage{supplier.ID(), &protocol.RelayRoutes{WorkerMask: 1}})
}

func TestMissingPushRevokesTheRoutesOfItsSupplierAndSuspectsIt(t *testing.T) {
	f := newFixture(t, widenableCount, simulation.Options{})
	supplier := f.getExecutor(1)
	f.namedSuppliers, f.sent = map[int]int{0: supplier.ID().Index}, nil
	f.requestChunk(f.makePush(1, positionPlanned), 0)
	f.runFor(300 * time.Millisecond)
	require.Contains(t, f.sent, sentMessage{supplier.ID(), &protocol.RelayRoutes{}})
	require.Equal(t, protocol.SupplierHealthy, f.report.Routes[0].Health)
	require.Equal(t, protocol.SupplierSuspected, f.report.Routes[1].Health)
	f.runFor(minEjection + time.Second)
	require.Equal(t, protocol.SupplierHealthy, f.report.Routes[1].Health)
}

func TestInvalidRelayedPushCountsAgainstTheExecutor(t *testing.T) {
	f := newFixture(t, 4, simulation.Options{})
	bindings := map[peer.ID][32]byte{}
	f.verifier.relays.env = bindingEnv{f.verifier.env, bindings}
	first, push := f.getSupplier(), f.makePush(1, positionPlanned)
	f.offerWorkers(first, eddsa.PublicKey{1}, eddsa.PublicKey{2})
	push.Data = []byte("corrupt")
	f.relayPush(first, &protocol.RelayedPush{Push: push})
	second := f.getSupplier()
	if f.requireVerified(); second == first || f.verifier.intake.admits(first.ID()) {
		t.Fatalf("%s is still the supplier or admitted after its worker sent corrupt data", first.ID())
	}

	f.offerWorkers(first)
	f.offerWorkers(second, eddsa.PublicKey{3})
	if expected := map[peer.ID][32]byte{makeWorkerID(second.ID().Index, 0): {3}}; !maps.Equal(bindings, expected) {
		t.Errorf("bindings=%v, expected %v", bindings, expected)
	}
	if f.relayPush(first, &protocol.RelayedPush{Push: push}); f.getSupplier() != second {
		t.Errorf("the verifier left %s after a push from a worker of %s", second.ID(), first.ID())
	}
}
