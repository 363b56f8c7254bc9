package sealing

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/protocol/sampling"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/simulation"
	"github.com/remint/remint/internal/wire/bitmap"
)

const (
	blockInterval = 100 * time.Millisecond
	oneWayDelay   = 40 * time.Millisecond
	// testTimeout is in virtual time.
	testTimeout = 60 * time.Second
)

// networkOptions configures a testNetwork. The default has 4 consensus nodes, 4 executors and 13
// verifiers, whose first stage is 5 of 7.
type networkOptions struct {
	seed, blockIntervalMs                                      uint64
	consensusCount, executorCount, verifierCount, securityBits int
	intactNodeCount                                            int
	// wrapEnv, if not nil, replaces the environment of each Sealer.
	wrapEnv func(node.Env) node.Env
}

// testNetwork runs real Sealers against a scripted chain, executors and verifiers.
type testNetwork struct {
	t          testing.TB
	options    networkOptions
	world      *simulation.World
	committee  *protocol.Committee
	identities map[peer.ID]protocol.Identity

	nodes   []*simulation.Node
	sealers []*Sealer
	chains  []*chainPrefix
	// abstentions holds the argument of each node's next Start.
	abstentions []uint64
	// isCatchingUp leaves the call of Start to the test.
	isCatchingUp bool
	// drawnTimeMs is what the verifiers report, unless areVerifiersSilent.
	drawnTimeMs        uint64
	areVerifiersSilent bool
	executors          *scriptedExecutors
	verifiers          *scriptedVerifiers

	// blocks and records are indexed by height, and sealTimes holds the time of each first seal.
	blocks    []*protocol.Block
	records   []*protocol.SealRecord
	sealTimes []time.Time
}

func dealCommittee(t testing.TB, options networkOptions) (*protocol.Committee, map[peer.ID]protocol.Identity) {
	genesis, identities := devkeys.Deal(protocol.Hash{1}, devkeys.Size{
		Clusters: 1, ClusterSize: 4, Consensus: cmp.Or(options.consensusCount, 4),
		Executors: cmp.Or(options.executorCount, 4), Verifiers: cmp.Or(options.verifierCount, 13),
	})
	genesis.Parameters.ChunkTransactions = 1 // Each batch is one chunk.
	genesis.Parameters.SecurityBits = cmp.Or(options.securityBits, genesis.Parameters.SecurityBits)
	genesis.Parameters.BlockIntervalMs = cmp.Or(options.blockIntervalMs, genesis.Parameters.BlockIntervalMs)
	committee, err := protocol.NewCommittee(genesis)
	if err != nil {
		t.Fatal(err)
	}
	return committee, identities
}

func newTestNetwork(t testing.TB, options networkOptions) *testNetwork {
	n := &testNetwork{t: t, options: options}
	n.world = simulation.NewWorld(options.seed, simulation.Options{Network: simulation.Network{Delay: oneWayDelay, Jitter: 5 * time.Millisecond}})
	n.committee, n.identities = dealCommittee(t, options)
	n.blocks = []*protocol.Block{n.committee.MakeGenesisBlock()}
	n.records = []*protocol.SealRecord{{Approved: protocol.ApprovedResult{Result: protocol.Result{Header: n.committee.MakeGenesisResult()}}}}
	n.sealTimes = []time.Time{n.world.Now()}
	n.sealers, n.abstentions = make([]*Sealer, len(n.committee.Consensus)), make([]uint64, len(n.committee.Consensus))
	for _, id := range n.committee.ListIDs(peer.Consensus) {
		n.chains = append(n.chains, &chainPrefix{network: n})
		n.nodes = append(n.nodes, n.world.AddNode(id, n.startSealer))
	}
	n.executors, n.verifiers = newScriptedExecutors(n), newScriptedVerifiers(n)
	return n
}

func (n *testNetwork) startSealer(env node.Env) error {
	if n.options.wrapEnv != nil {
		env = n.options.wrapEnv(env)
	}
	sealer, err := New(env, Config{
		Committee: n.committee, Identity: n.identities[env.Self()], Chain: n.chains[env.Self().Index], OnSeal: n.checkSeal, IntactNodeCount: n.options.intactNodeCount,
		GetDrawnTime: func() (uint64, bool) { return n.drawnTimeMs, !n.areVerifiersSilent },
	})
	if err != nil {
		return err
	}
	sealer.challenges.verifyChunk = verifyScriptedChunk
	n.sealers[env.Self().Index] = sealer
	if n.isCatchingUp {
		return nil
	}
	abstainThroughHeight := n.abstentions[env.Self().Index]
	sealer.Start(abstainThroughHeight, protocol.View(abstainThroughHeight))
	return nil
}

// chainPrefix is the part of the finalized chain that one node has.
type chainPrefix struct {
	network *testNetwork
	height  uint64
	// isFrozen withholds new blocks from the node.
	isFrozen bool
}

// GetTip implements Chain.
func (c *chainPrefix) GetTip() *protocol.BlockHeader { return &c.network.blocks[c.height].Header }

// GetBlock implements Chain.
func (c *chainPrefix) GetBlock(height uint64) (*protocol.Block, error) {
	if height > c.height {
		return nil, fmt.Errorf("height=%d exceeds the tip at %d", height, c.height)
	}
	return c.network.blocks[height], nil
}

func (n *testNetwork) deliverBlocks() {
	for index, chain := range n.chains {
		for !chain.isFrozen && chain.height < n.getTip().Height {
			if chain.height++; n.nodes[index].IsRunning() {
				n.sealers[index].HandleFinalized(n.blocks[chain.height])
			}
		}
	}
}

func (n *testNetwork) getTip() *protocol.BlockHeader { return &n.blocks[len(n.blocks)-1].Header }

func (n *testNetwork) getSealedHeight() uint64 { return uint64(len(n.records) - 1) }

// checkSeal checks the safety of every seal of every node: it is valid, correct and the only one of
// its height, and the chain voids exactly the batches that it skips.
func (n *testNetwork) checkSeal(record *protocol.SealRecord) {
	header := &record.Approved.Result.Header
	if header.Height <= n.getSealedHeight() {
		if first := n.records[header.Height].GetSeal(); first.Header.ComputeID() != header.ComputeID() || first.Signature != record.Signature {
			n.t.Fatalf("height %d has two seals", header.Height)
		}
		return
	}
	if err := n.committee.Signatures().VerifyRecord(record); err != nil {
		n.t.Fatalf("record at height %d: %v", header.Height, err)
	}
	if expected := n.executors.getCorrect(header.Height); header.ComputeID() != expected.id {
		n.t.Fatalf("sealed result %s at height %d, expected %s", header.ComputeID(), header.Height, expected.id)
	}
	n.records, n.sealTimes = append(n.records, record), append(n.sealTimes, n.world.Now())
	n.executors.handleSealed(header)
}

// finalizeBlock finalizes a block of chunkCount full batches, with what the next running leader
// proposes.
func (n *testNetwork) finalizeBlock(chunkCount int) {
	parent := n.getTip()
	block := &protocol.Block{Header: protocol.BlockHeader{Height: parent.Height + 1, Parent: parent.ComputeID(), TimeMs: uint64(n.world.Now().UnixMilli())}}
	for offset := range n.nodes {
		if leader := (len(n.blocks) + offset) % len(n.nodes); n.nodes[leader].IsRunning() {
			block.Payload = selectPayload(n.sealers[leader], parent)
			break
		}
	}
	for index := range chunkCount {
		block.Payload.Batches = append(block.Payload.Batches, makeTestBatch(n.committee, block.Header.Height, index).Header)
	}
	var err error
	if block.Header.ChainState, err = n.committee.Chain().ComputeChainState(parent, &block.Payload); err == nil {
		err = n.committee.Signatures().VerifyPayload(&block.Payload)
	}
	if err != nil {
		n.t.Fatalf("payload of block %d: %v", block.Header.Height, err)
	}
	for _, certified := range block.Payload.Decisions {
		if decision := certified.Decision; decision.Kind == protocol.VoidBatch && decision.Height <= n.getSealedHeight() {
			n.t.Fatalf("decision %+v voids a batch of a sealed height", decision)
		}
	}
	n.blocks = append(n.blocks, block)
	n.deliverBlocks()
	n.executors.executeBlocks()
}

func selectPayload(leader *Sealer, parent *protocol.BlockHeader) protocol.Payload {
	payload, chainState := protocol.Payload{DemotionReports: leader.ListDemotionReports(parent)}, parent.ChainState
	if seal := leader.GetLatestSeal(); seal.Header.Height > chainState.SealedHeight {
		payload.Seal, chainState = &seal, chainState.ApplySeal(seal.Header.Height)
	}
	for _, certified := range leader.ListDecisions() {
		next, isAllowed := leader.committee.Chain().ApplyDecision(chainState, certified.Decision, parent.Height+1)
		if len(payload.Decisions) < protocol.MaxBlockDecisions && isAllowed {
			payload.Decisions, chainState = append(payload.Decisions, certified), next
		}
	}
	return payload
}

// makeTestBatch returns the batch of one chunk. A block has the longest chunks if a cycle has one, and else the shortest
// until it fills a cycle.
func makeTestBatch(committee *protocol.Committee, height uint64, index int) protocol.Batch {
	transactions := []protocol.RawTransaction{{byte(index)}}
	if sampling.CountCycleChunks(sampling.Population{VerifierCount: len(committee.Verifiers)}, committee.Parameters.SecurityBits, sampling.JointBound) == 1 {
		transactions = append(transactions, protocol.RawTransaction{})
	}
	return protocol.NewBatch(0, height, transactions)
}

// runBlocks finalizes blockCount blocks, blockInterval apart.
func (n *testNetwork) runBlocks(blockCount, chunkCount int) {
	for range blockCount {
		n.finalizeBlock(chunkCount)
		n.world.RunFor(blockInterval)
	}
}

// runBlocksUntil finalizes a block every three blockIntervals until condition holds for the tip.
func (n *testNetwork) runBlocksUntil(description string, chunkCount int, condition func(*protocol.ChainState) bool) {
	n.t.Helper()
	for deadline := n.world.Now().Add(testTimeout); !condition(&n.getTip().ChainState); {
		if n.world.Now().After(deadline) || n.world.Err() != nil {
			n.t.Fatalf("timeout before %s: chainState %+v, node error %v", description, n.getTip().ChainState, n.world.Err())
		}
		n.finalizeBlock(chunkCount)
		n.world.RunFor(3 * blockInterval)
	}
}

// waitUntilSealed runs until every running node has sealed the tip.
func (n *testNetwork) waitUntilSealed() {
	n.t.Helper()
	isSealed := func() bool {
		return !slices.ContainsFunc(n.nodes, func(member *simulation.Node) bool {
			return member.IsRunning() && n.sealers[member.ID().Index].table.getSealedHeight() < n.getTip().Height
		})
	}
	if !n.world.RunUntil(isSealed, testTimeout) || n.world.Err() != nil {
		n.t.Fatalf("seed %d: sealed height %d, expected %d on every node; node error %v", n.options.seed, n.getSealedHeight(), n.getTip().Height, n.world.Err())
	}
}

func (n *testNetwork) expectSealedHeight(expected uint64) {
	n.t.Helper()
	if n.getSealedHeight() != expected {
		n.t.Fatalf("sealed height %d, expected %d", n.getSealedHeight(), expected)
	}
}

// sumCounter returns the sum of a counter over the current processes of all consensus nodes and executors.
func (n *testNetwork) sumCounter(name string) (sum int) {
	for _, member := range slices.Concat(n.nodes, n.executors.nodes) {
		families, err := member.Metrics().Gather()
		if err != nil {
			n.t.Fatal(err)
		}
		for _, family := range families {
			if strings.HasSuffix(family.GetName(), "_"+name+"_total") {
				for _, metric := range family.GetMetric() {
					sum += int(metric.GetCounter().GetValue())
				}
			}
		}
	}
	return sum
}

// recordMessages returns a list that receives each message of type M once per recipient, with its sender.
func recordMessages[M node.Message](n *testNetwork) *[]sentMessage[M] {
	sent := &[]sentMessage[M]{}
	n.world.AddObserver(func(from, _ peer.ID, message node.Message) {
		if typed, isMatch := message.(M); isMatch {
			*sent = append(*sent, sentMessage[M]{from, typed})
		}
	})
	return sent
}

type sentMessage[M any] struct {
	sender  peer.ID
	message M
}

func isType[M node.Message](message node.Message) bool {
	_, isMatch := message.(M)
	return isMatch
}

func expectSet(t testing.TB, name string, actual bitmap.Bitmap, expected ...int) {
	t.Helper()
	if !actual.Equal(bitmap.New(expected...)) {
		t.Fatalf("%s=%v, expected %v", name, slices.Collect(actual.All()), expected)
	}
}
