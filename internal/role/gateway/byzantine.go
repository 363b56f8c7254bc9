//go:build byzantine

package gateway

import (
	"bytes"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire"
)

// Behaviors lists the arguments of StartByzantine.
var Behaviors = []string{"lie"}

// StartByzantine starts a gateway that orders transactions but falsifies every answer, taking turns
// among several kinds of forgery.
func StartByzantine(env node.Env, config Config, behavior string) (*Gateway, error) {
	if !slices.Contains(Behaviors, behavior) {
		return nil, fmt.Errorf("unknown gateway behavior %q: expected one of %v", behavior, Behaviors)
	}
	g, err := Start(env, config)
	if err != nil {
		return nil, err
	}
	g.forger.reportFault = node.NewFaultReporter(env, behavior)
	return g, nil
}

// forger falsifies each answer before it leaves. It is safe for concurrent use.
type forger struct {
	// reportFault is nil in an honest gateway, whose answers stay unchanged.
	reportFault  func()
	forgeryCount atomic.Uint64
}

// isHonest is false if an invalid value may be a forgery, and not corruption.
func (f *forger) isHonest() bool { return f.reportFault == nil }

func (f *forger) alterUpdate(update *Update) {
	if update.Receipt != nil {
		alterAnswer(f, update, forgeUpdate)
	}
}

func (f *forger) alterValue(value *ProvenValue)  { alterAnswer(f, value, forgeValue) }
func (f *forger) alterLatest(proof *LatestProof) { alterAnswer(f, proof, forgeLatest) }

func alterAnswer[T any](f *forger, answer *T, forgeAnswer func(answer *T, turn uint64)) {
	if f.reportFault != nil {
		forgeAnswer(answer, f.forgeryCount.Add(1))
		f.reportFault()
	}
}

func forgeUpdate(update *Update, turn uint64) {
	var receipt protocol.Receipt
	if wire.Decode(update.Receipt, &receipt) != nil {
		return
	}
	if update.Outcome = (protocol.Outcome{}); receipt.Outcome.Reason == protocol.CodeNone {
		update.Outcome.Reason = protocol.FirstFailureCode
	}
	switch turn % 4 {
	case 0: // The receipt is genuine, and only the fields beside it are false.
		return
	case 1: // The paths do not lead to the seal.
		receipt.Outcome = update.Outcome
	case 2: // The paths are consistent, and only the seal's signature is false.
		receipt.Outcome = update.Outcome
		receipt.Chunk.Chunk.OutcomesRoot, _ = receipt.Path.ComputeRoot(protocol.HashOutcome(receipt.TransactionID, receipt.Outcome))
		receipt.Seal.Header.ChunksRoot, _ = receipt.Chunk.Path.ComputeRoot(receipt.Chunk.Chunk.ComputeLeaf())
	default:
		*update = Update{Index: update.Index, Refusal: protocol.CodeCannotPayFee.String()}
		return
	}
	update.Receipt = wire.Encode(&receipt)
}

func forgeLatest(proof *LatestProof, turn uint64) {
	if turn%2 == 0 || proof.StateProof == nil {
		proof.Seal.Header.Height++
	} else {
		proof.StateProof[len(proof.StateProof)-1] ^= 1
	}
}

func forgeValue(value *ProvenValue, turn uint64) {
	var proof protocol.ValueProof
	if wire.Decode(value.Proof, &proof) != nil {
		return
	}
	// The lowest bit of the first byte changes a fixed-size integer or a varint, but not its length.
	genuine := slices.Clone(value.Value)
	if len(value.Value) >= 8 {
		value.Value[0] ^= 1
	}
	switch {
	case len(genuine) < 8 || turn%3 == 0: // The seal is not the one that was signed.
		proof.Seal.Header.Height++
	case turn%3 == 1: // The proof is genuine, and only the value beside it is false.
	case proof.NextWrite != nil:
		proof.NextWrite.Write.Old.Value = value.Value
	default:
		proof.StateProof = bytes.Replace(proof.StateProof, genuine, value.Value, 1)
	}
	value.Proof = wire.Encode(&proof)
}
