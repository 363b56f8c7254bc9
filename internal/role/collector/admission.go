package collector

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

const (
	// maxPendingBytes bounds the submissions from their arrival to their certificate. An address may
	// hold as much as is still free: one alone gets half, a second of the full load, and each further
	// address finds free capacity.
	maxPendingBytes = 8 << 20
	// submissionOverheadBytes makes the bound on bytes also a bound on the number of submissions.
	submissionOverheadBytes = 1024
	// connectTimeout is how long new connections count as reachable without a handshake.
	connectTimeout = 2 * time.Second

	unavailableRetryDelay = 500 * time.Millisecond
	backlogRetryDelay     = 250 * time.Millisecond
)

// connectPeers opens an author's connections, on the first call.
func (c *Collector) connectPeers() {
	if !c.connectedAt.IsZero() {
		return
	}
	c.connectedAt = c.env.Now()
	others := slices.DeleteFunc(slices.Clone(c.holders), func(id peer.ID) bool { return id == c.env.Self() })
	c.env.Connect(others...)
	c.env.Connect(c.committee.ListIDs(peer.Consensus)...)
	// Connect opens no bulk connection. Holders ignore this bulk message, which opens it.
	c.env.Send(&protocol.BatchReply{}, others...)
}

func (c *Collector) isConnecting() bool { return c.env.Now().Sub(c.connectedAt).Abs() < connectTimeout }

// getRetryDelay returns 0 if the collector accepts a request from gateway.
func (c *Collector) getRetryDelay(gateway peer.ID) time.Duration {
	switch {
	case !c.chain.IsCurrent() && c.isConnecting():
		// All collectors start together at a new epoch, so their gateways have no other author to use.
		return protocol.MinRetryDelay
	case !c.chain.IsCurrent() || !c.canReachHolders():
		return unavailableRetryDelay
	case c.exceedsWindowShare(gateway):
		return backlogRetryDelay
	case c.pendingBytes.byGateway[node.GetParty(c.env, gateway)] >= maxPendingBytes-c.pendingBytes.total:
		return protocol.MinRetryDelay
	}
	return 0
}

// exceedsWindowShare reports whether the window is full, and both the collector and gateway contribute to
// that. The backlog of other authors or gateways is no reason for a refusal.
func (c *Collector) exceedsWindowShare(gateway peer.ID) bool {
	window := c.committee.Parameters.WindowTransactions
	return c.chain.GetBacklog() > window && uint64(c.unsettled.total) >= window/uint64(len(c.committee.Collectors)) &&
		c.unsettled.byGateway[gateway] > 0
}

// canReachHolders reports whether the votes of the reachable holders would form a certificate.
func (c *Collector) canReachHolders() bool {
	self := c.env.Self()
	isConnecting := c.isConnecting()
	certificate := protocol.Certificate{Header: protocol.BatchHeader{Author: self.Index, TransactionCount: 1}}
	for _, id := range c.holders {
		if id == self || c.env.GetLink(id).Up || isConnecting {
			addSignature(&certificate, vote{signer: id})
		}
	}
	return c.hasEnoughHolders(&certificate)
}

func (c *Collector) refuseRequest(gateway peer.ID, requestID uint64, acceptedCount int, retryDelay time.Duration) {
	c.metrics.refusals.Inc()
	c.env.Send(&protocol.SubmitRefusal{
		RequestID: requestID, AcceptedCount: acceptedCount, RetryDelayMs: uint64(retryDelay.Milliseconds()),
	}, gateway)
}

func countBytes(request *protocol.SubmitRequest) int {
	byteCount := submissionOverheadBytes
	for _, transaction := range request.Transactions {
		byteCount += len(transaction)
	}
	return byteCount
}

// usage counts a resource in total and by gateway. The zero value is empty.
type usage[K comparable] struct {
	total     int
	byGateway map[K]int
}

func (u *usage[K]) add(gateway K, count int) {
	if u.byGateway == nil {
		u.byGateway = map[K]int{}
	}
	u.total += count
	if u.byGateway[gateway] += count; u.byGateway[gateway] == 0 {
		delete(u.byGateway, gateway)
	}
}
