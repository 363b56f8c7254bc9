package epoch

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire"
)

// routingEnv has just enough of an Env to receive messages.
type routingEnv struct {
	node.Env
	router node.Router
}

func (*routingEnv) Self() peer.ID                  { return consensusID }
func (*routingEnv) Metrics() prometheus.Registerer { return prometheus.NewRegistry() }
func (e *routingEnv) Register(route node.Route)    { e.router.Register(route) }

// BenchmarkReceive measures the admission, decoding and delivery of one approval.
func BenchmarkReceive(b *testing.B) {
	startRole := func(env node.Env, _ *protocol.Committee, _ protocol.Identity) error {
		node.Handle(env, func(peer.ID, *protocol.VerifierReport) {}, peer.Verifier)
		return nil
	}
	direct, supervised := &routingEnv{}, &routingEnv{}
	_ = startRole(direct, nil, protocol.Identity{})
	config := Config{Committee: makeFirstEpoch(b), NodeKey: identities[consensusID].NodeKey.Public(), Host: &testNode{}, StartRole: startRole}
	if err := NewSupervisor(supervised, config).Start(); err != nil {
		b.Fatal(err)
	}
	messageType, payload := new(protocol.VerifierReport).Spec().Type, wire.Encode(&protocol.VerifierReport{})
	for name, env := range map[string]*routingEnv{"direct": direct, "supervised": supervised} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				route, _ := env.router.Admit(peer.Verifier, messageType, len(payload))
				message, _ := route.Decode(payload)
				env.router.Deliver(verifierID, message)
			}
		})
	}
}
