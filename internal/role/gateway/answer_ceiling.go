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
	// The ceiling runs ahead by ceilingLeadMs, and returns to the last block after that time without a new one.
	ceilingLeadMs = 1000
)

var ceilingKey = []byte{'c'}

// answerCeiling keeps, in the store "ceiling", a time that the block of no receipt of this gateway exceeds. Block times
// strictly increase, so the next process has those blocks once its seal reaches that time, whatever its own clock shows.
// While blocks are sealed, the ceiling is raised in advance, so that no receipt waits for the disk.
type answerCeiling struct {
	env   node.Env
	store storage.Store
	// lastTimeMs is that of the highest block that this process or an earlier one may have answered. It last rose at raisedAt.
	lastTimeMs uint64
	raisedAt   time.Time
	// writtenTimeMs is the ceiling of the latest write. The disk holds at least durableTimeMs.
	writtenTimeMs, durableTimeMs uint64
	pendingWriteCount            int
}

type ceilingRecord struct{ timeMs uint64 }

// Code implements wire.Coder.
func (r *ceilingRecord) Code(c *wire.Codec) {
	c.Version("ceiling", ceilingVersion)
	wire.Uint(c, &r.timeMs)
}

// openCeiling also returns the ceiling of the previous process, or nil if the store has none.
func openCeiling(env node.Env) (_ *answerCeiling, previousTimeMs *uint64, err error) {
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
	c.lastTimeMs, c.writtenTimeMs, c.durableTimeMs = record.timeMs, record.timeMs, record.timeMs
	return c, &record.timeMs, nil
}

// coverBlock calls onCovered, unless that is nil, as soon as the disk has a ceiling of at least the block's timeMs.
func (c *answerCeiling) coverBlock(timeMs uint64, onCovered func()) {
	if timeMs > c.lastTimeMs {
		c.lastTimeMs, c.raisedAt = timeMs, c.env.Now()
	}
	if timeMs <= c.durableTimeMs && onCovered != nil {
		onCovered()
		onCovered = nil
	}
	if onCovered != nil || timeMs+ceilingLeadMs/2 > c.writtenTimeMs {
		c.writeTime(max(timeMs+ceilingLeadMs, c.writtenTimeMs), onCovered)
	}
}

// lowerIfIdle makes the ceiling exact once sealing has halted, because the next process could not reach a higher one.
func (c *answerCeiling) lowerIfIdle() {
	if c.writtenTimeMs > c.lastTimeMs && c.pendingWriteCount == 0 && c.env.Now().Sub(c.raisedAt).Abs().Milliseconds() >= ceilingLeadMs {
		c.durableTimeMs = c.lastTimeMs
		c.writeTime(c.lastTimeMs, nil)
	}
}

func (c *answerCeiling) writeTime(timeMs uint64, onDurable func()) {
	var batch storage.Batch
	batch.Set(ceilingKey, wire.Encode(&ceilingRecord{timeMs}))
	c.writtenTimeMs = timeMs
	c.pendingWriteCount++
	c.env.Persist(c.store, &batch, func() {
		c.pendingWriteCount--
		if c.durableTimeMs = timeMs; onDurable != nil {
			onDurable()
		}
	})
}
