package simulation_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/simulation"
)

// sendAfterLoss loses the packet of one message, sends another after gap, and returns their arrival times.
func sendAfterLoss(gap time.Duration) (arrivalTimes []time.Duration) {
	network := simulation.Network{Delay: 40 * time.Millisecond, PacketLossRate: 1}
	world := simulation.NewWorld(1, simulation.Options{Network: network})
	startTime := world.Now()
	sender := world.AddNode(ids[0], nil).Env()
	node.Handle(world.AddNode(ids[1], nil).Env(), func(peer.ID, *note) {
		arrivalTimes = append(arrivalTimes, world.Now().Sub(startTime))
	}, peer.Consensus)
	sender.Send(&note{}, ids[1])
	network.PacketLossRate = 0
	world.SetNetwork(network)
	world.After(gap, func() { sender.Send(&note{}, ids[1]) })
	world.RunFor(2 * time.Second)
	return arrivalTimes
}

func TestLostPacketDelaysItsMessageAndLaterOnes(t *testing.T) {
	const ms = time.Millisecond
	require.Equal(t, []time.Duration{150 * ms, 150 * ms}, sendAfterLoss(10*ms), "a later packet reveals the loss")
	require.Equal(t, []time.Duration{320 * ms, 1040 * ms}, sendAfterLoss(time.Second),
		"a lone packet waits for the timeout")
}
