package executor

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/bitmap"
	"github.com/remint/remint/internal/node"
	"github.com/remint/remint/internal/peer"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/replica"
)

const (
	// maxSupplyLag is the lag above which an executor ends leases, because its pushes come too late.
	// It grants a new one only without any lag.
	maxSupplyLag = 2
	// maxBacklogBytes bounds the results from which a new lessee gets its chunks: about a second at
	// 25,000 tx/s, of which one verifier receives a twentieth. It gets them once per minBacklogInterval.
	maxBacklogBytes    = 32 << 20
	minBacklogInterval = 2 * time.Second
)

// supplier pushes first-stage chunks to the verifiers that lease this executor.
type supplier struct {
	env       node.Env
	committee *protocol.Committee
	primary   *replica.Primary
	results   *resultList
	relay     *relay
	// leaseEnds and backlogTimes are indexed by verifier.
	leaseEnds, backlogTimes []time.Time

	leaseGauge prometheus.Gauge
}

func newSupplier(env node.Env, committee *protocol.Committee, primary *replica.Primary, results *resultList) *supplier {
	s := &supplier{
		env: env, committee: committee, primary: primary, results: results,
		leaseEnds: make([]time.Time, len(committee.Verifiers)), backlogTimes: make([]time.Time, len(committee.Verifiers)),
		leaseGauge: node.NewGauge(env, "remint_executor_supplied_verifiers", "Verifiers that lease this executor."),
	}
	node.Handle(env, s.handleRequest, peer.Verifier)
	return s
}

func (s *supplier) handleRequest(sender peer.ID, request *protocol.SupplyRequest) {
	now, leaseEnd := s.env.Now(), &s.leaseEnds[sender.Index]
	isRenewal := now.Before(*leaseEnd)
	isAccepted := !request.Cancel && s.canSupply() && (isRenewal || s.primary.GetLag() == 0 && s.getLessees().Count() < s.getCapacity())
	*leaseEnd = time.Time{}
	if isAccepted {
		*leaseEnd = now.Add(protocol.SupplyLease)
	}
	if !request.Cancel {
		s.env.Send(&protocol.SupplyReply{Accepted: isAccepted}, sender)
	}
	if isAccepted && !isRenewal {
		s.pushBacklog(sender)
	}
}

func (s *supplier) getConvicted() bitmap.Bitmap {
	return s.primary.Follower().GetTip().Standing.ConvictedExecutors
}

// canSupply is false after a restart until the chain is known, because the lag is unknown too.
func (s *supplier) canSupply() bool {
	isChainKnown := s.primary.Follower().GetTip().Height > 0 || s.primary.GetSealedHeight() == 0
	return isChainKnown && !s.primary.IsCatchingUp() && s.primary.GetLag() <= maxSupplyLag && !s.getConvicted().Has(s.env.Self().Index)
}

// getCapacity returns 1.5 times an even share of the verifiers among the usable executors, rounded
// up. That leaves capacity for every verifier when f executors are reachable but do not supply.
func (s *supplier) getCapacity() int {
	usableCount, convicted := 1, s.getConvicted()
	for _, id := range s.committee.ListIDs(peer.Executor) {
		if id != s.env.Self() && !convicted.Has(id.Index) && s.env.GetLink(id).Up {
			usableCount++
		}
	}
	return (3*len(s.committee.Verifiers) + 2*usableCount - 1) / (2 * usableCount)
}

// getLessees returns the indexes of the verifiers that hold a lease.
func (s *supplier) getLessees() bitmap.Bitmap {
	var lessees bitmap.Bitmap
	now := s.env.Now()
	for index, leaseEnd := range s.leaseEnds {
		if now.Before(leaseEnd) {
			lessees.Set(index)
		}
	}
	s.leaseGauge.Set(float64(lessees.Count()))
	return lessees
}

// pushChunks sends each chunk of r, which is drawn, to the lessees in its first sample.
func (s *supplier) pushChunks(r *result) {
	if lessees := s.getLessees(); lessees.Count() > 0 {
		s.sendChunks(r, lessees)
	}
}

// pushBacklog sends a new lessee its chunks of the lowest drawn, unsealed results. Its previous
// supplier may have failed before pushing them, and they would otherwise wait for an aggregator's
// timeout and a pull.
func (s *supplier) pushBacklog(verifier peer.ID) {
	now, backlogAt := s.env.Now(), &s.backlogTimes[verifier.Index]
	if now.Sub(*backlogAt) < minBacklogInterval {
		return
	}
	*backlogAt = now
	var lessees bitmap.Bitmap
	lessees.Set(verifier.Index)
	remainingBytes := maxBacklogBytes
	for _, r := range s.results.results {
		if r.draw != nil && r.getHeight() > s.primary.GetNetworkHeight() && remainingBytes > 0 {
			remainingBytes -= r.byteCount
			s.sendChunks(r, lessees)
		}
	}
}

func (s *supplier) sendChunks(r *result, lessees bitmap.Bitmap) {
	output, draw, seal := r.output, r.draw, s.primary.Follower().GetLatestSeal()
	s.relay.sendChunks(len(output.ChunkData), func(chunkIndex int) delivery {
		d := delivery{push: &protocol.ChunkPush{Ticket: draw.getTickets()[chunkIndex], Data: output.ChunkData[chunkIndex], Seal: seal}}
		for _, verifier := range draw.getAssignment().GetSample(chunkIndex, 0) {
			if lessees.Has(verifier) {
				d.recipients = append(d.recipients, peer.ID{Role: peer.Verifier, Index: verifier})
			}
		}
		return d
	})
}
