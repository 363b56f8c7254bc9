package collector

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/credit"
	"github.com/remint/remint/internal/parallel"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// checkPartSize is the number of signatures that one core verifies together.
const checkPartSize = 64

// submission is the accepted part of a request.
type submission struct {
	gateway    gatewayKey
	party      node.Party
	receivedAt time.Time
	byteCount  int
	requestID  uint64

	// transactions is nil once batchedCount of them are in the batch with fingerprint.
	transactions []protocol.RawTransaction
	batchedCount int
	// logRecordCount is the part of the batch's LogRecordCount.
	logRecordCount int
	fingerprint    protocol.Hash
	isCertified    bool

	// refunds holds what each executor's outcomes are worth, in ascending order.
	refunds []int
}

func (c *Collector) handleSubmit(gateway peer.ID, request *protocol.SubmitRequest) {
	c.connectPeers()
	c.assemblers.requestReports()
	if retryDelay := c.getRetryDelay(gateway); retryDelay > 0 {
		c.refuseRequest(gateway, request.RequestID, 0, retryDelay)
		return
	}
	s := &submission{
		gateway: gatewayKey{id: gateway, address: c.env.GetLink(gateway).Address}, receivedAt: c.env.Now(), byteCount: countBytes(request),
		requestID: request.RequestID, party: node.GetParty(c.env, gateway),
	}
	acceptedCount := c.acceptPrefix(s, request.Transactions)
	if acceptedCount < len(request.Transactions) {
		c.refuseRequest(gateway, request.RequestID, acceptedCount, protocol.MinRetryDelay)
		if acceptedCount == 0 {
			return
		}
	}
	c.pendingBytes.add(s.party, s.byteCount)
	if len(s.transactions) == 0 {
		c.resolveSubmission(s)
		return
	}
	c.env.Go(func() { s.transactions, s.logRecordCount = c.selectValid(s.transactions) }, func() { c.enqueueSubmission(s) })
}

// acceptPrefix gives s the first transactions that fit one batch and the gateway's credit, and returns their number.
func (c *Collector) acceptPrefix(s *submission, transactions []protocol.RawTransaction) (count int) {
	available, total := c.credits.getAvailable(s.gateway), 0
	freeCount, declared := c.committee.Parameters.ChunkTransactions, new(contract.DeclaredTransaction)
	for _, transaction := range transactions[:min(len(transactions), freeCount)] {
		declared.ParseRaw(c.application, c.committee.ChainID, transaction)
		slotCount := transaction.CountOperations() + declared.CountCostPadding(&c.committee.Parameters)
		cost := max(credit.GetTransactionCost(transaction), slotCount)
		freeCount -= slotCount
		if freeCount < 0 || max(total+cost, credit.GetMinBatchCost()) > available {
			break
		}
		count, total = count+1, total+cost
	}
	s.transactions = transactions[:count]
	c.credits.addCredit(s.gateway, -total)
	return count
}

// selectValid returns the valid transactions with their padding, and their number of log records. It runs off the loop.
func (c *Collector) selectValid(transactions []protocol.RawTransaction) ([]protocol.RawTransaction, int) {
	parts := slices.Collect(slices.Chunk(transactions, checkPartSize))
	validParts := make([][]protocol.RawTransaction, len(parts))
	var validCount, recordCount atomic.Int64
	parallel.ForEach(len(parts), func(partIndex int) {
		var padded []protocol.RawTransaction
		for index, checked := range contract.CheckTransactions(c.application, c.committee.ChainID, parts[partIndex]) {
			if checked.Code == protocol.CodeNone {
				padded = protocol.AppendWithPadding(padded, parts[partIndex][index])
				padded = append(padded, make([]protocol.RawTransaction, checked.CountCostPadding(&c.committee.Parameters))...)
				validCount.Add(1)
				recordCount.Add(int64(checked.CountLogRecords()))
			}
		}
		validParts[partIndex] = padded
	})
	c.metrics.invalidTransactions.Add(float64(len(transactions) - int(validCount.Load())))
	return slices.Concat(validParts...), int(recordCount.Load())
}

// resolveSubmission answers s, whose batch is now certified or abandoned, or which needs none.
func (c *Collector) resolveSubmission(s *submission) {
	c.pendingBytes.add(s.party, -s.byteCount)
	if s.batchedCount > 0 && !s.isCertified {
		c.refuseRequest(s.gateway.id, s.requestID, 0, unavailableRetryDelay)
	} else {
		c.env.Send(&protocol.SubmitReply{RequestID: s.requestID, Fingerprint: s.fingerprint}, s.gateway.id)
	}
}
