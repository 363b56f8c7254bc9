package sealing

import (
	"fmt"
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/storage"
)

const (
	maxReplyRecords = 256
	maxReplyBytes   = 512 << 10
	// replyInterval is the least time between two replies to one requester.
	replyInterval = 25 * time.Millisecond
)

// sealServer answers each SealRequest for which the store has a record.
type sealServer struct {
	env   node.Env
	store storage.Store
}

func startSealServer(env node.Env, store storage.Store) {
	server := &sealServer{env: env, store: store}
	node.Handle(env, node.NewRequestQueue(env, server.sendRecords).AddRequest, peer.Consensus, peer.Executor, peer.Gateway)
}

// ListSeals returns the stored seals of the heights from firstHeight to lastHeight, up to the first that it lacks.
func (s *Sealer) ListSeals(firstHeight, lastHeight uint64) (seals []protocol.Seal) {
	for height := firstHeight; height <= min(lastHeight, s.table.getSealedHeight()); height++ {
		var record protocol.SealRecord
		value, found, err := s.table.store.Get(storage.MakeKey(tableSeals, height))
		if found {
			err = decodeValue(value, &record)
		}
		if err != nil {
			s.table.env.Fail(fmt.Errorf("read the seal record of height %d: %w", height, err))
		}
		if err != nil || !found {
			break
		}
		seals = append(seals, record.GetSeal())
	}
	return seals
}

// sendRecords runs off the event loop. It returns the delay before the next reply to recipient.
func (s *sealServer) sendRecords(recipient peer.ID, request *protocol.SealRequest) time.Duration {
	var values [][]byte
	byteCount := 0
	err := s.store.Scan(storage.MakeKey(tableSeals, request.FromHeight), storage.MakeKey(tableSeals+1), func(_, value []byte) bool {
		values, byteCount = append(values, slices.Clone(value)), byteCount+len(value)
		return len(values) < maxReplyRecords && byteCount < maxReplyBytes
	})
	reply := &protocol.SealRecords{Records: make([]protocol.SealRecord, len(values))}
	for index := 0; err == nil && index < len(values); index++ {
		err = decodeValue(values[index], &reply.Records[index])
	}
	if err != nil {
		s.env.Fail(fmt.Errorf("read seal records from height %d: %w", request.FromHeight, err))
	} else if len(values) > 0 {
		s.env.Send(reply, recipient)
	}
	return replyInterval
}
