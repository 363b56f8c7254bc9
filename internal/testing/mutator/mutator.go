// Package mutator tests that no value from a peer reaches a panic (I19).
//
// It wraps the node.Env of a receiver and sees each route that the node registers, so it covers a new message type
// without a change. A handler gets mutated copies of the messages of faulty senders, and forged messages of every type
// that a faulty sender's role may send, including those that no node sends in the scenario.
//
// With Config.IsReplaying it instead gets the genuine messages of earlier heights and epochs, from any signer, which a
// faulty sender presents as current. That finds a field which a receiver uses although no signature covers it.
package mutator

import (
	"hash/crc32"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire"
	"github.com/remint/remint/internal/wire/mutation"
)

const (
	// forgeryInterval is the time between two forged messages to one receiver.
	forgeryInterval = 20 * time.Millisecond
	// maxMutations bounds the mutated messages to one receiver in that time. Their number would otherwise double with
	// each exchange in which a reply can be mutated into a request.
	maxMutations = 32
	// maxHistory bounds the earlier messages of one type that are kept for replays.
	maxHistory = 64
)

// Config configures a Mutator.
type Config struct {
	Random *rand.Rand
	// IsReplaying replaces mutations and forgeries by replays, so that those do not get the sender banned first.
	IsReplaying bool
	// ListFaulty returns the senders whose messages to receiver may be mutated or forged now.
	ListFaulty func(receiver peer.ID) []peer.ID
	// Repair updates the hashes and signatures of a mutated message, as sender could.
	Repair func(sender peer.ID, message node.Message)
	// AdmitMessage gets each mutated or forged message before its handler does, and returns false to drop it.
	AdmitMessage func(sender peer.ID, message node.Message) bool
}

// Mutator mutates the messages of one simulation. It is not safe for concurrent use.
type Mutator struct {
	config Config
	// intervals holds, by message type, the mean number of messages for each mutated one. Most types are never
	// mutated in a run, so that a sender is not banned before a later message has an effect.
	intervals [math.MaxUint8 + 1]int
	// samples holds, by message type, the encoding of the latest message that any node received.
	samples [math.MaxUint8 + 1][]byte
	// histories holds, by message type, a uniform sample of the encodings of the receivedCounts messages so far.
	histories      [math.MaxUint8 + 1][][]byte
	receivedCounts [math.MaxUint8 + 1]int
}

// New returns a Mutator with a random subset of the message types.
func New(config Config) *Mutator {
	m := &Mutator{config: config}
	intervals := []int{1, 1, 8, 64, 0, 0, 0}
	for messageType := range m.intervals {
		m.intervals[messageType] = intervals[config.Random.IntN(len(intervals))]
	}
	return m
}

// WrapEnv returns an Env whose routes also get mutated and forged messages.
func (m *Mutator) WrapEnv(env node.Env) node.Env {
	r := &receiver{Env: env, mutator: m}
	node.Repeat(env, forgeryInterval, r.deliverForgery)
	return r
}

// isSelected draws whether a message of messageType is mutated.
func (m *Mutator) isSelected(messageType wire.MessageType) bool {
	interval := m.intervals[messageType]
	return interval > 0 && m.config.Random.IntN(interval) == 0
}

func (m *Mutator) deliverMutation(route *node.Route, sender peer.ID, original node.Message, random *rand.Rand) {
	repair := func(draft node.Message) { m.config.Repair(sender, draft) }
	mutated, ok := mutation.MutateCopy(original, route.New, random, repair)
	if ok {
		m.deliverMessage(route, sender, mutated)
	}
}

func (m *Mutator) deliverMessage(route *node.Route, sender peer.ID, message node.Message) {
	if len(wire.Encode(message)) <= route.Spec.MaxBytes && m.config.AdmitMessage(sender, message) {
		route.Deliver(sender, message)
	}
}

func (m *Mutator) recordHistory(messageType wire.MessageType, encoding []byte) {
	m.receivedCounts[messageType]++
	if history := m.histories[messageType]; len(history) < maxHistory {
		m.histories[messageType] = append(history, encoding)
	} else if index := m.config.Random.IntN(m.receivedCounts[messageType]); index < maxHistory {
		history[index] = encoding
	}
}

type receiver struct {
	node.Env
	mutator *Mutator
	routes  []node.Route
	// mutationCount is the number of mutations in this forgeryInterval.
	mutationCount int
}

// Register implements node.Env.
func (r *receiver) Register(route node.Route) {
	r.routes = append(r.routes, route)
	wrapped := route
	wrapped.Deliver = func(sender peer.ID, message node.Message) {
		r.precedeMessage(&route, sender, message)
		route.Deliver(sender, message)
	}
	r.Env.Register(wrapped)
}

// Send implements node.Env. A message that has recipients only in a larger network is replayed to its sender.
func (r *receiver) Send(message node.Message, recipients ...peer.ID) {
	r.Env.Send(message, recipients...)
	if len(recipients) > 0 || !r.mutator.config.IsReplaying {
		return
	}
	index := slices.IndexFunc(r.routes, func(route node.Route) bool { return route.Spec.Type == message.Spec().Type })
	if index < 0 {
		return
	}
	route := r.routes[index]
	if sent, err := route.Decode(wire.Encode(message)); err == nil {
		r.After(0, func() { r.precedeMessage(&route, r.Self(), sent) })
	}
}

// precedeMessage may deliver a mutated copy of message, or a replay.
func (r *receiver) precedeMessage(route *node.Route, sender peer.ID, message node.Message) {
	m, encoding := r.mutator, wire.Encode(message)
	m.samples[route.Spec.Type] = encoding
	isSelected := r.mutationCount < maxMutations && m.isSelected(route.Spec.Type)
	if m.config.IsReplaying {
		if m.recordHistory(route.Spec.Type, encoding); isSelected {
			r.deliverReplay(route, message, crc32.ChecksumIEEE(encoding))
		}
		return
	}
	if !isSelected || !slices.Contains(m.config.ListFaulty(r.Self()), sender) {
		return
	}
	r.mutationCount++
	random := m.config.Random
	// All recipients of half of the messages get the same mutation, which a quorum can then accept.
	checksum := uint64(crc32.ChecksumIEEE(encoding))
	if checksum%2 == 0 {
		random = rand.New(rand.NewPCG(checksum, 0))
	}
	m.deliverMutation(route, sender, message, random)
}

// deliverReplay delivers an earlier message of route with the position of current. All recipients of the message with
// checksum get the same position.
func (r *receiver) deliverReplay(route *node.Route, current node.Message, checksum uint32) {
	m, senders := r.mutator, r.listSenders(route)
	if len(senders) == 0 {
		return
	}
	history, sender := m.histories[route.Spec.Type], senders[m.config.Random.IntN(len(senders))]
	earlier, err := route.Decode(history[m.config.Random.IntN(len(history))])
	if err != nil {
		return
	}
	mutation.RelabelReplay(earlier, current, rand.New(rand.NewPCG(uint64(checksum), 0)))
	// A relabeled message need not decode.
	if replay, err := route.Decode(wire.Encode(earlier)); err == nil {
		r.mutationCount++
		m.deliverMessage(route, sender, replay)
	}
}

// listSenders returns the faulty nodes whose role may send on route.
func (r *receiver) listSenders(route *node.Route) []peer.ID {
	return slices.DeleteFunc(r.mutator.config.ListFaulty(r.Self()), func(id peer.ID) bool { return !slices.Contains(route.Senders, id.Role) })
}

// deliverForgery delivers a mutation of the latest message of a random route, or of its zero value.
func (r *receiver) deliverForgery() {
	r.mutationCount = 0
	if len(r.routes) == 0 || r.mutator.config.IsReplaying {
		return
	}
	m, random := r.mutator, r.mutator.config.Random
	route := r.routes[random.IntN(len(r.routes))]
	if !m.isSelected(route.Spec.Type) {
		return
	}
	senders := r.listSenders(&route)
	if len(senders) == 0 {
		return
	}
	original, err := route.Decode(m.samples[route.Spec.Type])
	if err != nil {
		original = route.New()
	}
	m.deliverMutation(&route, senders[random.IntN(len(senders))], original, random)
}
