package executor

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/ledger/scheduling"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/trace"
	"github.com/remint/remint/internal/wire/bitmap"

	"github.com/prometheus/client_golang/prometheus"
)

// A promise is overdue at least 1/takeoverDivisor of a report interval after the own pushes.
const takeoverDivisor = 16

// maxTrailingHeights is the number of heights by which an executor may trail while others withhold pushes,
// and still supply its own verifiers.
const maxTrailingHeights = 4

// promiseRing holds the latest promises of one executor, by height modulo its length.
type promiseRing [maxShareDistance]protocol.SupplyPromise

// hasPromiseBefore reports whether the ring has one of the maxTrailingHeights heights below height.
func (p *promiseRing) hasPromiseBefore(height uint64) bool {
	for earlier := height - 1; earlier > 0 && earlier+maxTrailingHeights >= height; earlier-- {
		if p[earlier%maxShareDistance].Height == earlier {
			return true
		}
	}
	return false
}

// supplier pushes the chunks of drawn results to this executor's share of the verifiers.
type supplier struct {
	env       node.Env
	committee *protocol.Committee
	primary   *replica.Primary
	reports   *scheduling.ReportTable
	planner   *scheduling.Planner
	// demandMeter is read by the loadReporter.
	demandMeter demandMeter
	relay       *relay
	silence     *silenceNotifier
	// peers holds the other executors. promises is indexed by executor, and suppliers by verifier.
	peers     []peer.ID
	promises  []promiseRing
	suppliers []scheduling.Suppliers

	suppliedGauge, skippedGauge, spareGauge prometheus.Gauge
	takeovers                               prometheus.Counter
}

func newSupplier(env node.Env, config *Config, primary *replica.Primary) *supplier {
	committee := config.Committee
	s := &supplier{
		env: env, committee: committee, primary: primary, reports: scheduling.NewReportTable(env, committee), relay: startRelay(env, config),
		peers:    slices.DeleteFunc(committee.ListIDs(peer.Executor), func(id peer.ID) bool { return id == env.Self() }),
		promises: make([]promiseRing, len(committee.Executors)), suppliers: scheduling.AssignSuppliers(committee), planner: scheduling.NewPlanner(committee),
		suppliedGauge: node.NewGauge(env, "remint_executor_supplied_verifiers", "Verifiers that this executor supplied at its latest draw."),
		skippedGauge:  node.NewGauge(env, "remint_executor_skipped_verifiers", "Slow or silent verifiers that the latest draw passed over."),
		takeovers:     node.NewCounter(env, "remint_executor_supply_takeovers_total", "Pushes in place of an executor that did not fulfill its promise."),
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
	s.promises[sender.Index][promise.Height%maxShareDistance] = *promise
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
//
// With the signatures of rejected executors, the first honest result suffices for the draw. That executor cannot
// supply all verifiers, so this one and those that trail only a little then count as ready too.
func (s *supplier) listReady(r *result, view scheduling.View) bitmap.Bitmap {
	hasRejected := scheduling.ListRejected(s.suppliers, view, r.output.Executed.Result.Header.Demoted) != nil
	var ready, connected bitmap.Bitmap
	convicted := s.primary.Follower().GetTip().ChainState.ConvictedExecutors
	for _, id := range s.committee.ListIDs(peer.Executor) {
		switch {
		case convicted.Has(id.Index):
		case s.promises[id.Index][r.getHeight()%maxShareDistance].ResultID == r.id,
			hasRejected && (id == s.env.Self() || s.promises[id.Index].hasPromiseBefore(r.getHeight())):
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

// listSupplied returns the verifiers that get their chunks of r from this executor, if those in ready push.
// An executor that its own verifiers reject is the last choice as a backup.
func (s *supplier) listSupplied(r *result, ready bitmap.Bitmap, view scheduling.View) (supplied bitmap.Bitmap) {
	backups := ready.Without(scheduling.ListRejected(s.suppliers, view, r.output.Executed.Result.Header.Demoted))
	for verifier, suppliers := range s.suppliers {
		rank, candidates := 0, backups
		if view != nil && view[verifier] != nil {
			rank = int(view[verifier].SupplierRank) % len(suppliers.ListEligible())
		}
		if backups == nil || ready.Has(suppliers[rank]) {
			candidates = ready
		}
		if suppliers.ChooseSupplier(rank, candidates) == s.env.Self().Index {
			supplied.Set(verifier)
		}
	}
	return supplied
}

// pushChunks plans r, which is drawn, and sends each chunk to its planned verifiers that this executor supplies.
func (s *supplier) pushChunks(r *result) {
	header := &r.output.Executed.Result.Header
	view := s.reports.GetView(header.TimeMs)
	var demand scheduling.Demand
	for _, data := range r.output.ChunkData {
		sampleSize := r.draw.getAssignment().GetBaseStage().SampleSize
		demand.CheckCount += sampleSize
		demand.ByteCount += sampleSize * len(data)
	}
	r.draw.plan = s.planner.MakePlan(view, header, demand)
	r.draw.plan.Omitted = view.ChooseOmitted(r.draw.getAssignment(), header.Height, len(r.output.ChunkData), &r.draw.plan)
	s.silence.recordDraw()
	s.demandMeter.addSample(demandSample{s.env.Now(), r.output.Executed.Block.Payload.CountTransactions(), demand.ByteCount})
	s.skippedGauge.Set(float64(r.draw.plan.Silent.Count() + r.draw.plan.Slow.Count()))
	s.spareGauge.Set(float64(r.draw.plan.SpareCount))
	s.relay.dropSilentRoutes(view)
	ready, startedAt := s.listReady(r, view), s.env.Now()
	supplied := s.listSupplied(r, ready, view)
	if s.suppliedGauge.Set(float64(supplied.Count())); !ready.Has(s.env.Self().Index) {
		return
	}
	s.sendChunks(r, supplied, view, func() {
		s.env.Send(&protocol.SupplyPromise{Height: r.getHeight(), ResultID: r.id, IsFulfilled: true}, s.peers...)
		s.superviseOthers(r, ready, view, s.env.Now().Sub(startedAt))
	})
}

// superviseOthers takes over this executor's part of the verifiers of each other one in ready that does not
// fulfill its promise in time. pushTime is the time that the own pushes took.
func (s *supplier) superviseOthers(r *result, ready bitmap.Bitmap, view scheduling.View, pushTime time.Duration) {
	timeout := 2*pushTime + time.Duration(r.draw.plan.ToleranceMs)*time.Millisecond/4 + scheduling.GetReportInterval(s.committee)/takeoverDivisor
	for _, other := range s.peers {
		isOutstanding := func() bool {
			promise := &s.promises[other.Index][r.getHeight()%maxShareDistance]
			return ready.Has(other.Index) && promise.ResultID == r.id && !promise.IsFulfilled && r.getHeight() > s.primary.GetNetworkHeight()
		}
		if !isOutstanding() {
			continue
		}
		s.env.After(timeout+s.env.GetLink(other).RoundTrip, func() {
			if !isOutstanding() {
				return
			}
			supplied := s.listSupplied(r, ready, view)
			ready = ready.Without(bitmap.New(other.Index))
			if added := s.listSupplied(r, ready, view).Without(supplied); added != nil {
				s.takeovers.Inc()
				s.sendChunks(r, added, view, func() {})
			}
		})
	}
}

// sendChunks pushes each chunk of r to its planned verifiers in supplied, and then calls done.
func (s *supplier) sendChunks(r *result, supplied bitmap.Bitmap, view scheduling.View, done func()) {
	output, draw, seal := r.output, r.draw, s.primary.Follower().GetLatestSeal()
	s.relay.sendChunks(len(output.ChunkData), view.OrderPushes(supplied, draw.plan.Slow), func(chunkIndex int) delivery {
		d := delivery{push: &protocol.ChunkPush{
			Ticket: draw.getTickets()[chunkIndex], Data: output.ChunkData[chunkIndex], Seal: seal,
			Substitutes: draw.substitutes, Slow: draw.plan.Slow, TimeLimitMs: draw.plan.GetTimeLimitMs(),
		}}
		for _, verifier := range scheduling.ListPlanned(draw.getAssignment(), chunkIndex, &draw.plan) {
			if supplied.Has(verifier) {
				d.recipients = append(d.recipients, peer.ID{Role: peer.Verifier, Index: verifier})
			}
		}
		return d
	}, done)
}
