package executor

import (
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/ledger/scheduling"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/executor/aggregation"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/trace"
)

// A result is large if an even share of its pushes has minRelayedBytes. A smaller share leaves the executor within
// about 10 ms, so a worker would only add its own delays. Only ConfigureModel changes it.
var minRelayedBytes = 3_500_000

// offerRing holds the latest offers of one executor, by height modulo its length.
type offerRing [maxShareDistance]protocol.SupplyOffer

// supplier pushes the chunks of drawn results to this executor's share of the verifiers.
type supplier struct {
	env        node.Env
	committee  *protocol.Committee
	primary    *replica.Primary
	aggregator *aggregation.Aggregator
	relay      *relay
	// peers holds the other executors. offers is indexed by executor.
	peers  []peer.ID
	offers []offerRing
	// minRelayedBytes is the global one, except in tests.
	minRelayedBytes int

	suppliedGauge prometheus.Gauge
	pushedBytes   prometheus.Counter
}

func newSupplier(env node.Env, config *Config, primary *replica.Primary, aggregator *aggregation.Aggregator) *supplier {
	committee := config.Committee
	s := &supplier{
		env: env, committee: committee, primary: primary, aggregator: aggregator, relay: startRelay(env, config),
		peers:  slices.DeleteFunc(committee.ListIDs(peer.Executor), func(id peer.ID) bool { return id == env.Self() }),
		offers: make([]offerRing, len(committee.Executors)), minRelayedBytes: minRelayedBytes,
		suppliedGauge: node.NewGauge(env, "remint_executor_supplied_verifiers",
			"Verifiers that this executor supplied at its latest draw."),
		pushedBytes: node.NewCounter(env, "remint_executor_pushed_bytes_total", "Chunk data pushed to verifiers, directly or through workers."),
	}
	env.Connect(s.peers...)
	node.Handle(env, s.handleOffer, peer.Executor)
	return s
}

func (s *supplier) handleOffer(sender peer.ID, offer *protocol.SupplyOffer) {
	s.offers[sender.Index][offer.Height%maxShareDistance] = *offer
}

// offerChunks is called for a new result that cannot be drawn yet. An executor that finishes later
// makes no offer, because the others have already pushed in its place.
func (s *supplier) offerChunks(r *result) {
	if len(r.output.ChunkData) > 0 {
		offer := &protocol.SupplyOffer{Height: r.getHeight(), ResultID: r.id, IsSlow: s.aggregator.IsSlowSupplier()}
		s.env.Send(offer, s.peers...)
		trace.Record(s.env, trace.SupplyOffered, offer.Height)
		s.handleOffer(s.env.Self(), offer)
	}
}

// listOffers returns the executors that have offered r and are not convicted. An offer that is still in flight
// causes a second push rather than a missing one.
func (s *supplier) listOffers(r *result) (offers scheduling.Offers) {
	convicted := s.primary.Follower().GetTip().ChainState.ConvictedExecutors
	for executor := range s.offers {
		if offer := &s.offers[executor][r.getHeight()%maxShareDistance]; offer.ResultID == r.id && !convicted.Has(executor) {
			if offers.Ready.Set(executor); offer.IsSlow {
				offers.Slow.Set(executor)
			}
		}
	}
	return offers
}

// isLarge reports whether the chunks of r go through workers. All executors agree on it.
func (s *supplier) isLarge(r *result) bool {
	byteCount := 0
	for _, data := range r.output.ChunkData {
		byteCount += len(data)
	}
	return byteCount*scheduling.CountPlanned(r.draw.assignment) >= s.minRelayedBytes*len(s.committee.Executors)
}

// pushChunks sends each chunk of r, which is drawn, to those of its verifiers that this executor supplies. It
// returns the supplier of every verifier.
func (s *supplier) pushChunks(r *result) []protocol.ExecutorRoute {
	chunkData, assignment, isLarge := r.output.ChunkData, r.draw.assignment, s.isLarge(r)
	var turns []int
	if isLarge {
		turns = scheduling.ListTurns(assignment, len(s.committee.Verifiers), r.getHeight())
	}
	suppliers, suppliedCount := s.aggregator.ChooseSuppliers(s.listOffers(r), turns), 0
	for _, route := range suppliers {
		if route.Executor == s.env.Self().Index {
			suppliedCount++
		}
	}
	s.suppliedGauge.Set(float64(suppliedCount))
	deliveries, pushedCount := make([]delivery, len(chunkData)), s.aggregator.CountPushed(assignment)
	for chunkIndex, data := range chunkData {
		d := &deliveries[chunkIndex]
		d.push = &protocol.ChunkPush{Ticket: r.draw.tickets[chunkIndex], Data: data}
		for _, verifier := range scheduling.ListPushed(assignment, chunkIndex, pushedCount) {
			if suppliers[verifier].Executor == s.env.Self().Index {
				d.recipients = append(d.recipients, peer.ID{Role: peer.Verifier, Index: verifier})
			}
		}
		s.pushedBytes.Add(float64(len(d.recipients) * len(data)))
	}
	if isLarge {
		s.relay.relayChunks(deliveries)
	}
	pushDirectly(s.env, deliveries)
	return suppliers
}

// delivery is a chunk with its recipients, or a probe if push is nil.
type delivery struct {
	push       *protocol.ChunkPush
	recipients []peer.ID
}

func pushDirectly(env node.Env, deliveries []delivery) {
	env.Go(func() {
		for _, d := range deliveries {
			if len(d.recipients) > 0 {
				env.Send(d.push, d.recipients...)
			}
		}
	}, nil)
}
