package sealing

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/remint/remint/internal/ledger/ancestry"
	"github.com/remint/remint/internal/ledger/fetch"
	"github.com/remint/remint/internal/ledger/follower"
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

var errNoRecord = errors.New("the store lacks the seal record")

// sealServer answers each SealRequest and IDRequest for which the store has a record, and each request for result headers.
type sealServer struct {
	env   node.Env
	store storage.Store
}

func startSealServer(env node.Env, store storage.Store) {
	server := &sealServer{env: env, store: store}
	node.Handle(env, node.NewRequestQueue(env, server.sendRecords).AddRequest, peer.Consensus, peer.Executor, peer.Gateway)
	follower.ServeIDs(env, true, func(height uint64) (protocol.Hash, bool) {
		seal, err := readSeal(env, store, height)
		return seal.Header.ComputeID(), err == nil
	})
	ancestry.ServeHeaders(env, fetch.NewServer(env), func(height uint64) (*protocol.ResultHeader, error) {
		seal, err := readSeal(env, store, height)
		return &seal.Header, err
	})
}

// readSeal returns the stored seal of height, or errNoRecord. Any other error stops the node.
func readSeal(env node.Env, store storage.Store, height uint64) (protocol.Seal, error) {
	var record protocol.SealRecord
	value, found, err := store.Get(storage.MakeKey(tableSeals, height))
	if err == nil && !found {
		return protocol.Seal{}, errNoRecord
	} else if err == nil {
		err = decodeValue(value, &record)
	}
	if err != nil {
		env.Fail(fmt.Errorf("read the seal record of height %d: %w", height, err))
	}
	return record.GetSeal(), err
}

// ListSeals returns the stored seals of the heights from firstHeight to lastHeight, up to the first that it lacks.
func (s *Sealer) ListSeals(firstHeight, lastHeight uint64) (seals []protocol.Seal) {
	for height := firstHeight; height <= min(lastHeight, s.table.getSealedHeight()); height++ {
		seal, err := readSeal(s.table.env, s.table.store, height)
		if err != nil {
			break
		}
		seals = append(seals, seal)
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
