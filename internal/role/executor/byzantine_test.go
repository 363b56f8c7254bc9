//go:build byzantine

package executor

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

func makeStart(behavior string) func(node.Env, Config) error {
	return func(env node.Env, config Config) error { return StartByzantine(env, config, behavior) }
}

func TestForgersColludeAreDetectableAndRecover(t *testing.T) {
	for _, behavior := range []string{"wrong-result", "serve-bribed", "wrong-root", "wrong-writes", "wrong-outcomes", "wrong-coverage"} {
		t.Run(behavior, func(t *testing.T) {
			n := newNetwork(t, makeStart(behavior), makeStart(behavior))
			n.finalizeBatches(4) // Two chunks.
			n.finalizeBatches(1)
			n.runFor(200 * time.Millisecond)
			if ids := n.listSignedIDs(0, 2); len(ids) == 0 || !slices.Equal(ids, n.listSignedIDs(1, 2)) || slices.Equal(ids, n.listSignedIDs(2, 2)) {
				t.Fatalf("executor 0 signed %v at height 2, expected the wrong result of executor 1", ids)
			}
			forged, parent := &listSent[*protocol.SignedResult](n, 0, n.chain.Nodes[0].ID())[0].Result, n.committee.MakeGenesisResult()
			if err := n.committee.Results().CheckResult(forged, &parent, n.blocks[1]); (err != nil) != (behavior == "wrong-coverage") {
				t.Fatalf("CheckResult returned %v, expected an error exactly for wrong-coverage", err)
			} else if err == nil {
				n.verifier.Env().Send(&protocol.ChunkRequest{Height: 1, ResultID: forged.Header.ComputeID(), ChunkIndex: 1}, n.nodes[0].ID())
				n.runFor(50 * time.Millisecond)
				data := listSent[*protocol.ChunkReply](n, 0, n.verifier.ID())[0].Data
				if _, err := execution.VerifyChunk(market.Application{}, n.committee, &forged.Header, &forged.Chunks[1], data); !errors.Is(err, execution.ErrWrongChunk) {
					t.Fatalf("VerifyChunk returned %v, expected ErrWrongChunk", err)
				}
			}
			n.sealNext(nil)
			n.sealNext(nil)
			n.runFor(time.Second)
			n.finalizeBatches(0)
			n.runFor(100 * time.Millisecond)
			if id := n.sealNext(nil); !slices.Contains(n.listSignedIDs(0, 3), id) {
				t.Error("the forger did not continue from the sealed result")
			}
		})
	}
}

func TestSelectiveForgerServesOnlyBribedVerifiers(t *testing.T) {
	n := newNetwork(t, makeStart("serve-bribed"))
	honest := n.world.AddNode(peer.ID{Role: peer.Verifier, Index: n.committee.GetFaultBound(peer.Verifier)}, nil)
	n.finalizeBatches(1)
	n.runFor(200 * time.Millisecond)
	request := &protocol.ChunkRequest{Height: 1, ResultID: n.listSignedIDs(0, 1)[0]}
	n.verifier.Env().Send(request, n.nodes[0].ID())
	honest.Env().Send(request, n.nodes[0].ID())
	n.runFor(100 * time.Millisecond)
	bribedCount, honestCount := len(listSent[*protocol.ChunkReply](n, 0, n.verifier.ID())), len(listSent[*protocol.ChunkReply](n, 0, honest.ID()))
	if bribedCount != 1 || honestCount != 0 {
		t.Errorf("bribedCount=%d and honestCount=%d, expected 1 and 0", bribedCount, honestCount)
	}
}

func TestWithholderSignsButServesNothing(t *testing.T) {
	n := newNetwork(t, makeStart("withhold"))
	n.finalizeBlock([]protocol.BatchHeader{n.offerBatch(0)})
	n.runFor(2 * time.Second)
	if len(n.listSignedIDs(0, 1)) == 0 || len(listSent[*protocol.AvailabilityVote](n, 0, n.collector.ID())) != 1 || len(n.listSignedIDs(1, 1)) > 0 {
		t.Error("expected a vote and a result from the withholder, and no result from an executor without the batch")
	}
}

func TestSlowExecutorFollowsBySealedWriteSets(t *testing.T) {
	n := newNetwork(t, makeStart("slow"))
	n.nodes[1].Crash()
	n.nodes[2].Crash()
	for range 80 {
		n.finalizeBatches(0)
		n.sealNext(nil)
	}
	if len(n.listSignedIDs(0, 80)) > 0 {
		t.Fatal("the slow executor kept up")
	}
	n.finalizeBatches(1)
	n.runFor(8 * time.Second)
	if id := n.sealNext(nil); !slices.Contains(n.listSignedIDs(0, 81), id) {
		t.Error("the slow executor did not reach height 81 in half the time that executing every block takes")
	}
}
