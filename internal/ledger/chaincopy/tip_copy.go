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

// tipKey and givenUpKey are the only keys that a TipCopy uses in its store. The latter has no value.
var tipKey, givenUpKey = []byte{'t'}, []byte{'t', 'g'}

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

// OpenTipCopy loads the tip from store, which must be erased with each epoch. getSeal may be nil. It fails after FailIfGivenUp has.
func OpenTipCopy(env node.Env, store storage.Store, getSeal func() protocol.Seal) (*TipCopy, error) {
	c := &TipCopy{env: env, store: store}
	c.sealedHeightGauge = node.NewGauge(env, "remint_chain_copy_sealed_height",
		"The sealed height that this node's disk can prove to consensus nodes that were restored from backups.")
	var err error
	if c.tip, err = loadTip(store); err != nil {
		return nil, err
	}
	if _, isGivenUp, err := store.Get(givenUpKey); err != nil {
		return nil, fmt.Errorf("load the finalized tip: %w", err)
	} else if isGivenUp {
		return nil, c.makeGivenUpError()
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

// FailIfGivenUp stops the node if confirmed, a finalized header that more than f consensus nodes have named, replaces a height that the
// stored tip proves to be sealed. Times rise along a chain, so no header of a lagging or restored node does, nor one of a recovery.
// The decision is synced, because a restarted node would report the tip until it hears the network, and so block a start of that.
func (c *TipCopy) FailIfGivenUp(confirmed *protocol.BlockHeader) {
	if c.tip == nil || confirmed.Height > c.tip.Header.ChainState.SealedHeight || confirmed.TimeMs <= c.tip.Header.TimeMs {
		return
	}
	var batch storage.Batch
	batch.Set(givenUpKey, nil)
	c.env.Persist(c.store, &batch, func() { c.env.Fail(c.makeGivenUpError()) })
}

func (c *TipCopy) makeGivenUpError() error {
	return fmt.Errorf("the node's finalized block at height %d is of another ledger with this genesis: empty its data directory: "+
		"more than f consensus nodes have replaced a height that it proves to be sealed", c.tip.GetHeight())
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
