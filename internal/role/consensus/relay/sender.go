package relay

import (
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/crypto/mac"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/backoff"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire"
	"github.com/remint/remint/internal/wire/bitmap"
)

const (
	// historySize is the number of recent messages that can be repeated.
	historySize = 32
	// A bypass lasts twice as long as the previous one, unless that ended bypassResetFactor of its durations ago. It
	// ends early once all combiners are replaced.
	minBypassDuration = 1500 * time.Millisecond
	maxBypassDuration = 16 * time.Second
	bypassResetFactor = 8
)

// route is the way to one subscriber.
type route struct {
	combiners     []int
	authenticator *mac.Authenticator
	// The subscriber gets messages directly until bypassEndsAt.
	bypassEndsAt   time.Time
	bypassDuration time.Duration
}

type sentMessage struct {
	message  node.Message
	sequence uint64
	sentAt   time.Time
	// subscribers holds the nodes to which it was sent only through combiners.
	subscribers bitmap.Bitmap
}

// sender gives this node's messages to the combiners.
type sender struct {
	env     node.Env
	session uint64
	// queueOwn receives the envelope that this node passes on itself.
	queueOwn func(peer.ID, *Envelope)
	// routes is indexed by node.
	routes   []route
	sequence uint64
	history  []sentMessage
	bypasses prometheus.Counter
}

func newSender(env node.Env, session uint64, nodeCount int, queueOwn func(peer.ID, *Envelope)) *sender {
	return &sender{
		env: env, session: session, queueOwn: queueOwn, routes: make([]route, nodeCount),
		bypasses: node.NewCounter(env, "remint_consensus_combiner_bypasses_total", "Times that a peer's combiners did not pass on this node's votes in time."),
	}
}

func (s *sender) recordSubscription(index int, message *subscription) {
	r := &s.routes[index]
	r.authenticator = mac.New(message.Key)
	if !slices.ContainsFunc(message.Combiners, func(combiner int) bool { return slices.Contains(r.combiners, combiner) }) && s.env.Now().Before(r.bypassEndsAt) {
		r.bypassEndsAt = s.env.Now()
	}
	r.combiners = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(message.Combiners))), func(combiner int) bool {
		return combiner >= len(s.routes)
	})
	if message.Received != nil {
		s.repeatMissing(index, message.Received)
	}
}

// repeatMissing sends the node with index what it lacks, and starts a bypass, if the oldest of that is overdue. So a
// request to a node that was itself late changes nothing.
func (s *sender) repeatMissing(index int, received *sequenceWindow) {
	isMissing := func(sent sentMessage) bool { return sent.subscribers.Has(index) && !received.has(sent.sequence) }
	first, now := slices.IndexFunc(s.history, isMissing), s.env.Now()
	if first < 0 || now.Sub(s.history[first].sentAt).Abs() < s.env.GetLink(makeID(index)).RoundTrip+MaxDelay {
		return
	}
	for position := first; position < len(s.history); position++ {
		if sent := &s.history[position]; isMissing(*sent) {
			sent.subscribers = sent.subscribers.Without(bitmap.New(index))
			s.env.Send(sent.message, makeID(index))
		}
	}
	r := &s.routes[index]
	if now.Sub(r.bypassEndsAt) > bypassResetFactor*r.bypassDuration {
		r.bypassDuration = 0
	}
	r.bypassDuration = backoff.DoubleDelay(r.bypassDuration, minBypassDuration, maxBypassDuration)
	r.bypassEndsAt = now.Add(r.bypassDuration)
	s.bypasses.Inc()
}

func (s *sender) sendMessage(message node.Message) (recipients bitmap.Bitmap) {
	subscribers := s.selectSubscribers()
	if len(subscribers) == 0 {
		return nil
	}
	packet := Packet{Sequence: s.sequence + 1, Payload: wire.Encode(message)}
	if len(packet.Payload) > maxPayloadBytes {
		return nil
	}
	s.sequence++
	s.history = append(s.history[max(len(s.history)+1-historySize, 0):], sentMessage{message, s.sequence, s.env.Now(), subscribers})
	recipients = subscribers.Clone()
	for index, envelope := range s.makeEnvelopes(packet, subscribers) {
		switch {
		case envelope == nil:
		case index == s.env.Self().Index:
			s.queueOwn(s.env.Self(), envelope)
		default:
			s.env.Send(envelope, makeID(index))
			recipients.Set(index)
		}
	}
	return recipients
}

func (s *sender) selectSubscribers() (subscribers bitmap.Bitmap) {
	now, count := s.env.Now(), 0
	for index := range s.routes {
		if r := &s.routes[index]; len(r.combiners) > 0 && !now.Before(r.bypassEndsAt) && count < maxSubscribers {
			subscribers.Set(index)
			count++
		}
	}
	return subscribers
}

// makeEnvelopes returns, for each node, its envelope or nil.
func (s *sender) makeEnvelopes(packet Packet, subscribers bitmap.Bitmap) []*Envelope {
	envelopes, digest := make([]*Envelope, len(s.routes)), packet.computeDigest()
	for index := range subscribers.All() {
		tag := s.routes[index].authenticator.ComputeTag(digest[:])
		for _, combiner := range s.routes[index].combiners {
			if envelopes[combiner] == nil {
				envelopes[combiner] = &Envelope{Session: s.session, Packet: packet}
			}
			envelopes[combiner].Subscribers.Set(index)
			envelopes[combiner].Tags = append(envelopes[combiner].Tags, tag)
		}
	}
	return envelopes
}
