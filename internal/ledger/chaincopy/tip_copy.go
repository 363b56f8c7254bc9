package chaincopy

import (
	"fmt"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/storage"
	"github.com/remint/remint/internal/wire"
)

// tipKey is the only key that a TipCopy uses in its store.
var tipKey = []byte{'t'}

func addTipVersion(tip *Tip) wire.Coder { return wire.AddVersion("finalized tip", 1, tip) }

// loadTip returns nil if store has no tip.
func loadTip(store storage.Store) (tip *Tip, err error) {
	data, found, err := store.Get(tipKey)
	if err == nil && found {
		tip = &Tip{}
		err = wire.Decode(slices.Clone(data), addTipVersion(tip))
	}
	if err != nil {
		return nil, fmt.Errorf("load the finalized tip: %w", err)
	}
	return tip, nil
}

// TipCopy stores the highest Tip of an epoch, and answers each TipRequest with it.
type TipCopy struct {
	env   node.Env
	store storage.Store
	// tip is nil if store has none.
	tip *Tip
	// origin is nil except on an executor.
	origin *Origin
	// sealedHeightGauge follows tip once that is synced.
	sealedHeightGauge prometheus.Gauge
}

// OpenTipCopy loads the tip from store, which must be erased with each epoch. getSeal may be nil.
func OpenTipCopy(env node.Env, store storage.Store, getSeal func() protocol.Seal) (*TipCopy, error) {
	c := &TipCopy{env: env, store: store}
	c.sealedHeightGauge = node.NewGauge(env, "remint_chain_copy_sealed_height",
		"The sealed height that this node's disk can prove to consensus nodes that were restored from backups.")
	var err error
	if c.tip, err = loadTip(store); err != nil {
		return nil, err
	}
	if c.tip != nil {
		c.sealedHeightGauge.Set(float64(c.tip.Header.ChainState.SealedHeight))
	}
	node.Handle(env, func(sender peer.ID, request *TipRequest) {
		reply := &TipReply{Nonce: request.Nonce, Tip: c.tip, MayBeRestored: c.origin != nil && c.origin.MayBeRestored}
		if getSeal != nil {
			reply.Seal = new(getSeal())
		}
		env.Send(reply, sender)
	}, peer.Consensus, peer.Gateway)
	return c, nil
}

// SaveTip syncs the verified header if it is later than the stored one. A lower one with a later seal is, because a
// recovery can replace unsealed blocks. An epoch's first block has no finalization, and is ignored.
func (c *TipCopy) SaveTip(header *protocol.BlockHeader, finalization protocol.QuorumSignature) {
	isLater := c.tip == nil || header.Height > c.tip.Header.Height ||
		header.ChainState.SealedHeight > c.tip.Header.ChainState.SealedHeight
	if header.View > 0 && isLater {
		c.persistTip(&Tip{*header, finalization}, &storage.Batch{}, func() {})
	}
}

// persistTip writes tip atomically with batch.
func (c *TipCopy) persistTip(tip *Tip, batch *storage.Batch, durable func()) {
	c.tip = tip
	batch.Set(tipKey, wire.Encode(addTipVersion(tip)))
	c.env.Persist(c.store, batch, func() {
		c.sealedHeightGauge.Set(float64(tip.Header.ChainState.SealedHeight))
		durable()
	})
}
