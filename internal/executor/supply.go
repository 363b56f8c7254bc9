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

// maxSupplyLag is the lag above which an executor declines leases, because its pushes come too late.
const maxSupplyLag = 2

// supplier pushes first-stage chunks to the verifiers that lease this executor.
type supplier struct {
	env       node.Env
	committee *protocol.Committee
	primary   *replica.Primary
	// leaseEnds is indexed by verifier.
	leaseEnds []time.Time

	leaseGauge  prometheus.Gauge
	pushCounter prometheus.Counter
}

func newSupplier(env node.Env, committee *protocol.Committee, primary *replica.Primary) *supplier {
	s := &supplier{
		env: env, committee: committee, primary: primary, leaseEnds: make([]time.Time, len(committee.Verifiers)),
		leaseGauge:  node.NewGauge(env, "remint_executor_supplied_verifiers", "Verifiers that lease this executor."),
		pushCounter: node.NewCounter(env, "remint_executor_pushed_bytes_total", "Chunk data pushed to verifiers."),
	}
	node.Handle(env, s.handleRequest, peer.Verifier)
	return s
}

func (s *supplier) handleRequest(sender peer.ID, request *protocol.SupplyRequest) {
	now, leaseEnd := s.env.Now(), &s.leaseEnds[sender.Index]
	isAccepted := !request.Cancel && s.canSupply() && (now.Before(*leaseEnd) || s.getLessees().Count() < s.getCapacity())
	*leaseEnd = time.Time{}
	if isAccepted {
		*leaseEnd = now.Add(protocol.SupplyLease)
	}
	if !request.Cancel {
		s.env.Send(&protocol.SupplyReply{Accepted: isAccepted}, sender)
	}
}

func (s *supplier) getConvicted() bitmap.Bitmap {
	return s.primary.Follower().GetTip().Standing.ConvictedExecutors
}

func (s *supplier) canSupply() bool {
	return !s.primary.IsCatchingUp() && s.primary.GetLag() <= maxSupplyLag && !s.getConvicted().Has(s.env.Self().Index)
}

// getCapacity returns 1.5 times an even share of the verifiers among the usable executors, rounded
// up. That leaves room for every verifier when f executors are reachable but do not supply.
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
	lessees, draw, output, seal := s.getLessees(), *r.draw, r.output, s.primary.Follower().GetLatestSeal()
	if lessees.Count() == 0 {
		return
	}
	s.env.Go(func() {
		assignment := s.committee.AssignVerifiers(&output.Executed.Result.Header, draw)
		for chunkIndex, ticket := range output.Executed.Result.MakeTickets(draw) {
			var recipients []peer.ID
			for _, verifier := range assignment.GetSample(chunkIndex, 0) {
				if lessees.Has(verifier) {
					recipients = append(recipients, peer.ID{Role: peer.Verifier, Index: verifier})
				}
			}
			if len(recipients) > 0 {
				s.env.Send(&protocol.ChunkPush{Ticket: ticket, Data: output.ChunkData[chunkIndex], Seal: seal}, recipients...)
				s.pushCounter.Add(float64(len(recipients) * len(output.ChunkData[chunkIndex])))
			}
		}
	}, nil)
}
