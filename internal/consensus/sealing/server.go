package sealing

import (
	"fmt"
	"slices"
	"time"

	"github.com/remint/remint/internal/node"
	"github.com/remint/remint/internal/peer"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/storage"
)

const (
	maxReplyRecords = 256
	maxReplyBytes   = 512 << 10
	// maxRoleRequests bounds the requesters of one role that are served at a time.
	maxRoleRequests = 16
	// replyInterval is the least time between two replies to one requester.
	replyInterval = 25 * time.Millisecond
)

// sealServer answers each SealRequest for which the store has a record.
type sealServer struct {
	env   node.Env
	store storage.Store
	// active holds the requesters that are being served, each with its next request or nil.
	active [peer.RoleCount]map[peer.ID]*protocol.SealRequest
}

func startSealServer(env node.Env, store storage.Store) {
	server := &sealServer{env: env, store: store}
	for role := range server.active {
		server.active[role] = map[peer.ID]*protocol.SealRequest{}
	}
	node.Handle(env, server.handleRequest, peer.Consensus, peer.Executor, peer.Gateway)
}

func (s *sealServer) handleRequest(sender peer.ID, request *protocol.SealRequest) {
	active := s.active[sender.Role]
	if _, isActive := active[sender]; isActive {
		active[sender] = request
		return
	}
	if len(active) >= maxRoleRequests {
		return
	}
	active[sender] = nil
	s.env.Go(func() { s.sendRecords(sender, request.FromHeight) }, func() {
		s.env.After(replyInterval, func() {
			next := active[sender]
			delete(active, sender)
			if next != nil {
				s.handleRequest(sender, next)
			}
		})
	})
}

// sendRecords runs off the event loop.
func (s *sealServer) sendRecords(recipient peer.ID, fromHeight uint64) {
	var values [][]byte
	byteCount := 0
	err := s.store.Scan(storage.MakeKey(tableSeals, fromHeight), storage.MakeKey(tableSeals+1), func(_, value []byte) bool {
		values, byteCount = append(values, slices.Clone(value)), byteCount+len(value)
		return len(values) < maxReplyRecords && byteCount < maxReplyBytes
	})
	reply := &protocol.SealRecords{Records: make([]protocol.SealRecord, len(values))}
	for index := 0; err == nil && index < len(values); index++ {
		err = decodeValue(values[index], &reply.Records[index])
	}
	if err != nil {
		s.env.Fail(fmt.Errorf("read seal records from height %d: %w", fromHeight, err))
	} else if len(values) > 0 {
		s.env.Send(reply, recipient)
	}
}
