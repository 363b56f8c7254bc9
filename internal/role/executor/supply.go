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
	"github.com/remint/remint/internal/wire/bitmap"
)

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

	suppliedGauge prometheus.Gauge
}

func newSupplier(env node.Env, config *Config, primary *replica.Primary, aggregator *aggregation.Aggregator) *supplier {
	committee := config.Committee
	s := &supplier{
		env: env, committee: committee, primary: primary, aggregator: aggregator, relay: startRelay(env, config),
		peers:  slices.DeleteFunc(committee.ListIDs(peer.Executor), func(id peer.ID) bool { return id == env.Self() }),
		offers: make([]offerRing, len(committee.Executors)),
		suppliedGauge: node.NewGauge(env, "remint_executor_supplied_verifiers",
			"Verifiers that this executor supplied at its latest draw."),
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
		offer := &protocol.SupplyOffer{Height: r.getHeight(), ResultID: r.id}
		s.env.Send(offer, s.peers...)
		trace.Record(s.env, trace.SupplyOffered, offer.Height)
		s.handleOffer(s.env.Self(), offer)
	}
}

// listReady returns the executors that have offered r and are not convicted. An offer that is still in flight
// causes a second push, and never a missing one.
func (s *supplier) listReady(r *result) (ready bitmap.Bitmap) {
	for executor := range s.offers {
		if s.offers[executor][r.getHeight()%maxShareDistance].ResultID == r.id {
			ready.Set(executor)
		}
	}
	return ready.Without(s.primary.Follower().GetTip().ChainState.ConvictedExecutors)
}

// pushChunks sends each chunk of r, which is drawn, to those of its verifiers that this executor supplies. It
// returns the supplier of every verifier.
func (s *supplier) pushChunks(r *result) []protocol.ExecutorRoute {
	suppliers := s.aggregator.ChooseSuppliers(s.listReady(r))
	var supplied bitmap.Bitmap
	for verifier, route := range suppliers {
		if route.Executor == s.env.Self().Index {
			supplied.Set(verifier)
		}
	}
	s.suppliedGauge.Set(float64(supplied.Count()))
	s.relay.dropRoutes(s.aggregator.ListStopped())
	chunkData, draw, pushedCount := r.output.ChunkData, r.draw, s.aggregator.CountPushed(r.draw.assignment)
	s.relay.sendChunks(len(chunkData), supplied, func(chunkIndex int) delivery {
		d := delivery{push: &protocol.ChunkPush{Ticket: draw.tickets[chunkIndex], Data: chunkData[chunkIndex]}}
		for _, verifier := range scheduling.ListPushed(draw.assignment, chunkIndex, pushedCount) {
			if supplied.Has(verifier) {
				d.recipients = append(d.recipients, peer.ID{Role: peer.Verifier, Index: verifier})
			}
		}
		return d
	})
	return suppliers
}
