package protocol

import (
	"github.com/remint/remint/internal/bitmap"
	"github.com/remint/remint/internal/node"
	"github.com/remint/remint/internal/wire"
)

// ChunkRelay carries a push from the executor Supplier to one verifier, and from that verifier to
// Recipients. Without Push, it opens the bulk connections that later relays use.
type ChunkRelay struct {
	Supplier   int
	Recipients bitmap.Bitmap
	Push       *ChunkPush
}

// Spec implements node.Message.
func (*ChunkRelay) Spec() node.MessageSpec {
	return node.MessageSpec{Type: 250, Bulk: true, MaxBytes: MaxChunkDataBytes + 8<<10}
}

// Code implements wire.Coder.
func (m *ChunkRelay) Code(c *wire.Codec) {
	wire.Uint(c, &m.Supplier)
	m.Recipients.Code(c)
	wire.Optional(c, &m.Push)
}
