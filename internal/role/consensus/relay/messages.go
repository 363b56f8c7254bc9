package relay

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/remint/remint/internal/crypto/mac"
	"github.com/remint/remint/internal/wire"
	"github.com/remint/remint/internal/wire/bitmap"
)

const (
	// A longer message than maxPayloadBytes is sent directly.
	maxPayloadBytes  = 512
	maxBundleEntries = 128
	// maxSubscribers bounds the tags of an Envelope. Further subscribers get the message directly.
	maxSubscribers = 512
)

// subscription tells the recipient how to reach the sender. It replaces the previous one.
type subscription struct {
	// Session identifies the sender's process. Key is valid only for the recipient's process with RecipientSession.
	Session, RecipientSession uint64
	Key                       mac.Key
	Combiners                 []int
	// Received, if not nil, asks for the overdue messages that it lacks.
	Received *sequenceWindow
}

func (*subscription) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 72, MaxBytes: 128} }

func (m *subscription) Code(c *wire.Codec) {
	wire.Uint(c, &m.Session)
	wire.Uint(c, &m.RecipientSession)
	m.Key.Code(c)
	wire.ListFunc(c, &m.Combiners, MaxCombiners, wire.Uint[int])
	wire.Optional(c, &m.Received)
}

// Packet is an encoded message, with its number among the relayed ones of the sender's process.
type Packet struct {
	Sequence uint64
	Payload  []byte
}

// Code implements wire.Coder.
func (p *Packet) Code(c *wire.Codec) {
	wire.Uint(c, &p.Sequence)
	c.Bytes(&p.Payload, maxPayloadBytes)
}

// computeDigest returns the input of the tags of p.
func (p *Packet) computeDigest() [sha256.Size]byte {
	var buffer [8 + maxPayloadBytes]byte
	return sha256.Sum256(append(binary.BigEndian.AppendUint64(buffer[:0], p.Sequence), p.Payload...))
}

// Envelope carries a message to a combiner, which is a recipient too.
type Envelope struct {
	// Session identifies the process that has numbered Packet.
	Session uint64
	Packet
	Subscribers bitmap.Bitmap
	// Tags has one element for each of Subscribers, in ascending order.
	Tags []mac.Tag
}

// Spec implements node.Message.
func (*Envelope) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 73, MaxBytes: 6 << 10} }

// Code implements wire.Coder.
func (m *Envelope) Code(c *wire.Codec) {
	wire.Uint(c, &m.Session)
	m.Packet.Code(c)
	m.Subscribers.Code(c)
	wire.List(c, &m.Tags, maxSubscribers)
}

// Entry is the message of the consensus node with the index Sender.
type Entry struct {
	Sender int
	Packet
	Tag mac.Tag
}

// Code implements wire.Coder.
func (e *Entry) Code(c *wire.Codec) {
	wire.Uint(c, &e.Sender)
	e.Packet.Code(c)
	e.Tag.Code(c)
}

// Bundle carries messages from a combiner to one subscriber.
type Bundle struct{ Entries []Entry }

// Spec implements node.Message.
func (*Bundle) Spec() wire.MessageSpec {
	return wire.MessageSpec{Type: 74, MaxBytes: maxBundleEntries * (maxPayloadBytes + 32)}
}

// Code implements wire.Coder.
func (m *Bundle) Code(c *wire.Codec) { wire.List(c, &m.Entries, maxBundleEntries) }
