// Package timestamp proves the present time to clients whose clocks disagree with the seals, as Roughtime does.
//
// A gateway's Prover puts the clients' random challenges in a Merkle tree, and sends its root and the time to all
// consensus nodes. Each signs them with its share of the seal key if its own clock agrees. A quorum of shares
// makes a protocol.TimeProof for every challenge. Each node also reports its clock, so that a gateway whose own is wrong
// can ask again with their median. Nothing is stored, and no proof involves the chain, so proofs continue while sealing is halted.
//
// A gateway that follows others passes its challenges to an upstream, which adds them to its own tree, and verifies the proofs.
package timestamp

import (
	"time"

	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// batchInterval is the least time between two batches of a Prover, and between two shares for one gateway.
const batchInterval = 100 * time.Millisecond

// StartSigner makes a consensus node sign each TimeRequest that agrees with its clock, and report that clock. The
// node.RequestQueue bounds the signatures of all gateways together.
func StartSigner(env node.Env, committee *protocol.Committee, shareKey *bls.PrivateKey) {
	requests := node.NewRequestQueue(env, func(sender peer.ID, request *protocol.TimeRequest) time.Duration {
		nowMs, toleranceMs := uint64(env.Now().UnixMilli()), uint64(protocol.TimeTolerance.Milliseconds())
		if max(nowMs, request.TimeMs)-min(nowMs, request.TimeMs) <= toleranceMs {
			signature := shareKey.Sign(committee.Statements().EncodeTime(*request))
			env.Send(&protocol.TimeShare{Request: *request, Signature: signature}, sender)
		}
		env.Send(&protocol.ClockReport{Root: request.Root, TimeMs: nowMs}, sender)
		return batchInterval
	})
	node.Handle(env, requests.AddRequest, peer.Gateway)
}
