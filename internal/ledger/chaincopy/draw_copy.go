package chaincopy

import (
	"fmt"
	"slices"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/storage"
	"github.com/remint/remint/internal/wire"
)

// drawKey and tipKey are the only keys that a DrawCopy uses in its store.
var drawKey = []byte{'d'}

func addDrawVersion(drawn *DrawnResult) wire.Coder { return wire.AddVersion("drawn result", 1, drawn) }

// DrawCopy stores the latest DrawnResult that a verifier has answered and the latest Tip that executors have offered,
// and answers each TipRequest with them.
type DrawCopy struct {
	// drawn is nil if the store has none.
	drawn *DrawnResult
	tips  *tipReceiver
}

// OpenDrawCopy loads both from store, which must be erased with each epoch.
func OpenDrawCopy(env node.Env, committee *protocol.Committee, store storage.Store) (*DrawCopy, error) {
	c := &DrawCopy{}
	data, found, err := store.Get(drawKey)
	if err == nil && found {
		c.drawn = &DrawnResult{}
		err = wire.Decode(slices.Clone(data), addDrawVersion(c.drawn))
	}
	if err != nil {
		return nil, fmt.Errorf("load the drawn result: %w", err)
	}
	tips := &tipReceiver{env: env, committee: committee, store: store}
	if tips.tip, err = loadTip(store); err != nil {
		return nil, err
	}
	c.tips = tips
	node.Handle(env, tips.handleOffer, peer.Executor)
	node.Handle(env, func(sender peer.ID, request *TipRequest) {
		env.Send(&TipReply{Nonce: request.Nonce, Tip: tips.tip, Drawn: c.drawn}, sender)
	}, peer.Consensus)
	return c, nil
}

// AddTicket adds the result of the verified ticket to batch, if it is later than the stored one. The caller syncs batch
// before it answers ticket.
func (c *DrawCopy) AddTicket(ticket *protocol.ChunkTicket, batch *storage.Batch) {
	if ticket.Header.TimeMs > c.drawn.GetTimeMs() {
		c.drawn = &DrawnResult{Header: ticket.Header, Draw: ticket.Draw}
		batch.Set(drawKey, wire.Encode(addDrawVersion(c.drawn)))
	}
}

// GetOpenTimeMs returns the later of the draw's time and the tip's GetOpenTimeMs. A block with a draw has batches, and so precedes the end.
func (c *DrawCopy) GetOpenTimeMs() uint64 {
	if c.tips.tip == nil {
		return c.drawn.GetTimeMs()
	}
	return max(c.drawn.GetTimeMs(), c.tips.tip.Header.GetOpenTimeMs())
}
