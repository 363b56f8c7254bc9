package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"sync"
	"time"

	"github.com/remint/remint/internal/parallel"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/tool/load"
)

const (
	// sendInterval is the period at which due transactions are written together.
	sendInterval = time.Millisecond
	// transactionLifetime exceeds the length of any run.
	transactionLifetime = 24 * time.Hour
)

// phase is the setup or the schedule of a workload. It is signed before it starts, so that the
// generator only copies bytes while it measures.
type phase struct {
	submissions []load.Submission
	frames      [][]byte
	// done closes when every transaction has an outcome.
	done chan struct{}

	// mutex guards the remaining fields and the results in submissions.
	mutex     sync.Mutex
	startTime time.Time
	// pending maps the ID of each transaction without an outcome to its index.
	pending map[protocol.Hash]int
	// blocks holds the first report of each height that has transactions.
	blocks       map[int64]observedBlock
	matchedCount int
}

type observedBlock struct {
	appHash                    []byte
	transactionCount           int
	arrivalTime, executionTime time.Duration
}

// newPhase signs submissions with the next nonce of each account, counted in nonces from firstNonce.
func newPhase(submissions []load.Submission, firstNonce uint64, nonces map[uint64]uint64) *phase {
	p := &phase{
		submissions: submissions, frames: make([][]byte, len(submissions)), done: make(chan struct{}),
		pending: make(map[protocol.Hash]int, len(submissions)), blocks: map[int64]observedBlock{},
	}
	assigned, ids := make([]uint64, len(submissions)), make([]protocol.Hash, len(submissions))
	for index := range submissions {
		account := submissions[index].Account
		assigned[index] = firstNonce + nonces[account]
		nonces[account]++
	}
	expiryMs := uint64(time.Now().Add(transactionLifetime).UnixMilli())
	parallel.ForEach(len(submissions), func(index int) {
		s := &submissions[index]
		transaction := protocol.Transaction{ChainID: chainID, Account: s.Account, Nonce: assigned[index], ExpiryMs: expiryMs, Payload: s.Operation.Encode()}
		raw := transaction.Sign(devkeys.DeriveAccountKey(accountSeed, s.Account))
		ids[index], p.frames[index] = raw.ComputeID(), append(binary.BigEndian.AppendUint16(nil, uint16(len(raw))), raw...)
	})
	for index, id := range ids {
		p.pending[id] = index
	}
	if len(ids) == 0 {
		close(p.done)
	}
	return p
}

// sendTransactions writes each transaction to all connections when it is due. It then waits up to
// timeout for the outcomes.
func (p *phase) sendTransactions(ctx context.Context, connections []*connection, timeout time.Duration) error {
	p.mutex.Lock()
	p.startTime = time.Now()
	p.mutex.Unlock()
	var buffer []byte
	for index := 0; index < len(p.frames); time.Sleep(sendInterval) {
		buffer = buffer[:0]
		for now := time.Since(p.startTime); index < len(p.frames) && p.submissions[index].DueTime <= now; index++ {
			buffer, p.submissions[index].SentTime = append(buffer, p.frames[index]...), now
		}
		for _, c := range connections {
			if _, err := c.Write(buffer); err != nil {
				return err
			}
		}
	}
	select {
	case <-p.done:
	case <-time.After(timeout):
	case <-ctx.Done():
	}
	return ctx.Err()
}

// recordBlock records the outcomes in the first report of a height, and compares the app hash of
// later reports with it.
func (p *phase) recordBlock(report *blockReport) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if first, exists := p.blocks[report.Height]; exists {
		if !bytes.Equal(report.AppHash, first.appHash) {
			return fmt.Errorf("height=%d: AppHash=%x, but another validator has %x", report.Height, report.AppHash, first.appHash)
		}
		p.matchedCount++
		return nil
	}
	const idBytes = len(protocol.Hash{})
	if len(report.IDs) != idBytes*len(report.Codes) {
		return fmt.Errorf("height=%d: len(IDs)=%d, expected %d", report.Height, len(report.IDs), idBytes*len(report.Codes))
	}
	if len(report.Codes) == 0 || p.startTime.IsZero() {
		return nil
	}
	now := time.Since(p.startTime)
	p.blocks[report.Height] = observedBlock{report.AppHash, len(report.Codes), now, report.ExecutionTime}
	for position, code := range report.Codes {
		id := protocol.Hash(report.IDs[position*idBytes:])
		if index, isPending := p.pending[id]; isPending {
			p.submissions[index].CompletedTime, p.submissions[index].Status = now, protocol.Code(code).Status()
			if delete(p.pending, id); len(p.pending) == 0 {
				close(p.done)
			}
		}
	}
	return nil
}
