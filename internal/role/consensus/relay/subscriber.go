package relay

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/remint/remint/internal/crypto/mac"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire/bitmap"
)

const (
	// The combiners are selected at every tick. An unchanged subscription is repeated every refreshTicks, in case it was lost.
	tickInterval = 500 * time.Millisecond
	refreshTicks = 16
	// requestInterval is the least time between two requests to one node that are not urgent.
	requestInterval = 400 * time.Millisecond
)

// source is what a subscriber knows about the process of one sender.
type source struct {
	session uint64
	key     mac.Key
	// authenticator is nil until the sender's first subscription.
	authenticator *mac.Authenticator
	received      sequenceWindow
	// hasGap is true if a sequence number was skipped since requestedAt.
	hasGap      bool
	requestedAt time.Time
	// isOutdated is true if the sender needs a subscription at the next tick.
	isOutdated bool
}

// subscriber receives the messages of the other nodes.
type subscriber struct {
	env       node.Env
	config    Config
	session   uint64
	combiners []int
	// sources and assignments are indexed by node.
	sources     []source
	assignments []assignment
	tickCount   int
}

func newSubscriber(env node.Env, config Config) *subscriber {
	s := &subscriber{env: env, config: config, sources: make([]source, config.NodeCount), assignments: make([]assignment, config.NodeCount)}
	if config.NodeCount >= MinSiteSize {
		s.session = env.Random().Uint64()
		// This ends the subscriptions of the previous process.
		s.sendSubscriptions(true)
		node.Repeat(env, tickInterval, s.updateCombiners)
	}
	return s
}

func (s *subscriber) updateCombiners() {
	combiners := s.config.SelectCombiners()
	hasChanged := !slices.Equal(combiners, s.combiners)
	s.combiners = combiners
	for index := range s.assignments {
		s.assignments[index].update(slices.Contains(combiners, index), s.env.Now())
	}
	s.tickCount++
	s.sendSubscriptions(hasChanged || s.tickCount%refreshTicks == 0)
}

func (s *subscriber) sendSubscriptions(includesAll bool) {
	for index := range s.sources {
		if index != s.env.Self().Index && (includesAll || s.sources[index].isOutdated) {
			s.sendSubscription(index, nil)
		}
	}
}

func (s *subscriber) sendSubscription(index int, received *sequenceWindow) {
	from := &s.sources[index]
	from.isOutdated = false
	message := &subscription{Session: s.session, RecipientSession: from.session, Key: from.key, Combiners: s.combiners, Received: received}
	s.env.Send(message, makeID(index))
}

// recordSessions chooses a new key for a new process of the node with index, so that no message of an earlier one can be replayed. It
// reports whether message is meant for this process. An answer waits for the tick, which bounds what two processes of one node can cause.
func (s *subscriber) recordSessions(index int, message *subscription) (isCurrent bool) {
	from := &s.sources[index]
	if from.authenticator == nil || from.session != message.Session {
		*from = source{session: message.Session, isOutdated: true}
		for word := range slices.Chunk(from.key[:], 8) {
			binary.LittleEndian.PutUint64(word, s.env.Random().Uint64())
		}
		from.authenticator = mac.New(from.key)
	}
	isCurrent = message.RecipientSession == s.session
	from.isOutdated = from.isOutdated || !isCurrent
	return isCurrent
}

// handleBundle ignores an entry with a wrong tag, which either the sender or the combiner can have caused.
func (s *subscriber) handleBundle(combiner peer.ID, bundle *Bundle) {
	if !s.assignments[combiner.Index].isValid(s.env.Now()) {
		return
	}
	for index := range bundle.Entries {
		entry := &bundle.Entries[index]
		if entry.Sender >= len(s.sources) {
			continue
		}
		from := &s.sources[entry.Sender]
		if from.authenticator == nil || from.received.has(entry.Sequence) {
			continue
		}
		if digest := entry.computeDigest(); from.authenticator.VerifyTag(digest[:], entry.Tag) {
			s.deliverPacket(entry.Sender, &entry.Packet)
		}
	}
}

// deliverEnvelope records no sequence number of another process, which would hide the lower ones of the current process.
func (s *subscriber) deliverEnvelope(index int, envelope *Envelope) {
	if envelope.Session == s.sources[index].session {
		s.deliverPacket(index, &envelope.Packet)
	} else {
		s.config.OnMessage(makeID(index), envelope.Payload)
	}
}

// deliverPacket takes an authentic packet of the current process of the node with index.
func (s *subscriber) deliverPacket(index int, packet *Packet) {
	from := &s.sources[index]
	from.hasGap = from.hasGap || packet.Sequence > from.received.Highest+1
	from.received.add(packet.Sequence)
	s.config.OnMessage(makeID(index), packet.Payload)
}

func (s *subscriber) requestMissing(overdue bitmap.Bitmap, isUrgent bool) {
	now := s.env.Now()
	for index := range s.sources {
		from := &s.sources[index]
		if (overdue.Has(index) || from.hasGap) && (isUrgent || now.Sub(from.requestedAt).Abs() >= requestInterval) {
			from.hasGap, from.requestedAt = false, now
			s.sendSubscription(index, &from.received)
		}
	}
}
