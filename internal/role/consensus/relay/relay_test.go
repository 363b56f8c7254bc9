package relay

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/crypto/mac"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/simulation"
	"github.com/remint/remint/internal/wire"
	"github.com/remint/remint/internal/wire/bitmap"
)

// The nodes below MaxCombiners are the combiners of all others.
const (
	senderIndex, subscriberIndex = MaxCombiners, MaxCombiners + 1
	linkDelay                    = time.Millisecond
)

type textMessage struct{ text []byte }

func (*textMessage) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 250, MaxBytes: 1024} }
func (m *textMessage) Code(c *wire.Codec)   { c.Remainder(&m.text, 0) }

type network struct {
	*simulation.World
	machines []*simulation.Node
	relays   [MinSiteSize]*Relay
	// received holds the texts that each node got, and bundles those that subscriberIndex was sent.
	received [MinSiteSize][]string
	bundles  []*Bundle
}

func newNetwork(t *testing.T) *network {
	n := &network{World: simulation.NewWorld(1, simulation.Options{Network: simulation.Network{Delay: linkDelay}})}
	for index := range MinSiteSize {
		n.machines = append(n.machines, n.AddNode(makeID(index), n.startNode))
	}
	n.AddObserver(func(_, to peer.ID, message node.Message) {
		if _, isBundle := message.(*Bundle); isBundle && to.Index == subscriberIndex {
			n.bundles = append(n.bundles, &Bundle{})
			require.NoError(t, wire.Decode(wire.Encode(message), n.bundles[len(n.bundles)-1]))
		}
	})
	n.waitForSubscriptions()
	return n
}

func (n *network) waitForSubscriptions() { n.RunFor(2*tickInterval + 10*linkDelay) }

func (n *network) startNode(env node.Env) error {
	index := env.Self().Index
	record := func(text []byte) { n.received[index] = append(n.received[index], string(text)) }
	n.relays[index] = Start(env, Config{
		NodeCount: MinSiteSize, MessagesPerSecond: 80, OnMessage: func(_ peer.ID, payload []byte) { record(payload) },
		SelectCombiners: func() []int {
			if index < MaxCombiners {
				return nil
			}
			return []int{0, 1, 2}
		},
	})
	node.Handle(env, func(_ peer.ID, message *textMessage) { record(message.text) }, peer.Consensus)
	return nil
}

// sendText returns the number of recipients that the relay took over.
func (n *network) sendText(text string) int {
	return n.relays[senderIndex].SendMessage(&textMessage{[]byte(text)}).Count()
}

func (n *network) dropBundles() {
	n.SetFilter(func(_, _ peer.ID, message node.Message) bool {
		_, isBundle := message.(*Bundle)
		return !isBundle
	})
}

// sendBundle delivers bundle from the node with index to subscriberIndex.
func (n *network) sendBundle(index int, bundle *Bundle) {
	n.SetFilter(nil)
	n.machines[index].Env().Send(bundle, makeID(subscriberIndex))
	n.RunFor(10 * linkDelay)
}

func TestEachNodeGetsEachMessageOnceThroughAnyCombiner(t *testing.T) {
	for crashedCount := range MaxCombiners {
		n := newNetwork(t)
		for _, machine := range n.machines[:crashedCount] {
			machine.Crash()
		}
		require.Equal(t, MinSiteSize-1, n.sendText("a"))
		n.sendText("b")
		n.RunFor(MaxDelay)
		for index := crashedCount; index < MinSiteSize; index++ {
			if index != senderIndex {
				require.Equal(t, []string{"a", "b"}, n.received[index], "node %d", index)
			}
		}
		require.Len(t, n.bundles, MaxCombiners-crashedCount)
	}
}

func TestFlushEndsTheHold(t *testing.T) {
	n := newNetwork(t)
	n.sendText("a")
	n.RunFor(MaxHoldTime / 2)
	require.Empty(t, n.received[subscriberIndex])
	n.relays[0].Flush()
	n.RunFor(2 * linkDelay)
	require.Equal(t, []string{"a"}, n.received[subscriberIndex])
}

func TestCombinerCanNeitherAlterNorReplayAMessage(t *testing.T) {
	n := newNetwork(t)
	n.dropBundles()
	n.sendText("a")
	n.RunFor(MaxDelay)
	genuine := n.bundles[0].Entries[0]
	for _, alter := range []func(*Entry){
		func(e *Entry) { e.Payload = []byte("b") }, func(e *Entry) { e.Sequence++ }, func(e *Entry) { e.Tag[0]++ },
		func(e *Entry) { e.Sender = 0 }, func(e *Entry) { e.Sender = subscriberIndex }, func(e *Entry) { e.Sender = math.MaxInt },
	} {
		altered := genuine
		alter(&altered)
		n.sendBundle(0, &Bundle{[]Entry{altered}})
	}
	n.sendBundle(MinSiteSize-1, &Bundle{[]Entry{genuine}})
	require.Empty(t, n.received[subscriberIndex])
	n.sendBundle(0, &Bundle{[]Entry{genuine, genuine}})
	require.Equal(t, []string{"a"}, n.received[subscriberIndex])

	for _, index := range []int{senderIndex, subscriberIndex} {
		n.machines[index].Restart()
		n.waitForSubscriptions()
		n.received[subscriberIndex] = nil
		n.sendBundle(0, n.bundles[0])
		require.Empty(t, n.received[subscriberIndex], "after the restart of node %d", index)
		n.bundles = nil
		n.sendText("c")
		n.RunFor(MaxDelay)
		require.Equal(t, []string{"c"}, n.received[subscriberIndex])
	}
}

func TestLateEnvelopeOfAnEarlierProcessHidesNoMessage(t *testing.T) {
	n := newNetwork(t)
	var late Envelope
	n.AddObserver(func(_, _ peer.ID, message node.Message) {
		if _, isEnvelope := message.(*Envelope); isEnvelope {
			require.NoError(t, wire.Decode(wire.Encode(message), &late))
		}
	})
	for range 2 * windowSize {
		n.sendText("a")
	}
	n.RunFor(MaxDelay)
	n.machines[senderIndex].Restart()
	n.waitForSubscriptions()
	n.machines[senderIndex].Env().Send(&late, makeID(subscriberIndex))
	n.RunFor(MaxDelay)
	n.received[subscriberIndex] = nil
	n.sendText("b")
	n.RunFor(MaxDelay)
	require.Equal(t, []string{"b"}, n.received[subscriberIndex])
}

func TestRestartedSubscriberGetsMessagesDirectly(t *testing.T) {
	n := newNetwork(t)
	n.machines[subscriberIndex].Restart()
	n.RunFor(2 * linkDelay)
	require.False(t, n.relays[senderIndex].SendMessage(&textMessage{}).Has(subscriberIndex))
}

func TestOnlyAnOverdueMessageIsRepeatedAndStartsABypass(t *testing.T) {
	n := newNetwork(t)
	n.dropBundles()
	request := func() {
		n.relays[subscriberIndex].RequestMissing(bitmap.New(senderIndex), true)
		n.RunFor(3 * linkDelay)
	}
	for _, bypassDuration := range []time.Duration{minBypassDuration, 2 * minBypassDuration, 4 * minBypassDuration} {
		n.received[subscriberIndex] = nil
		require.Equal(t, MinSiteSize-1, n.sendText("a"))
		request()
		require.Empty(t, n.received[subscriberIndex])
		n.RunFor(MaxDelay)
		request()
		request()
		require.Equal(t, []string{"a"}, n.received[subscriberIndex])
		n.RunFor(bypassDuration - 10*linkDelay)
		require.Equal(t, MinSiteSize-2, n.sendText("b"))
		n.RunFor(10 * linkDelay)
	}
}

func TestSkippedMessageIsRequested(t *testing.T) {
	n := newNetwork(t)
	n.dropBundles()
	n.sendText("a")
	n.RunFor(MaxDelay)
	n.SetFilter(nil)
	n.sendText("b")
	n.RunFor(MaxDelay)
	n.relays[subscriberIndex].RequestMissing(nil, false)
	n.RunFor(3 * linkDelay)
	require.Equal(t, []string{"b", "a"}, n.received[subscriberIndex])
}

func TestLongMessageIsNotRelayed(t *testing.T) {
	require.Zero(t, newNetwork(t).sendText(string(make([]byte, maxPayloadBytes+1))))
}

func TestFloodingSenderLeavesTheShareOfOthers(t *testing.T) {
	n := newNetwork(t)
	flooder := n.machines[MinSiteSize-1].Env()
	for range 1000 {
		flooder.Send(&Envelope{Subscribers: bitmap.New(subscriberIndex, 1000), Tags: make([]mac.Tag, 2)}, makeID(0))
		flooder.Send(&Envelope{Subscribers: bitmap.New(senderIndex, subscriberIndex), Tags: make([]mac.Tag, 1)}, makeID(0))
	}
	n.sendText("a")
	n.RunFor(MaxDelay)
	require.Equal(t, []string{"a"}, n.received[subscriberIndex])
	longest := slices.MaxFunc(n.bundles, func(a, b *Bundle) int { return len(a.Entries) - len(b.Entries) })
	require.Len(t, longest.Entries, senderBurst+1)
}

func TestSequenceWindowMatchesASet(t *testing.T) {
	random := simulation.NewWorld(1, simulation.Options{}).Random()
	var window sequenceWindow
	added := map[uint64]bool{}
	for range 2000 {
		sequence := max(window.Highest+random.Uint64N(160), 80) - 80
		window.add(sequence)
		added[sequence] = true
		probe := max(window.Highest+random.Uint64N(100), 90) - 90
		require.Equal(t, added[probe] || probe+windowSize <= window.Highest, window.has(probe))
	}
}
