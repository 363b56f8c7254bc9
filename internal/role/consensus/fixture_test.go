package consensus

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/remint/remint/internal/ledger/chaincopy"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/consensus/relay"
	"github.com/remint/remint/internal/role/consensus/simplex"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/simulation"
	"github.com/remint/remint/internal/wire"
)

// progressTimeout is the virtual time within which a connected quorum must make progress.
const progressTimeout = time.Minute

// networkOptions describes a simulated network. Only size is required.
type networkOptions struct {
	size       devkeys.Size
	simulation simulation.Options
	configure  func(parameters *protocol.Parameters)
	// hasLinkState lets honest nodes see failed links and round trips.
	hasLinkState bool
	// getSite, if not nil, returns the site of the consensus node with index.
	getSite func(index int) string
	// faultyCount nodes, those with the lowest indexes, run startFaulty and are not audited.
	faultyCount int
	startFaulty func(env node.Env, config Config) error
}

func makeSize(nodeCount int) devkeys.Size {
	return devkeys.Size{Clusters: 2, ClusterSize: 1, Consensus: nodeCount, Executors: 2, Verifiers: 4}
}

// voteKey identifies a vote of which an honest node signs at most one.
type voteKey struct {
	voter      int
	view       protocol.View
	isNotarize bool
}

// network runs consensus nodes with scripted collectors and one subscribed executor. It audits
// every vote and every pushed block of the honest nodes.
type network struct {
	*simulation.World
	t           testing.TB
	options     networkOptions
	committee   *protocol.Committee
	identities  map[peer.ID]protocol.Identity
	machines    []*simulation.Node
	nodes       []*Node
	collectors  []*simulation.Node
	executor    *simulation.Node
	votes       map[voteKey]simplex.Ballot
	blocks      map[uint64]protocol.Block
	orderedAt   map[protocol.BatchHeader]uint64
	tipHeight   uint64
	batchNumber uint64
}

// undetectedFailureEnv reports every link as up, so that no test depends on a failure detector.
type undetectedFailureEnv struct{ node.Env }

func (undetectedFailureEnv) GetLink(peer.ID) node.Link { return node.Link{Up: true} }

func newNetwork(t testing.TB, seed uint64, options networkOptions) *network {
	n := &network{
		World: simulation.NewWorld(seed, options.simulation), t: t, options: options, nodes: make([]*Node, options.size.Consensus),
		votes: map[voteKey]simplex.Ballot{}, blocks: map[uint64]protocol.Block{}, orderedAt: map[protocol.BatchHeader]uint64{},
	}
	genesis, identities := devkeys.Deal(protocol.Hash{byte(seed)}, options.size)
	// The leader schedule follows from the genesis hash, so a fixed rules version keeps the schedule of each seed.
	genesis.TimeMs, genesis.Parameters.RulesVersion = uint64(n.Now().UnixMilli()), protocol.Rules4
	if options.configure != nil {
		options.configure(&genesis.Parameters)
	}
	for index := 0; options.getSite != nil && index < len(genesis.Consensus); index++ {
		genesis.Consensus[index].Site = options.getSite(index)
	}
	committee, err := protocol.NewCommittee(genesis)
	if err != nil {
		t.Fatal(err)
	}
	n.committee, n.identities = committee, identities
	n.AddObserver(n.auditMessage)
	for _, id := range committee.ListIDs(peer.Consensus) {
		n.machines = append(n.machines, n.AddNode(id, n.startNode))
	}
	for _, id := range committee.ListIDs(peer.Collector) {
		n.collectors = append(n.collectors, n.AddNode(id, reportNoCopy))
	}
	n.executor = n.AddNode(peer.ID{Role: peer.Executor}, func(env node.Env) error {
		subscribe := func() { env.Send(&protocol.Subscribe{Blocks: true}, committee.ListIDs(peer.Consensus)...) }
		subscribe()
		node.Repeat(env, time.Second, subscribe)
		return reportNoCopy(env)
	})
	for _, id := range slices.Concat(committee.ListIDs(peer.Executor)[1:], committee.ListIDs(peer.Verifier)) {
		n.AddNode(id, reportNoCopy)
	}
	t.Cleanup(n.auditChains)
	return n
}

// reportNoCopy starts a node of another role that only lets the consensus nodes rejoin.
func reportNoCopy(env node.Env) error {
	node.Handle(env, func(sender peer.ID, request *chaincopy.TipRequest) {
		env.Send(&chaincopy.TipReply{Nonce: request.Nonce}, sender)
	}, peer.Consensus)
	return nil
}

func (n *network) startNode(env node.Env) (err error) {
	index, config := env.Self().Index, Config{Application: market.Application{}, Committee: n.committee, Identity: n.identities[env.Self()]}
	if index < n.options.faultyCount {
		return n.options.startFaulty(undetectedFailureEnv{env}, config)
	}
	if !n.options.hasLinkState {
		env = undetectedFailureEnv{env}
	}
	n.nodes[index], err = Start(env, config)
	return err
}

func (n *network) auditMessage(from, to peer.ID, message node.Message) {
	if from.Role != peer.Consensus || from.Index < n.options.faultyCount {
		return
	}
	if envelope, isRelayed := message.(*relay.Envelope); isRelayed {
		message = &simplex.Votes{}
		if err := wire.Decode(envelope.Payload, message); err != nil {
			n.t.Fatal(err)
		}
	}
	switch message := message.(type) {
	case *simplex.Votes:
		for _, vote := range message.Votes {
			key := voteKey{from.Index, vote.View, vote.Kind == simplex.Notarize}
			if earlier, found := n.votes[key]; found && earlier != vote.Ballot {
				n.t.Fatalf("%s signed both %+v and %+v", from, earlier, vote.Ballot)
			}
			n.votes[key] = vote.Ballot
		}
	case *protocol.FinalizedBlocks:
		for index := range message.Blocks {
			n.auditBlock(&message.Blocks[index])
		}
	}
}

func (n *network) auditBlock(block *protocol.Block) {
	height := block.Header.Height
	if known, found := n.blocks[height]; found {
		if known.Header.ComputeID() != block.Header.ComputeID() {
			n.t.Fatalf("height %d is final in views %d and %d", height, known.Header.View, block.Header.View)
		}
		return
	}
	n.blocks[height], n.tipHeight = *block, max(n.tipHeight, height)
	for _, header := range block.Payload.Batches {
		if earlier, found := n.orderedAt[header]; found {
			n.t.Fatalf("a batch is ordered at heights %d and %d", earlier, height)
		}
		n.orderedAt[header] = height
	}
}

func (n *network) auditChains() {
	if err := n.Err(); err != nil {
		n.t.Fatal(err)
	}
	for _, honest := range n.nodes[n.options.faultyCount:] {
		for height := range honest.chain.GetTip().Height {
			block, err := honest.chain.GetBlock(height + 1)
			if err != nil {
				n.t.Fatal(err)
			}
			n.auditBlock(block)
		}
	}
}

// makeCertificate returns a new batch of 64 transactions with the fewest signatures that certify it.
func (n *network) makeCertificate(expiryHeight uint64) protocol.Certificate {
	n.batchNumber++
	header := protocol.BatchHeader{Author: int(n.batchNumber) % len(n.collectors), TransactionCount: 64, ByteCount: 64 * 150, ExpiryHeight: expiryHeight}
	binary.BigEndian.PutUint64(header.ContentHash[:], n.batchNumber)
	statement := n.committee.Statements().EncodeAvailability(header.ComputeFingerprint())
	sign := func(role peer.Role, index int) protocol.NodeSignature {
		return protocol.NodeSignature{Index: index, Signature: n.identities[peer.ID{Role: role, Index: index}].NodeKey.Sign(statement)}
	}
	certificate, cluster := protocol.Certificate{Header: header}, n.committee.GetCluster(header.Author)
	for _, index := range cluster[:len(cluster)/2+1] {
		certificate.Collectors = append(certificate.Collectors, sign(peer.Collector, index))
	}
	for index := range n.committee.GetFaultBound(peer.Executor) + 2 {
		certificate.Executors = append(certificate.Executors, sign(peer.Executor, index))
	}
	return certificate
}

func (n *network) sendNotice(certificate protocol.Certificate) {
	n.collectors[certificate.Header.Author].Env().Send(&protocol.CertificateNotice{Certificate: certificate}, n.committee.ListIDs(peer.Consensus)...)
}

// submitBatch repeats the notice of a new batch until it is ordered, as a collector does.
func (n *network) submitBatch() protocol.BatchHeader {
	certificate := n.makeCertificate(n.tipHeight + protocol.MaxBatchLifetime/2)
	var repeat func()
	repeat = func() {
		if n.orderedAt[certificate.Header] == 0 {
			n.sendNotice(certificate)
			n.After(time.Second, repeat)
		}
	}
	repeat()
	return certificate.Header
}

// watchLeader returns a function that returns the index of the sender of the latest proposal.
func (n *network) watchLeader() (getLeader func() int) {
	leader := 0
	n.AddObserver(func(from, _ peer.ID, message node.Message) {
		if _, isProposal := message.(*simplex.Proposal); isProposal {
			leader = from.Index
		}
	})
	return func() int { return leader }
}

// runLoad submits a batch at each interval for duration.
func (n *network) runLoad(interval, duration time.Duration) {
	for range duration / interval {
		n.submitBatch()
		n.RunFor(interval)
	}
}

// requireProgress fails unless every running honest node finalizes all batches, including a new one.
func (n *network) requireProgress() {
	n.t.Helper()
	header := n.submitBatch()
	isComplete := func() bool {
		for index, honest := range n.nodes {
			if honest != nil && n.machines[index].IsRunning() && honest.chain.GetTip().OrderedTransactions < n.batchNumber*uint64(header.TransactionCount) {
				return false
			}
		}
		return true
	}
	if !n.RunUntil(isComplete, progressTimeout) {
		n.t.Fatalf("%d of %d batches are ordered at height %d, or a node is behind; error: %v", len(n.orderedAt), n.batchNumber, n.tipHeight, n.Err())
	}
}
