package verifier

import (
	"encoding/binary"
	"fmt"

	"github.com/remint/remint/internal/ledger/chaincopy"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/cache"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/storage"
	"github.com/remint/remint/internal/wire"
)

const (
	answerTable   = 'a'
	recordVersion = 1
	// retainedAnswers is the number of answers in memory and the least number of records on disk.
	// It covers several minutes of the full load.
	retainedAnswers = 4096
)

// answerRecord is the stored form of an answer. Approval is nil for a challenge, which is computed
// again if it is requested after a restart.
type answerRecord struct {
	key      chunkKey
	approval *storedApproval
}

// Code implements wire.Coder.
func (r *answerRecord) Code(c *wire.Codec) {
	c.Version("verifier answer", recordVersion)
	r.key.Code(c)
	wire.Optional(c, &r.approval)
}

// storedApproval is an approval in its stored encoding.
type storedApproval protocol.Approval

// Code implements wire.Coder.
func (a *storedApproval) Code(c *wire.Codec) { (*protocol.Approval)(a).CodeStored(c) }

// answerLog holds the latest answers, on disk by sequence number and in memory by chunk.
type answerLog struct {
	env          node.Env
	store        storage.Store
	nextSequence uint64
	cache        *cache.FIFO[chunkKey, *answer]
	draws        *chaincopy.DrawCopy
}

// answer is the outcome of a check. approval is nil if the chunk was challenged.
type answer struct{ approval *protocol.Approval }

func openAnswerLog(env node.Env, committee *protocol.Committee) (*answerLog, error) {
	store, err := node.OpenEpochStore(env, "answers", storage.Small, committee.Epoch, nil)
	if err != nil {
		return nil, err
	}
	l := &answerLog{env: env, store: store, cache: cache.NewFIFO[chunkKey, *answer](retainedAnswers)}
	if l.draws, err = chaincopy.OpenDrawCopy(env, committee, store); err != nil {
		return nil, err
	}
	var recordErr error
	err = store.Scan(storage.MakeKey(answerTable, 0), storage.MakeKey(answerTable+1), func(key, value []byte) bool {
		var record answerRecord
		if recordErr = wire.Decode(value, &record); recordErr == nil && record.approval != nil {
			l.cache.Add(record.key, &answer{(*protocol.Approval)(record.approval)}, 1)
		}
		l.nextSequence = binary.BigEndian.Uint64(key[1:]) + 1
		return recordErr == nil
	})
	if err == nil {
		err = recordErr
	}
	if err != nil {
		return nil, fmt.Errorf("load stored answers: %w", err)
	}
	return l, nil
}

// get returns the synced answer for key, or nil.
func (l *answerLog) get(key chunkKey) *answer { return l.cache.Get(key) }

// add stores approval, which is nil for a challenge, with the draw of ticket (I18). It calls durable after they are synced.
func (l *answerLog) add(ticket *protocol.ChunkTicket, approval *protocol.Approval, durable func()) {
	key := makeChunkKey(ticket)
	record := answerRecord{key: key, approval: (*storedApproval)(approval)}
	var changes storage.Batch
	l.draws.AddTicket(ticket, &changes)
	changes.Set(storage.MakeKey(answerTable, l.nextSequence), wire.Encode(&record))
	if l.nextSequence++; l.nextSequence%retainedAnswers == 0 {
		changes.DeleteRange(storage.MakeKey(answerTable), storage.MakeKey(answerTable, l.nextSequence-retainedAnswers))
	}
	l.env.Persist(l.store, &changes, func() {
		l.cache.Add(key, &answer{approval}, 1)
		durable()
	})
}
