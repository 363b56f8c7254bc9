package executor

import (
	"slices"

	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/ledger/scheduling"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/bitmap"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/trace"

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
	silence   *silenceNotifier
	// peers holds the other executors. promises is indexed by executor, and suppliers by verifier.
	peers     []peer.ID
	promises  []promiseRing
	suppliers []scheduling.Suppliers

	suppliedGauge, skippedGauge, spareGauge prometheus.Gauge
}

func newSupplier(env node.Env, config *Config, primary *replica.Primary) *supplier {
	committee := config.Committee
	s := &supplier{
		env: env, committee: committee, primary: primary, reports: scheduling.NewReportTable(env, committee), relay: startRelay(env, config),
		peers:    slices.DeleteFunc(committee.ListIDs(peer.Executor), func(id peer.ID) bool { return id == env.Self() }),
		promises: make([]promiseRing, len(committee.Executors)), suppliers: scheduling.AssignSuppliers(committee),
		suppliedGauge: node.NewGauge(env, "remint_executor_supplied_verifiers", "Verifiers that this executor supplied at its latest draw."),
		skippedGauge:  node.NewGauge(env, "remint_executor_skipped_verifiers", "Slow or silent verifiers that the latest draw passed over."),
		spareGauge:    node.NewGauge(env, "remint_executor_spare_verifiers", "Spare verifiers per chunk at the latest draw. It is 0 near the verifiers' capacity."),
	}
	s.silence = startSilenceNotifier(env, committee, s.reports)
	node.Handle(env, s.handlePromise, peer.Executor)
	return s
}

// GetVerifierCapacity summarizes the latest reports of the verifiers.
func (e *Executor) GetVerifierCapacity() scheduling.Capacity {
	view := e.supplier.reports.GetView(uint64(e.env.Now().UnixMilli()))
	return view.ComputeCapacity(e.primary.Follower().GetTip().ChainState.Demoted)
}

func (s *supplier) handlePromise(sender peer.ID, promise *protocol.SupplyPromise) {
	s.promises[sender.Index][promise.Height%maxShareDistance] = promise.ResultID
}

// promiseChunks is called for a new result that cannot be drawn yet. An executor that finishes later
// makes no promise, because the others have already pushed in its place.
func (s *supplier) promiseChunks(r *result) {
	if len(r.output.ChunkData) > 0 && s.reports.IsUsable() {
		promise := &protocol.SupplyPromise{Height: r.getHeight(), ResultID: r.id}
		s.env.Send(promise, s.peers...)
		trace.Record(s.env, trace.Promised, promise.Height)
		s.handlePromise(s.env.Self(), promise)
	}
}

// listReady returns the executors that have promised r, or the connected ones if none has, but never a
// convicted one. A promise that is still in flight causes a second push, and never a missing one.
func (s *supplier) listReady(r *result) bitmap.Bitmap {
	var ready, connected bitmap.Bitmap
	convicted := s.primary.Follower().GetTip().ChainState.ConvictedExecutors
	for _, id := range s.committee.ListIDs(peer.Executor) {
		switch {
		case convicted.Has(id.Index):
		case s.promises[id.Index][r.getHeight()%maxShareDistance] == r.id:
			ready.Set(id.Index)
		case id == s.env.Self() || s.env.GetLink(id).Up:
			connected.Set(id.Index)
		}
	}
	if ready == nil {
		return connected
	}
	return ready
}

// listSupplied returns the verifiers that get their chunks of r from this executor.
func (s *supplier) listSupplied(r *result, view scheduling.View) (supplied bitmap.Bitmap) {
	ready := s.listReady(r)
	for verifier, suppliers := range s.suppliers {
		rank := 0
		if view != nil && view[verifier] != nil {
			rank = int(view[verifier].SupplierRank)
		}
		if suppliers.ChooseSupplier(rank, ready) == s.env.Self().Index {
			supplied.Set(verifier)
		}
	}
	return supplied
}

// pushChunks plans r, which is drawn, and sends each chunk to its planned verifiers that this executor supplies.
func (s *supplier) pushChunks(r *result) {
	header := &r.output.Executed.Result.Header
	view := s.reports.GetView(header.TimeMs)
	checkCount := len(r.output.ChunkData) * r.draw.getAssignment().GetBaseStage().SampleSize
	r.draw.plan = view.MakePlan(header, checkCount)
	s.silence.recordDraw()
	s.skippedGauge.Set(float64(r.draw.plan.Skipped.Count()))
	s.spareGauge.Set(float64(r.draw.plan.SpareCount))
	s.relay.dropSilentRoutes(view)
	supplied := s.listSupplied(r, view)
	if s.suppliedGauge.Set(float64(supplied.Count())); supplied == nil {
		return
	}
	output, draw, seal := r.output, r.draw, s.primary.Follower().GetLatestSeal()
	s.relay.sendChunks(len(output.ChunkData), supplied, func(chunkIndex int) delivery {
		d := delivery{push: &protocol.ChunkPush{
			Ticket: draw.getTickets()[chunkIndex], Data: output.ChunkData[chunkIndex], Seal: seal, Substitutes: draw.substitutes,
		}}
		for _, verifier := range scheduling.ListPlanned(draw.getAssignment(), chunkIndex, &draw.plan) {
			if supplied.Has(verifier) {
				d.recipients = append(d.recipients, peer.ID{Role: peer.Verifier, Index: verifier})
			}
		}
		return d
	})
}
