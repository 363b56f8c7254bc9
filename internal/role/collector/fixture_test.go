package collector

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/simulation"
)

// siteCount is the number of sites. A node is in the site of its index modulo siteCount.
const siteCount = 3

const siteDelay = 20 * time.Millisecond

var authorID = peer.ID{Role: peer.Collector}

// holderFault is the behavior of a scripted holder. The zero value is honest.
type holderFault int

const (
	silent holderFault = iota + 1
	forging
)

// fixture has one real collector in a cluster of 7, with 10 executors. All other nodes are scripted.
type fixture struct {
	*testing.T
	world      *simulation.World
	committee  *protocol.Committee
	identities map[peer.ID]protocol.Identity
	nodes      map[peer.ID]*simulation.Node
	faults     map[peer.ID]holderFault
	status     protocol.ChainStatus
	collector  *Collector

	nonce, requestID uint64
	replies          map[uint64][]protocol.SubmitReply
	refusals         map[uint64]protocol.SubmitRefusal
	batches          map[protocol.Hash]protocol.Batch
	// certificates holds the distinct certificates that reached consensus node 0.
	certificates []protocol.Certificate
}

func newFixture(t *testing.T) *fixture {
	world := simulation.NewWorld(1, simulation.Options{})
	genesis, identities := devkeys.Deal(protocol.Hash{1}, devkeys.Size{Clusters: 2, ClusterSize: 7, Consensus: 4, Executors: 10, Verifiers: 1})
	genesis.TimeMs = uint64(world.Now().UnixMilli())
	committee, err := protocol.NewCommittee(genesis)
	if err != nil {
		t.Fatal(err)
	}
	f := &fixture{
		T: t, world: world, committee: committee, identities: identities, nodes: map[peer.ID]*simulation.Node{},
		refusals: map[uint64]protocol.SubmitRefusal{},
		faults:   map[peer.ID]holderFault{}, replies: map[uint64][]protocol.SubmitReply{},
		batches: map[protocol.Hash]protocol.Batch{},
	}
	for _, id := range slices.Concat(committee.ListIDs(peer.Collector)[1:], committee.ListIDs(peer.Executor)) {
		f.nodes[id] = world.AddNode(id, f.startHolder)
	}
	for _, id := range committee.ListIDs(peer.Consensus) {
		f.nodes[id] = world.AddNode(id, f.startConsensus)
	}
	for _, id := range peer.ListIDs(peer.Gateway, 2) {
		f.nodes[id] = world.AddNode(id, nil)
		node.Handle(f.nodes[id].Env(), func(_ peer.ID, reply *protocol.SubmitReply) {
			f.replies[reply.RequestID] = append(f.replies[reply.RequestID], *reply)
		}, peer.Collector)
		node.Handle(f.nodes[id].Env(), func(_ peer.ID, refusal *protocol.SubmitRefusal) {
			f.refusals[refusal.RequestID] = *refusal
		}, peer.Collector)
	}
	f.nodes[authorID] = world.AddNode(authorID, func(env node.Env) (err error) {
		f.collector, err = Start(env, Config{Application: market.Application{}, Committee: committee, Identity: identities[authorID]})
		return err
	})
	f.finalizeBlock(protocol.ChainState{})
	f.runFor(100 * time.Millisecond)
	return f
}

// separateSites adds siteDelay between the sites, and lets the collector learn the round trips.
func (f *fixture) separateSites() {
	f.world.SetLinkDelay(func(from, to peer.ID) time.Duration {
		if from.Index%siteCount == to.Index%siteCount {
			return 0
		}
		return siteDelay
	})
	for range 3 {
		f.sendRequest(0, nil)
		f.runFor(reportInterval + siteDelay)
	}
}

func (f *fixture) startHolder(env node.Env) error {
	env.Connect(f.committee.ListIDs(peer.Consensus)...)
	choice := &assemblerChoice{
		env: env, roundTripsMs: slices.Repeat([]uint16{protocol.UnknownRoundTripMs}, len(f.committee.Consensus)),
	}
	node.Handle(env, func(author peer.ID, _ *protocol.RoundTripRequest) {
		env.Send(&protocol.RoundTripReport{RoundTripsMs: choice.measureRoundTrips()}, author)
	}, peer.Collector)
	node.Handle(env, func(_ peer.ID, offer *protocol.BatchOffer) {
		vote, fingerprint := &protocol.AvailabilityVote{Header: offer.Batch.Header}, offer.Batch.Header.ComputeFingerprint()
		f.batches[fingerprint] = offer.Batch
		statement := f.committee.Statements().EncodeAvailability(fingerprint)
		switch f.faults[env.Self()] {
		case silent:
			return
		case forging:
			statement = nil
		}
		vote.Signature = f.identities[env.Self()].NodeKey.Sign(statement)
		env.Send(vote, offer.ListVoteRecipients(f.committee)...)
	}, peer.Collector)
	return nil
}

func (f *fixture) startConsensus(env node.Env) error {
	node.Handle(env, func(sender peer.ID, _ *protocol.Subscribe) { env.Send(&f.status, sender) }, peer.Collector)
	node.Handle(env, func(sender peer.ID, request *protocol.IDRequest) {
		if request.Height == f.status.Tip.Height {
			env.Send(&protocol.IDReply{Request: *request, ID: f.status.Tip.ComputeID()}, sender)
		}
	}, peer.Collector)
	node.Handle(env, func(_ peer.ID, notice *protocol.CertificateNotice) {
		if err := f.committee.Signatures().VerifyCertificates(&notice.Certificate); err != nil {
			f.Errorf("the collector sent an invalid certificate: %v", err)
		}
		isKnown := slices.ContainsFunc(f.certificates, func(known protocol.Certificate) bool {
			return known.Header == notice.Certificate.Header && slices.Equal(known.Executors, notice.Certificate.Executors)
		})
		if env.Self().Index == 0 && !isKnown {
			f.certificates = append(f.certificates, notice.Certificate)
		}
	}, peer.Collector)
	return nil
}

// finalizeBlock makes every consensus node announce a new tip with chainState.
func (f *fixture) finalizeBlock(chainState protocol.ChainState) {
	f.announceTip(protocol.BlockHeader{Height: f.status.Tip.Height + 1, TimeMs: uint64(f.world.Now().UnixMilli()), ChainState: chainState})
}

func (f *fixture) announceTip(tip protocol.BlockHeader) {
	f.status.Tip, f.status.Finalization = tip, f.signFinalization(&tip)
	for _, id := range f.committee.ListIDs(peer.Consensus) {
		f.nodes[id].Env().Send(&f.status, authorID)
	}
}

func (f *fixture) signFinalization(tip *protocol.BlockHeader) (finalization protocol.QuorumSignature) {
	var shares []bls.Share
	for _, id := range f.committee.ListIDs(peer.Consensus) {
		shares = append(shares, bls.Share{Index: id.Index, Signature: f.identities[id].VoteKey.Sign(f.committee.Statements().EncodeFinalize(tip.View, tip.ComputeID()))})
	}
	finalization.Signature, finalization.Signers = bls.Aggregate(shares)
	return finalization
}

func (f *fixture) runFor(duration time.Duration) {
	f.Helper()
	f.world.RunFor(duration)
	require.NoError(f, f.world.Err())
}

func (f *fixture) setFault(fault holderFault, role peer.Role, indexes ...int) {
	for _, index := range indexes {
		f.faults[peer.ID{Role: role, Index: index}] = fault
	}
}

func (f *fixture) makeTransactions(count int) (transactions []protocol.RawTransaction) {
	key := devkeys.DeriveAccountKey(protocol.Hash{}, 0)
	for range count {
		f.nonce++
		transaction := protocol.Transaction{ChainID: f.committee.ChainID, Nonce: f.nonce, Payload: market.Operation{Kind: market.Transfer}.Encode()}
		transactions = append(transactions, transaction.Sign(key))
	}
	return transactions
}

func (f *fixture) sendRequest(gatewayIndex int, transactions []protocol.RawTransaction) (requestID uint64) {
	f.requestID++
	request := &protocol.SubmitRequest{RequestID: f.requestID, Transactions: transactions}
	f.nodes[peer.ID{Role: peer.Gateway, Index: gatewayIndex}].Env().Send(request, authorID)
	return f.requestID
}

func (f *fixture) isRefused(requestID uint64) bool {
	return f.refusals[requestID].RetryDelayMs > 0 && f.refusals[requestID].AcceptedCount == 0
}

// getCertifiedBatch returns the batch that answered requestID, whose last certificate must be valid.
func (f *fixture) getCertifiedBatch(requestID uint64) protocol.Batch {
	f.Helper()
	if len(f.replies[requestID]) != 1 || f.isRefused(requestID) {
		f.Fatalf("request %d has the replies %+v, expected one acceptance", requestID, f.replies[requestID])
	}
	batch := f.batches[f.replies[requestID][0].Fingerprint]
	for _, certificate := range slices.Backward(f.certificates) {
		if certificate.Header == batch.Header {
			if err := f.committee.Batches().CheckHolders(&certificate, &f.status.Tip.ChainState); err != nil {
				f.Fatal(err)
			}
			return batch
		}
	}
	f.Fatalf("request %d has no certificate", requestID)
	return batch
}

func (f *fixture) requireIdle() {
	f.Helper()
	f.runFor(15 * time.Second)
	if c := f.collector; c.pendingBytes.total != 0 || len(c.pendingBytes.byGateway)+len(c.certifications)+len(c.assemblies)+len(c.queue) > 0 {
		f.Fatalf("an idle collector holds %d bytes and %d certifications and assemblies", c.pendingBytes.total, len(c.certifications)+len(c.assemblies))
	}
}
