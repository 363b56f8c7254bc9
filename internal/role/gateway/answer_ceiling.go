package gateway

import (
	"fmt"
	"time"

	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/storage"
	"github.com/remint/remint/internal/wire"
)

const (
	ceilingVersion = 1
	// The ceiling runs ahead by the blocks of ceilingLead, and returns to the last height after that time without a new one.
	ceilingLead = time.Second
)

var ceilingKey = []byte{'c'}

// answerCeiling keeps, in the store "ceiling", a height that no receipt of this gateway exceeds. The next process is
// ready from that height on, which needs neither a clock nor a new block. While blocks are sealed, the ceiling is
// raised in advance, so that no receipt waits for the disk.
type answerCeiling struct {
	env   node.Env
	store storage.Store
	// lastHeight is the highest that this process or an earlier one may have answered. It last rose at raisedAt.
	lastHeight uint64
	raisedAt   time.Time
	// writtenHeight is the ceiling of the latest write. The disk holds at least durableHeight.
	writtenHeight, durableHeight uint64
	pendingWriteCount            int
}

type ceilingRecord struct{ height uint64 }

// Code implements wire.Coder.
func (r *ceilingRecord) Code(c *wire.Codec) {
	c.Version("ceiling", ceilingVersion)
	wire.Uint(c, &r.height)
}

// openCeiling also returns the ceiling of the previous process, or nil if the store has none.
func openCeiling(env node.Env) (_ *answerCeiling, previousHeight *uint64, err error) {
	c := &answerCeiling{env: env}
	if c.store, err = env.OpenStore("ceiling", storage.Small); err != nil {
		return nil, nil, err
	}
	data, found, err := c.store.Get(ceilingKey)
	if err != nil || !found {
		return c, nil, err
	}
	var record ceilingRecord
	if err := wire.Decode(data, &record); err != nil {
		return nil, nil, fmt.Errorf("store ceiling: %w", err)
	}
	c.lastHeight, c.writtenHeight, c.durableHeight = record.height, record.height, record.height
	return c, &record.height, nil
}

// coverHeight calls onCovered, unless that is nil, as soon as the disk has a ceiling of at least height.
func (c *answerCeiling) coverHeight(height uint64, blockInterval time.Duration, onCovered func()) {
	if height > c.lastHeight {
		c.lastHeight, c.raisedAt = height, c.env.Now()
	}
	leadCount := uint64(ceilingLead / blockInterval)
	if height <= c.durableHeight && onCovered != nil {
		onCovered()
		onCovered = nil
	}
	if onCovered != nil || height+leadCount/2 > c.writtenHeight {
		c.writeHeight(max(height+leadCount, c.writtenHeight), onCovered)
	}
}

// lowerIfIdle makes the ceiling exact once sealing has halted, because the next process could not reach a higher one.
func (c *answerCeiling) lowerIfIdle() {
	if c.writtenHeight > c.lastHeight && c.pendingWriteCount == 0 && c.env.Now().Sub(c.raisedAt).Abs() >= ceilingLead {
		c.durableHeight = c.lastHeight
		c.writeHeight(c.lastHeight, nil)
	}
}

func (c *answerCeiling) writeHeight(height uint64, onDurable func()) {
	var batch storage.Batch
	batch.Set(ceilingKey, wire.Encode(&ceilingRecord{height}))
	c.writtenHeight = height
	c.pendingWriteCount++
	c.env.Persist(c.store, &batch, func() {
		c.pendingWriteCount--
		if c.durableHeight = height; onDurable != nil {
			onDurable()
		}
	})
}

// coverHeight is answerCeiling.coverHeight with the block interval of the latest epoch.
func (g *Gateway) coverHeight(height uint64, onCovered func()) {
	g.ceiling.coverHeight(height, time.Duration(g.latest.Load().Parameters.BlockIntervalMs)*time.Millisecond, onCovered)
}
