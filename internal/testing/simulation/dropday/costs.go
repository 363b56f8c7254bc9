//go:build byzantine && fakecrypto

package dropday

import (
	"cmp"
	"time"

	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/ledger/fetch"
	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/meter"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/simulation"
)

const (
	iterationCost = 124 * time.Nanosecond
	// The costs of a transaction apart from the contract. A verifier also opens and updates a proof, and
	// an executor does a part of each commit on one thread.
	signatureCost                        = 30 * time.Microsecond
	proofCost                            = 35 * time.Microsecond
	serialCommitCost, parallelCommitCost = 7 * time.Microsecond, 28 * time.Microsecond
)

// fixedCosts holds the operations that do not grow with scale. See journal/sealing-latency.md.
var fixedCosts = [len(meter.Counts{})]time.Duration{
	meter.NodeSignature:       20 * time.Microsecond,
	meter.NodeCheck:           40 * time.Microsecond,
	meter.VoteSignature:       300 * time.Microsecond,
	meter.MillerLoop:          570 * time.Microsecond,
	meter.FinalExponentiation: 750 * time.Microsecond,
	meter.PointAddition:       2 * time.Microsecond,
	meter.ShareInterpolation:  35 * time.Microsecond,
}

// makeCosts returns the costs on an average machine of docs/performance.md.
func makeCosts(shape layout) *simulation.Costs {
	return &simulation.Costs{
		ComputeWork: func(role peer.Role, counts meter.Counts) (serial, parallel time.Duration) {
			return computeWork(role, counts, time.Duration(shape.work)*iterationCost, time.Duration(shape.scale))
		},
		CountBytes: func(message node.Message, byteCount int) int {
			return getByteScale(message, shape.scale) * byteCount
		},
		PerMessage: 45 * time.Microsecond, PerEvent: 8 * time.Microsecond, PerKilobyte: 4400 * time.Nanosecond,
		MachineBitsPerSecond: cmp.Or(shape.linkBitsPerSecond, 2.9e9), ConnectionBitsPerSecond: 0.4e9, MessageInterval: 70 * time.Microsecond,
	}
}

func computeWork(
	role peer.Role, counts meter.Counts, contractCost, scale time.Duration,
) (serial, parallel time.Duration) {
	for operation, cost := range fixedCosts {
		serial += time.Duration(counts[operation]) * cost
	}
	runs, commits := scale*time.Duration(counts[meter.ContractRun]), scale*time.Duration(counts[meter.Commit])
	serial += commits * serialCommitCost
	parallel = runs*contractCost + commits*parallelCommitCost
	checks := time.Duration(counts[meter.BatchedCheck])
	if role == peer.Consensus {
		return serial + checks*signatureCost, parallel // These are tags, not transactions.
	}
	if role == peer.Worker || role == peer.Executor && commits == 0 && runs > 0 {
		return serial + parallel + scale*checks*signatureCost, 0 // A runner gives each call one core.
	}
	if role == peer.Verifier {
		serial += scale * checks * proofCost
	}
	return serial, parallel + scale*checks*signatureCost
}

// getByteScale returns scale for the messages that consist of transactions or their effects, and otherwise 1.
func getByteScale(message node.Message, scale int) int {
	switch message.(type) {
	case *protocol.SubmitRequest, *protocol.BatchOffer, *protocol.BatchReply, *execution.Job, *execution.JobResult,
		*protocol.ChunkPush, *protocol.ChunkReply, *protocol.RelayRequest, *protocol.RelayedPush, *protocol.Challenge,
		*protocol.ClaimRequest, *protocol.ClaimNotice, *replica.BlockPart, *fetch.Fragment:
		return scale
	}
	return 1
}
