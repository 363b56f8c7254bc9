package simulation

import (
	"bytes"
	"hash/crc32"
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire"
)

// reorderFactor is the multiple of the normal delay by which a reordered message may be late.
const reorderFactor = 10

// Network is the condition of all links. It does not affect a node's messages to itself.
type Network struct {
	// Delay is the one-way delay. Each message adds a uniform part of Jitter, which can reorder it.
	Delay, Jitter time.Duration
	// The probabilities, from 0 to 1, that a message is lost, delivered twice or much delayed.
	LossRate, DuplicationRate, ReorderRate float64
	// PacketLossRate is the probability that a packet is lost. Its message, and the later ones of its
	// connection, then wait for the retransmission.
	PacketLossRate float64
}

// SetNetwork replaces the condition of the network for later messages.
func (w *World) SetNetwork(network Network) { w.options.Network = network }

// SetLinkDelay adds getDelay's result to the delay of each link. nil removes it.
func (w *World) SetLinkDelay(getDelay func(from, to peer.ID) time.Duration) { w.linkDelay = getDelay }

// SetFilter drops each message between two IDs for which allow, called during Send, returns false.
// nil removes the filter. message belongs to the sender and must not be modified.
func (w *World) SetFilter(allow func(from, to peer.ID, message node.Message) bool) { w.filter = allow }

// AddObserver calls observe during Send for each recipient, before any filter, loss or partition.
// message belongs to the sender and must not be modified.
func (w *World) AddObserver(observe func(from, to peer.ID, message node.Message)) {
	w.observers = append(w.observers, observe)
}

// Partition drops messages between different sides, in addition to earlier partitions. Nodes on no
// side reach all.
func (w *World) Partition(sides ...[]*Node) {
	for index, side := range sides {
		for _, other := range sides[:index] {
			w.PartitionOneWay(side, other)
			w.PartitionOneWay(other, side)
		}
	}
}

// PartitionOneWay drops messages from senders to recipients, including those in flight.
func (w *World) PartitionOneWay(senders, recipients []*Node) {
	for _, sender := range senders {
		for _, recipient := range recipients {
			w.blocked[[2]*Node{sender, recipient}] = sender != recipient
		}
	}
}

// Isolate partitions n from every other node.
func (n *Node) Isolate() { n.world.Partition([]*Node{n}, n.world.nodes) }

// Heal removes all partitions. The filter and the network's condition stay.
func (w *World) Heal() { clear(w.blocked) }

func (w *World) isBlocked(sender, recipient *Node) bool {
	return w.blocked[[2]*Node{sender, recipient}]
}

func (w *World) getBaseDelay(from, to peer.ID) time.Duration {
	if w.linkDelay == nil {
		return w.options.Network.Delay
	}
	return w.options.Network.Delay + w.linkDelay(from, to)
}

// packet is an encoded message, shared by its recipients.
type packet struct {
	sender  *Node
	spec    wire.MessageSpec
	payload []byte
	// byteCount is the size for which machines are charged.
	byteCount int
}

// Send implements node.Env. A message to Self reaches only this process, not a twin.
func (p *process) Send(message node.Message, recipients ...peer.ID) {
	if p.stopped {
		return
	}
	sent := &packet{sender: p.node, spec: message.Spec(), payload: wire.Encode(message)}
	if machine := p.node.machine; machine != nil {
		sent.byteCount = machine.costs.CountBytes(message, len(sent.payload))
	}
	if held := p.loop.heldSends; held != nil {
		recipients := slices.Clone(recipients)
		*held = append(*held, func() { p.sendPacket(sent, message, recipients) })
		return
	}
	p.sendPacket(sent, message, recipients)
}

func (p *process) sendPacket(sent *packet, message node.Message, recipients []peer.ID) {
	if p.stopped {
		return
	}
	w, from := p.world, p.Self()
	w.extendTrace(uint64(sent.spec.Type)<<32 | uint64(crc32.ChecksumIEEE(sent.payload)))
	for _, to := range recipients {
		w.extendTrace(uint64(to.Role)<<32 | uint64(to.Index))
		for _, observe := range w.observers {
			observe(from, to, message)
		}
		if to == from {
			p.After(0, func() { p.receivePacket(sent) })
		} else if w.filter == nil || w.filter(from, to, message) {
			for _, recipient := range w.nodesByID[to] {
				w.transmitPacket(sent, recipient)
			}
		}
	}
}

func (w *World) transmitPacket(sent *packet, recipient *Node) {
	network := &w.options.Network
	if w.isBlocked(sent.sender, recipient) || w.drawOutcome(network.LossRate) {
		return
	}
	w.scheduleArrival(sent, recipient)
	if w.drawOutcome(network.DuplicationRate) {
		w.scheduleArrival(sent, recipient)
	}
}

func (w *World) scheduleArrival(sent *packet, recipient *Node) {
	delay := w.getBaseDelay(sent.sender.id, recipient.id) + w.drawDelay(w.options.Network.Jitter)
	if w.drawOutcome(w.options.Network.ReorderRate) {
		delay += w.drawDelay(reorderFactor * delay)
	}
	if machine := sent.sender.machine; machine != nil {
		sent.sender.chargeMessage(sent)
		delay += machine.reserveEgress(sent)
	}
	deliver := func() {
		if p := recipient.process; !w.isBlocked(sent.sender, recipient) {
			p.runCallback(func() { p.receivePacket(sent) })
		}
	}
	if !w.holdForRetransmission(sent, recipient, delay, deliver) {
		w.scheduleEvent(delay, deliver)
	}
}

func (p *process) receivePacket(received *packet) {
	if p.node.machine != nil {
		p.node.chargeMessage(received)
	}
	sender, isBound := p.boundIDs[received.sender]
	if !isBound {
		sender = received.sender.id
	}
	route, err := p.Admit(sender.Role, received.spec.Type, len(received.payload))
	var message node.Message
	if err == nil {
		// The handler owns the message, which aliases its payload.
		message, err = route.Decode(bytes.Clone(received.payload))
	}
	if err != nil {
		p.logger.Debug("message dropped", "sender", sender, "type", received.spec.Type, "error", err)
		return
	}
	p.Deliver(sender, message)
}

// Connect implements node.Env.
func (p *process) Connect(peers ...peer.ID) {
	for _, id := range peers {
		p.connected[id] = true
	}
}

// Disconnect implements node.Env.
func (p *process) Disconnect(peers ...peer.ID) {
	for _, id := range peers {
		delete(p.connected, id)
	}
}

// BindPeer implements node.Env. It renames the sender of the messages from the node with key, if SetKey
// gave it one. Other nodes have one ID everywhere.
func (p *process) BindPeer(id peer.ID, key [32]byte, _ string) error {
	if bound := p.world.nodesByKey[key]; bound != nil {
		p.boundIDs[bound] = id
	}
	return nil
}

// SetKey sets the node key by which BindPeer finds n.
func (n *Node) SetKey(key [32]byte) { n.world.nodesByKey[key] = n }

// GetLink implements node.Env. A link is up while the peer runs and no partition separates the two.
func (p *process) GetLink(id peer.ID) node.Link {
	w := p.world
	if id == p.Self() {
		return node.Link{Up: true}
	}
	for _, other := range w.nodesByID[id] {
		responsive := other.IsRunning() && !other.process.paused || w.Now().Before(other.linksDownAt)
		if p.connected[id] && responsive && !w.isBlocked(p.node, other) && !w.isBlocked(other, p.node) {
			return node.Link{Up: true, RoundTrip: w.getBaseDelay(p.Self(), id) + w.getBaseDelay(id, p.Self())}
		}
	}
	return node.Link{}
}
