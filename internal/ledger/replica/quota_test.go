package replica

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/fetch"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/simulation"
	"github.com/remint/remint/internal/wire"
)

// The faultyGateways share one address, and honestGateway has another.
var (
	faultyGateways = peer.ListIDs(peer.Gateway, 31)
	honestGateway  = peer.ID{Role: peer.Gateway, Index: len(faultyGateways)}
)

// floodAddressEnv reports those two addresses.
type floodAddressEnv struct{ node.Env }

func (e floodAddressEnv) GetLink(id peer.ID) node.Link {
	link := e.Env.GetLink(id)
	link.Address = netip.AddrFrom4([4]byte{192, 0, 2, byte(id.Index / len(faultyGateways))})
	return link
}

// All requests reach an executor at one instant. A part is read off the loop, and an invalid name costs only the rate.
func TestFaultyPeersLeaveAShareOfRequests(t *testing.T) {
	t.Parallel()
	for name, request := range map[string]fetch.Request{
		"rate":  {Kind: fetch.Page},
		"loads": {Kind: fetch.Part, Name: wire.Encode(&PartName{Height: 1})},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetworkWithExecutors(t, smallWorkload, Config{}, 5)
			n.world.SetNetwork(simulation.Network{Delay: time.Millisecond})
			server, envs := n.executors[4], map[peer.ID]node.Env{}
			server.hasFloodAddresses = true
			server.Restart()
			for _, e := range n.executors {
				envs[e.ID()] = e.Env()
			}
			for _, id := range append(slices.Clone(faultyGateways), honestGateway) {
				envs[id] = n.world.AddNode(id, nil).Env()
				node.Handle(envs[id], func(peer.ID, *fetch.Refusal) {}, peer.Executor)
			}
			n.world.RunFor(time.Second)
			isBusy := map[peer.ID]bool{}
			n.world.AddObserver(func(_, to peer.ID, message node.Message) {
				if refusal, isRefusal := message.(*fetch.Refusal); isRefusal {
					isBusy[to] = isBusy[to] || refusal.IsBusy
				}
			})

			executors, expected := peer.ListIDs(peer.Executor, 4), map[peer.ID]bool{}
			sendRequests := func(sender peer.ID, count int) {
				for range count {
					request.ID++
					envs[sender].Send(new(request), server.ID())
				}
			}
			for _, sender := range slices.Concat(executors[1:], faultyGateways) {
				sendRequests(sender, 1001)
				expected[sender] = true
			}
			for _, sender := range []peer.ID{executors[0], honestGateway} {
				sendRequests(sender, 1)
				expected[sender] = false
			}
			n.world.RunFor(100 * time.Millisecond)
			require.Equal(t, expected, isBusy)
		})
	}
}
