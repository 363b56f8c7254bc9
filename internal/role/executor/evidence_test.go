package executor

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/worker"
	"github.com/remint/remint/internal/runtime/node"
)

func TestWorkerChecksSealEvidence(t *testing.T) {
	for _, test := range []struct {
		crashesWorker, forgesApproval bool
		expectedHeight                uint64
	}{{false, false, 1}, {false, true, 0}, {true, false, 1}, {true, true, 0}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			var e *Executor
			workerID := peer.ID{Role: peer.Worker}
			n := newNetwork(t, func(env node.Env, config Config) (err error) {
				config.Workers, config.WorkerKeys = []peer.ID{workerID}, []eddsa.PublicKey{{1}}
				e, err = Start(env, config)
				return err
			})
			workerNode := n.world.AddNode(workerID, func(env node.Env) error {
				_, err := worker.Start(env, worker.Config{Application: market.Application{}, Committee: n.committee, CoreCount: 1})
				return err
			})
			n.runFor(2 * time.Second)
			n.finalizeBatches(2)
			n.runFor(time.Second)
			if n.sent = nil; test.crashesWorker {
				workerNode.Crash()
			}
			n.chain.AlterRecord = func(_ peer.ID, record protocol.SealRecord) protocol.SealRecord {
				if test.forgesApproval {
					record.Approved.Approvals = slices.Repeat(record.Approved.Approvals[:1], 2)
				}
				return record
			}
			n.sealNext(nil)
			n.runFor(time.Second)
			if jobCount, height := len(listSent[*execution.Job](n, 0, workerID)), e.GetSeal().Header.Height; jobCount == 0 || height != test.expectedHeight {
				t.Fatalf("jobCount=%d and height=%d, expected at least 1 and %d", jobCount, height, test.expectedHeight)
			}
		})
	}
}
