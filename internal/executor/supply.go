package executor

import (
	"slices"

	"github.com/remint/remint/internal/bitmap"
	"github.com/remint/remint/internal/node"
	"github.com/remint/remint/internal/peer"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/replica"
	"github.com/remint/remint/internal/scheduling"

	"github.com/prometheus/client_golang/prometheus"
)

// promiseRing holds the IDs of the results that one executor has promised, by height modulo its length.
type promiseRing [maxShareDistance]protocol.Hash

// supplier pushes the chunks of drawn results to this executor's share of the verifiers.
type supplier struct {
	env       node.Env
	committee *protocol.Committee
	primary   *replica.Primary
	reports   *scheduling.ReportTable
	relay     *relay
	// peers holds the other executors. promises is indexed by executor, and suppliers by verifier.
	peers     []peer.ID
	promises  []promiseRing
	suppliers []scheduling.Suppliers

	suppliedGauge prometheus.Gauge
}

func newSupplier(env node.Env, config *Config, primary *replica.Primary) *supplier {
	committee := config.Committee
	s := &supplier{
		env: env, committee: committee, primary: primary, reports: scheduling.NewReportTable(env, committee), relay: startRelay(env, config),
		peers:    slices.DeleteFunc(committee.ListIDs(peer.Executor), func(id peer.ID) bool { return id == env.Self() }),
		promises: make([]promiseRing, len(committee.Executors)), suppliers: scheduling.AssignSuppliers(committee),
		suppliedGauge: node.NewGauge(env, "remint_executor_supplied_verifiers", "Verifiers that this executor supplied at its latest draw."),
	}
	node.Handle(env, s.handlePromise, peer.Executor)
	return s
}

// GetVerifierCapacity summarizes the latest reports of the verifiers.
func (e *Executor) GetVerifierCapacity() scheduling.Capacity {
	view := e.supplier.reports.GetView(uint64(e.env.Now().UnixMilli()))
	return view.ComputeCapacity(e.primary.Follower().GetTip().Standing.Demoted)
}

func (s *supplier) handlePromise(sender peer.ID, promise *protocol.SupplyPromise) {
	s.promises[sender.Index][promise.Height%maxShareDistance] = promise.ResultID
}

// promiseChunks is called for a new result that cannot be drawn yet. An executor that finishes later
// makes no promise, because the others have already pushed in its place.
func (s *supplier) promiseChunks(r *result) {
	if len(r.output.ChunkData) > 0 {
		promise := &protocol.SupplyPromise{Height: r.getHeight(), ResultID: r.id}
		s.env.Send(promise, s.peers...)
		s.handlePromise(s.env.Self(), promise)
	}
}

// listReady returns the executors that have promised r, or all if none has, but never a convicted one.
// A promise that is still in flight causes a second push, and never a missing one.
func (s *supplier) listReady(r *result) bitmap.Bitmap {
	var ready, usable bitmap.Bitmap
	convicted := s.primary.Follower().GetTip().Standing.ConvictedExecutors
	for executor := range s.promises {
		if convicted.Has(executor) {
			continue
		}
		if usable.Set(executor); s.promises[executor][r.getHeight()%maxShareDistance] == r.id {
			ready.Set(executor)
		}
	}
	if ready == nil {
		return usable
	}
	return ready
}

// listSupplied returns the verifiers that get their chunks of r from this executor.
func (s *supplier) listSupplied(r *result, view scheduling.View) (supplied bitmap.Bitmap) {
	ready := s.listReady(r)
	for verifier, report := range view {
		rank := 0
		if report != nil {
			rank = int(report.SupplierRank)
		}
		if s.suppliers[verifier].ChooseSupplier(rank, ready) == s.env.Self().Index {
			supplied.Set(verifier)
		}
	}
	return supplied
}

// pushChunks sends each chunk of r, which is drawn, to the supplied verifiers in its first sample.
func (s *supplier) pushChunks(r *result) {
	supplied := s.listSupplied(r, s.reports.GetView(r.output.Executed.Result.Header.TimeMs))
	if s.suppliedGauge.Set(float64(supplied.Count())); supplied == nil {
		return
	}
	output, draw, seal := r.output, r.draw, s.primary.Follower().GetLatestSeal()
	s.relay.sendChunks(len(output.ChunkData), supplied, func(chunkIndex int) delivery {
		d := delivery{push: &protocol.ChunkPush{Ticket: draw.getTickets()[chunkIndex], Data: output.ChunkData[chunkIndex], Seal: seal}}
		for _, verifier := range draw.getAssignment().GetSample(chunkIndex, 0) {
			if supplied.Has(verifier) {
				d.recipients = append(d.recipients, peer.ID{Role: peer.Verifier, Index: verifier})
			}
		}
		return d
	})
}
