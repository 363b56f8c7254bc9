package relay

import (
	"time"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire/bitmap"
)

const (
	// MaxCombiners is the number of combiners of a node. With 2, both would be slow or dead for over 1% of the blocks.
	MaxCombiners = 3
	// MinSiteSize is the number of nodes from which combiners save messages.
	MinSiteSize = 8
	// MaxHoldTime is how long a combiner waits for a call of Flush.
	MaxHoldTime = 30 * time.Millisecond
	// MaxDelay is what working combiners add to the delay of a message.
	MaxDelay = MaxHoldTime + 10*time.Millisecond

	// handoverTime is how long a replaced combiner still passes on what distant senders give it.
	handoverTime = 2 * time.Second
)

// Config configures a Relay. Its functions run on the loop.
type Config struct {
	NodeCount int
	// MessagesPerSecond bounds what a combiner passes on for one sender.
	MessagesPerSecond float64
	// SelectCombiners is called periodically, and returns the indexes of up to MaxCombiners other nodes.
	SelectCombiners func() []int
	// OnMessage receives the encoding of each message, read-only.
	OnMessage func(sender peer.ID, payload []byte)
}

// Relay is one node in its three roles, which do not reference each other.
type Relay struct {
	sender     *sender
	combiner   *combiner
	subscriber *subscriber
}

// Start registers the message handlers. It calls no function of config before it returns.
func Start(env node.Env, config Config) *Relay {
	r := &Relay{combiner: newCombiner(env, config), subscriber: newSubscriber(env, config)}
	r.sender = newSender(env, r.subscriber.session, config.NodeCount, r.combiner.queueEnvelope)
	node.Handle(env, r.handleSubscription, peer.Consensus)
	node.Handle(env, r.handleEnvelope, peer.Consensus)
	node.Handle(env, r.subscriber.handleBundle, peer.Consensus)
	return r
}

func (r *Relay) handleSubscription(from peer.ID, message *subscription) {
	isCurrent := r.subscriber.recordSessions(from.Index, message)
	r.combiner.recordSubscription(from.Index, message)
	if !isCurrent {
		message = &subscription{}
	}
	r.sender.recordSubscription(from.Index, message)
}

// handleEnvelope queues the message first, because its delivery may cause a Flush.
func (r *Relay) handleEnvelope(from peer.ID, envelope *Envelope) {
	r.combiner.queueEnvelope(from, envelope)
	r.subscriber.deliverEnvelope(from.Index, envelope)
}

// SendMessage sends message to the subscribers and their combiners, and returns the indexes of those. The caller sends it
// to the other nodes. message must not change afterwards.
func (r *Relay) SendMessage(message node.Message) (recipients bitmap.Bitmap) {
	return r.sender.sendMessage(message)
}

// Flush passes on the messages that this node holds as a combiner.
func (r *Relay) Flush() { r.combiner.flush() }

// HasCombiners reports whether messages may reach this node through combiners.
func (r *Relay) HasCombiners() bool { return len(r.subscriber.combiners) > 0 }

// HasSubscribers reports whether SendMessage would use any combiner.
func (r *Relay) HasSubscribers() bool { return len(r.sender.selectSubscribers()) > 0 }

// RequestMissing asks the nodes in overdue, and those of which a message was skipped, to repeat their messages directly.
// Unless isUrgent, it omits the nodes that it has asked recently.
func (r *Relay) RequestMissing(overdue bitmap.Bitmap, isUrgent bool) {
	r.subscriber.requestMissing(overdue, isUrgent)
}

// assignment says whether one node is the combiner of another, or was within handoverTime.
type assignment struct {
	isActive bool
	endsAt   time.Time
}

func (a *assignment) update(isActive bool, now time.Time) {
	if a.isActive {
		a.endsAt = now.Add(handoverTime)
	}
	a.isActive = isActive
}

func (a *assignment) isValid(now time.Time) bool { return a.isActive || now.Before(a.endsAt) }

func makeID(index int) peer.ID { return peer.ID{Role: peer.Consensus, Index: index} }
