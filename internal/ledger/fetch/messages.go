package fetch

import "github.com/remint/remint/internal/wire"

const (
	// FragmentBytes is the length of each fragment of an object but the last. It is small, so that a slow link shows progress, and
	// so that no anonymous peer can make a node buffer a large message.
	FragmentBytes = 32 << 10
	// maxObjectBytes exceeds the size of every object.
	maxObjectBytes = 1 << 30
	maxNameBytes   = 128
)

// Kind is the type of an object, which defines the encoding of its name and of its data.
type Kind uint8

// The kinds of objects.
const (
	// Part is a part of a sealed block.
	Part Kind = iota + 1
	// Blocks is a run of whole sealed blocks.
	Blocks
	// Records is a run of seal records.
	Records
	// Seal is the seal of one height.
	Seal
	// Page is a proven range of the state.
	Page
	// Chunk is the data with which a chunk is executed again.
	Chunk
	// Headers is a descending run of result headers.
	Headers
	kindCount
)

// Request asks for the bytes of an object from Offset on, at most Length of them. All requests of a transfer have one ID.
type Request struct {
	ID             uint64
	Kind           Kind
	Name           []byte
	Offset, Length int
}

// Spec implements node.Message.
func (*Request) Spec() wire.MessageSpec {
	return wire.MessageSpec{Type: 145, MaxBytes: maxNameBytes + 32}
}

// Code implements wire.Coder.
func (m *Request) Code(c *wire.Codec) {
	wire.Uint(c, &m.ID)
	wire.Uint(c, &m.Kind)
	c.Bytes(&m.Name, maxNameBytes)
	wire.Uint(c, &m.Offset)
	if wire.Uint(c, &m.Length); m.Offset > maxObjectBytes || m.Length > maxObjectBytes {
		c.Reject("Offset=%d and Length=%d, expected at most %d", m.Offset, m.Length, maxObjectBytes)
	}
}

// Fragment holds bytes of an object of Size bytes.
type Fragment struct {
	ID uint64
	// Checksum identifies the object's data, which may change when the server loads it again.
	Checksum     uint32
	Size, Offset int
	Data         []byte
}

// Spec implements node.Message.
func (*Fragment) Spec() wire.MessageSpec {
	return wire.MessageSpec{Type: 158, Bulk: true, MaxBytes: FragmentBytes + 40}
}

// Code implements wire.Coder.
func (m *Fragment) Code(c *wire.Codec) {
	wire.Uint(c, &m.ID)
	wire.Uint(c, &m.Checksum)
	wire.Uint(c, &m.Size)
	wire.Uint(c, &m.Offset)
	c.Bytes(&m.Data, FragmentBytes)
}

// isAligned reports whether m is one of the fragments into which an object of its Size divides.
func (m *Fragment) isAligned() bool {
	return m.Offset < m.Size && m.Offset%FragmentBytes == 0 && len(m.Data) == min(FragmentBytes, m.Size-m.Offset)
}

// Refusal answers a Request without data.
type Refusal struct {
	ID uint64
	// IsBusy reports that the server may have the object: the requester is over its quota, or the read failed.
	IsBusy bool
	// FirstHeight, if not 0, is the height from which the server keeps the objects of this kind.
	FirstHeight uint64
}

// Spec implements node.Message.
func (*Refusal) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 146, MaxBytes: 24} }

// Code implements wire.Coder.
func (m *Refusal) Code(c *wire.Codec) {
	wire.Uint(c, &m.ID)
	c.Bool(&m.IsBusy)
	wire.Uint(c, &m.FirstHeight)
}

// Probe asks whether the server has answered the first RequestCount requests of a transfer.
type Probe struct {
	ID           uint64
	RequestCount int
}

// Spec implements node.Message.
func (*Probe) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 148, MaxBytes: 24} }

// Code implements wire.Coder.
func (m *Probe) Code(c *wire.Codec) {
	wire.Uint(c, &m.ID)
	wire.Uint(c, &m.RequestCount)
}

// ProbeReply answers a Probe. Unless IsPending, the requested bytes that have not arrived before it are lost.
type ProbeReply struct {
	Probe     Probe
	IsPending bool
}

// Spec implements node.Message.
func (*ProbeReply) Spec() wire.MessageSpec {
	return wire.MessageSpec{Type: 149, Bulk: true, MaxBytes: 24}
}

// Code implements wire.Coder.
func (m *ProbeReply) Code(c *wire.Codec) {
	m.Probe.Code(c)
	c.Bool(&m.IsPending)
}
