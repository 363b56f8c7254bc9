package simulation

import "time"

const (
	// packetPayloadBytes is what one TCP segment carries with an MTU of 1,500.
	packetPayloadBytes = 1448
	// minRetransmissionTimeout is what Linux adds to the round trip before it repeats a lone segment.
	// The transport shortens it for peers within minDistantRoundTrip.
	minRetransmissionTimeout, nearRetransmissionTimeout = 200 * time.Millisecond, 20 * time.Millisecond
	minDistantRoundTrip                                 = 10 * time.Millisecond
)

type connectionKey struct {
	sender, recipient *Node
	isBulk            bool
}

// stalledConnection holds, in order, a message with a lost packet and all that were sent after it.
type stalledConnection struct {
	messages []heldMessage
}

type heldMessage struct {
	// completeAt is the time by which all packets of the message have arrived.
	completeAt time.Duration
	deliver    func()
}

// holdForRetransmission reports whether sent, which would arrive after delay, loses a packet or follows
// one that did. If so, it calls deliver when TCP would. It ignores the congestion window, and a second
// loss of the same packet.
func (w *World) holdForRetransmission(sent *packet, recipient *Node, delay time.Duration, deliver func()) bool {
	if w.options.Network.PacketLossRate == 0 && len(w.stalled) == 0 {
		return false
	}
	key := connectionKey{sent.sender, recipient, sent.spec.Bulk}
	roundTrip := 2 * w.getBaseDelay(sent.sender.id, recipient.id)
	// The sender repeats a packet a quarter of a round trip after it learns that a later one has arrived.
	fastRecovery := roundTrip + roundTrip/4
	byteCount := max(sent.byteCount, len(sent.payload))
	recovery := w.drawRecovery(byteCount, roundTrip, fastRecovery)
	connection := w.stalled[key]
	if connection == nil && recovery == 0 {
		return false
	}
	if connection == nil {
		connection = &stalledConnection{}
		w.stalled[key] = connection
	}
	arrivalAt := w.elapsed.load() + delay
	count := len(connection.messages)
	if count > 0 {
		previous := &connection.messages[count-1]
		previous.completeAt = min(previous.completeAt, arrivalAt+fastRecovery)
		w.scheduleEvent(delay+fastRecovery, func() { w.releaseMessages(key) })
	}
	connection.messages = append(connection.messages, heldMessage{arrivalAt + recovery, deliver})
	w.scheduleEvent(delay+recovery, func() { w.releaseMessages(key) })
	return true
}

// drawRecovery returns the time that losses add to a message of byteCount bytes if no other follows it.
func (w *World) drawRecovery(byteCount int, roundTrip, fastRecovery time.Duration) time.Duration {
	lossRate, packetCount := w.options.Network.PacketLossRate, byteCount/packetPayloadBytes+1
	if w.drawOutcome(lossRate) {
		// No later packet reveals the loss of the last one.
		timeout := roundTrip + minRetransmissionTimeout
		if roundTrip < minDistantRoundTrip {
			timeout = roundTrip + nearRetransmissionTimeout
		}
		if packetCount > 1 {
			return max(min(2*roundTrip, timeout), fastRecovery)
		}
		return max(timeout, fastRecovery)
	}
	for range packetCount - 1 {
		if w.drawOutcome(lossRate) {
			return fastRecovery
		}
	}
	return 0
}

func (w *World) releaseMessages(key connectionKey) {
	connection := w.stalled[key]
	for connection != nil && connection.messages[0].completeAt <= w.elapsed.load() {
		deliver := connection.messages[0].deliver
		connection.messages = connection.messages[1:]
		if len(connection.messages) == 0 {
			delete(w.stalled, key)
			connection = nil
		}
		deliver()
	}
}
