package replica

import (
	"errors"

	"github.com/remint/remint/internal/ledger/fetch"
	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/ledger/segments"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire"
)

const (
	// partBytesPerSecond is about what one connection carries.
	partBytesPerSecond = 48 << 20
	// maxPartLoads bounds the parts that are being read for one member.
	maxPartLoads = 64
	// sealBytesPerSecond allows 8 seals per second. Each may read a block from the external archive.
	sealBytesPerSecond = 8 * fetch.RequestCostBytes
	// A reply with records ends at maxHistoryRecords or maxHistoryChunks.
	maxHistoryRecords = 128
	maxHistoryChunks  = 1024
	// maxArchivedRecords bounds a reply from the external archive, each of whose records costs the verification of its block.
	maxArchivedRecords = 64
)

// startServer serves the node's sealed blocks, whatever its role. The reads that may wait for the external archive run in archiveEnv.
func (c *core) startServer(archiveEnv node.Env) {
	env, roles := c.env, []peer.Role{peer.Executor, peer.Gateway}
	makeQuota := func(bytesPerSecond, maxLoads int) fetch.Quota {
		return fetch.Quota{Limiter: fetch.NewLimiter(env, bytesPerSecond), MaxLoads: maxLoads}
	}
	c.server, c.streams = fetch.NewServer(env), newStreamServer(env)
	fetch.Serve(c.server, fetch.Part, makeQuota(partBytesPerSecond, maxPartLoads), c.loadPart, roles...)
	fetch.Serve(c.server, fetch.Blocks, makeQuota(backfillBytesPerSecond, 2), fetch.LoadOffLoop(archiveEnv, c.readBlocks), roles...)
	fetch.Serve(c.server, fetch.Seal, makeQuota(sealBytesPerSecond, 1), fetch.LoadOffLoop(archiveEnv, c.readSeal), roles...)
	fetch.Serve(c.server, fetch.Records, makeQuota(partBytesPerSecond, 2), fetch.LoadOffLoop(env, func(span *heights.Range) fetch.Result {
		return c.makeResult(readRecords(*span, maxHistoryRecords, c.ledger.store.GetHead))
	}), roles...)
}

// Server returns the server of the current epoch, to which a role may add kinds.
func (c *core) Server() *fetch.Server { return c.server }

// makeResult converts the outcome of a read of the local store. An error other than absence stops the node.
func (c *core) makeResult(object wire.Coder, err error) fetch.Result {
	if err == nil {
		return fetch.Result{Data: wire.Encode(object)}
	}
	if !isAbsence(err) {
		c.ledger.env.Fail(err)
	}
	return fetch.Result{FirstHeight: c.GetFirstHeight()}
}

func isAbsence(err error) bool { return errors.Is(err, ErrNotFound) || errors.Is(err, ErrNotRetained) }

// loadPart prefers what the node has not stored yet, because the requester may have seen the seal first.
func (c *core) loadPart(name *PartName, done func(fetch.Result)) {
	var unsealed *protocol.ExecutedBlock
	if c.getUnsealed != nil {
		unsealed = c.getUnsealed(name.Height)
	}
	recent := c.streams.findPart(name)
	fetch.LoadOffLoop(c.env, func(name *PartName) fetch.Result {
		if recent != nil {
			return c.makeResult(recent, nil)
		}
		if unsealed != nil && name.matchesResult(&unsealed.Result) {
			return c.makeResult(makePart(unsealed, name.PartIndex), nil)
		}
		return c.makeResult(readPart(c.ledger.store, name))
	})(name, done)
}

func (c *core) readBlocks(name *BlocksName) fetch.Result {
	reply, remoteBytes, err := (&blockReader{store: c.ledger.store, remote: c.remote}).encodeReply(name)
	if err != nil {
		return c.makeResult(nil, err)
	}
	return fetch.Result{Data: reply, ExtraCostBytes: max(remoteBytes-len(reply), 0)}
}

// readSeal reports an outage of the external archive as busy, because that is no absence.
func (c *core) readSeal(name *SealName) fetch.Result {
	head, err := c.GetHead(name.Height)
	if err != nil {
		return fetch.Result{IsBusy: !isAbsence(err) && !errors.Is(err, segments.ErrDamaged)}
	}
	return fetch.Result{Data: wire.Encode(new(head.Record.GetSeal()))}
}

// readRecords returns at most maxCount of the first records of span. It returns the error of getHead only for the first.
func readRecords(span heights.Range, maxCount int, getHead func(uint64) (*protocol.SealedBlock, error)) (*protocol.SealRecords, error) {
	var reply protocol.SealRecords
	for chunkCount := 0; uint64(len(reply.Records)) < min(span.CountHeights(), uint64(maxCount)) && chunkCount < maxHistoryChunks; {
		head, err := getHead(span.First + uint64(len(reply.Records)))
		if err != nil && len(reply.Records) == 0 {
			return nil, err
		} else if err != nil {
			break
		}
		reply.Records, chunkCount = append(reply.Records, head.Record), chunkCount+len(head.Record.Approved.Result.Chunks)
	}
	return &reply, nil
}
