package sealing

import (
	"fmt"
	"testing"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// lateApprovalEnv delivers each verifier's first approval of a chunk after a random delay of up to
// maxDelay, and drops its repetitions, so that no later copy can repair a missed one.
type lateApprovalEnv struct {
	node.Env
	maxDelay time.Duration
}

func (e lateApprovalEnv) Register(route node.Route) {
	if deliver := route.Deliver; isType[*protocol.Approval](route.New()) {
		isSeen := map[[2]int]bool{}
		route.Deliver = func(sender peer.ID, message node.Message) {
			if key := [2]int{sender.Index, message.(*protocol.Approval).ChunkIndex}; !isSeen[key] {
				isSeen[key] = true
				e.After(time.Duration(e.Random().Int64N(int64(e.maxDelay))), func() { deliver(sender, message) })
			}
		}
	}
	e.Env.Register(route)
}

// The delays span the timeouts of stragglers, overdue waves, repeats and later rounds of aggregators.
func TestEveryOrderOfApprovalsAndTimeoutsSeals(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			n := newTestNetwork(t, networkOptions{seed: seed, verifierCount: 76, wrapEnv: func(env node.Env) node.Env {
				return lateApprovalEnv{env, 200 * time.Millisecond << (seed / 2)}
			}})
			n.verifiers.setBehavior(silentVerifier, n.world.Random().Perm(76)[:seed%2*25]...)
			n.finalizeBlock(2)
			n.waitUntilSealed()
			if n.sumCounter("verify_requests") == 0 && seed%2 == 1 {
				t.Error("verify_requests=0, expected a timeout for the silent verifiers")
			}
		})
	}
}
