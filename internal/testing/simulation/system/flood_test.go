//go:build byzantine && fakecrypto

package system

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/credit"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/gateway"
	"github.com/remint/remint/internal/runtime/node"
)

func TestFloodingCollectorsDoNotDelayPayingTransactions(t *testing.T) {
	for _, size := range []devkeys.Size{{Clusters: 2, ClusterSize: 4}, {Clusters: 4, ClusterSize: 7}} {
		t.Run(fmt.Sprintf("collectors=%d", size.Clusters*size.ClusterSize), func(t *testing.T) {
			size.Consensus, size.Executors, size.Verifiers = 4, 4, 4
			_, err := runScenario(1, getLog(), func(r *run) error { return r.runFlood(t) }, func(r *run) {
				r.isFaultFree, r.size, r.chunkTransactions = true, size, protocol.MaxBatchTransactions
				// Each author has the same share as in the reference network.
				r.windowTransactions = uint64(size.Clusters*size.ClusterSize) * protocol.GetDefaultParameters().WindowTransactions / 280
			})
			require.NoError(t, err)
		})
	}
}

// runFlood makes f collectors flood, and requires each group of the client to be answered in the time
// of one failover, because a gateway may select one of them.
func (r *run) runFlood(t *testing.T) error {
	const failoverTimeout = 3 * time.Second
	faultBound, certified := r.committee.GetFaultBound(peer.Collector), map[protocol.BatchHeader]bool{}
	for index := range faultBound {
		r.members[3*index].behavior = "flood"
		r.members[3*index].Restart()
	}
	// A flooding collector also carries paying transactions, whose fees earn it credit.
	earnedCredit := 0
	r.world.AddObserver(func(from, to peer.ID, message node.Message) {
		outcomes, isOutcomes := message.(*protocol.BatchOutcomes)
		if isOutcomes && from == (peer.ID{Role: peer.Executor}) && r.members[to.Index].behavior == "flood" {
			earnedCredit += credit.ComputeRefund(credit.AuthorReward, outcomes.Codes...)
		}
		if notice, isNotice := message.(*protocol.CertificateNotice); isNotice && notice.Certificate.Header.TransactionCount == r.chunkTransactions {
			certified[notice.Certificate.Header] = true
		}
	})
	r.client = startClient(r, 0)
	// A gateway refuses until it has a seal, and the client's next attempt would take half of failoverTimeout. The wait
	// for the gateways counts towards the failoverTimeout of the first group.
	areGatewaysReady := func() bool {
		return !slices.ContainsFunc(r.client.gateways, func(m *member) bool { return !m.role.(*gateway.Gateway).IsReady() })
	}
	for round := range 12 {
		if _, err := r.runUntil(func() bool { return false }, warmUpDuration); err != nil {
			return err
		}
		deadline := r.world.Now().Add(failoverTimeout)
		if isReady, err := r.runUntil(func() bool { return round > 0 || areGatewaysReady() }, resubmitInterval); err != nil || !isReady {
			return cmp.Or(err, fmt.Errorf("a gateway is not ready after a further %s", resubmitInterval))
		}
		r.client.submitNew()
		isAnswered, err := r.runUntil(func() bool { return r.client.pendingCount == 0 }, deadline.Sub(r.world.Now()))
		if err != nil || !isAnswered {
			return cmp.Or(err, fmt.Errorf("pendingCount=%d after %s, expected 0", r.client.pendingCount, failoverTimeout))
		}
	}
	unpaidCount, height := len(certified)*r.chunkTransactions, len(r.checker.chain)
	t.Logf("unpaidCount=%d at height %d", unpaidCount, height)
	burst := faultBound * credit.GetAuthorDebtLimit(r.committee)
	limit := burst + burst*height/512 + earnedCredit
	if unpaidCount < burst/2 || unpaidCount > limit {
		return fmt.Errorf("unpaidCount=%d at height %d, expected %d to %d", unpaidCount, height, burst/2, limit)
	}
	return nil
}
