package replica

import (
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/crypto/merkle"
	"github.com/remint/remint/internal/ledger/fetch"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/chaintest"
	"github.com/remint/remint/internal/testing/fetchtest"
	"github.com/remint/remint/internal/testing/simulation"
	"github.com/remint/remint/internal/wire/bitmap"
)

const blockInterval = 50 * time.Millisecond

// workload generates blocks whose writes are a deterministic function of each batch.
type workload struct {
	keyCount, transactionCount int
	// valuePadding lengthens each written value.
	valuePadding int
	// isDeleting makes the upper half of the keys deletable, and most writes of those deletions.
	isDeleting bool
}

func (w workload) makeStateKey(number int) state.Key {
	key := makeKey(number)
	if w.isDeleting && number >= w.keyCount/2 {
		key[0] = protocol.ActivationTable + 1
	}
	return key
}

func makeKey(number int) (key state.Key) {
	binary.BigEndian.PutUint64(key[1:], uint64(number))
	return key
}

// emitGenesis creates the even keys, so that half of the first writes are insertions.
func (w workload) emitGenesis(emit func(state.Section) bool) error {
	emit(func(add func(state.Entry)) error {
		for number := 0; number < w.keyCount; number += 2 {
			add(state.Entry{Key: w.makeStateKey(number), Leaf: state.Leaf{Value: make([]byte, 40)}})
		}
		return nil
	})
	return nil
}

func (w workload) makeBatch(seed uint64) protocol.Batch {
	transactions := make([]protocol.RawTransaction, w.transactionCount)
	for index := range transactions {
		transactions[index] = binary.BigEndian.AppendUint64(make([]byte, 140), seed<<8+uint64(index))
	}
	return protocol.NewBatch(0, seed, transactions)
}

// executeChunk applies three random writes per transaction of the batch with header.
func (w workload) executeChunk(trie *state.Trie, height uint64, header protocol.BatchHeader) (protocol.Chunk, protocol.ChunkEffects) {
	random, batch := rand.New(rand.NewPCG(header.ExpiryHeight, 0)), w.makeBatch(header.ExpiryHeight)
	effects := protocol.ChunkEffects{Batches: []protocol.Batch{batch}, Outcomes: make([]protocol.Outcome, w.transactionCount)}
	keys := map[state.Key]bool{}
	var outcomeLeaves []protocol.Hash
	for _, transaction := range batch.Transactions {
		outcomeLeaves = append(outcomeLeaves, protocol.HashOutcome(transaction.ComputeID(), protocol.Outcome{}))
		for range 3 {
			keys[w.makeStateKey(random.IntN(w.keyCount))] = true
		}
	}
	var entries []state.Entry
	for _, key := range slices.SortedFunc(maps.Keys(keys), state.CompareKeys) {
		old, value := trie.Get(key), binary.BigEndian.AppendUint64(make([]byte, 32+w.valuePadding), random.Uint64())
		if old.Value = slices.Clone(old.Value); key.IsDeletable() && old.Exists() && random.IntN(4) > 0 {
			value = nil
		}
		effects.Writes = append(effects.Writes, protocol.Write{Key: key, Old: old, Value: value})
		entries = append(entries, state.Entry{Key: key, Leaf: state.Leaf{Value: value, Height: height}})
	}
	startRoot := trie.Root()
	trie.Update(entries)
	return protocol.Chunk{
		BatchesHash: protocol.ChunkRange{Headers: []protocol.BatchHeader{header}}.ComputeHash(), StartRoot: startRoot, EndRoot: trie.Root(),
		OutcomesRoot: merkle.ComputeRoot(outcomeLeaves), WritesRoot: merkle.ComputeRoot(protocol.HashWrites(effects.Writes)),
	}, effects
}

func (w workload) executeBlock(trie *state.Trie, parent *protocol.ResultHeader, block *protocol.Block, voided bitmap.Bitmap) *protocol.ExecutedBlock {
	executed := &protocol.ExecutedBlock{Block: *block}
	var chunks []protocol.Chunk
	for index, header := range block.Payload.Batches {
		if !voided.Has(index) {
			chunk, effects := w.executeChunk(trie, block.Header.Height, header)
			chunks, executed.Effects = append(chunks, chunk), append(executed.Effects, effects)
		}
	}
	executed.Result = protocol.NewResult(parent, &block.Header, voided, chunks)
	return executed
}

// testExecutor drives a Primary as an executor does.
type testExecutor struct {
	*simulation.Node
	primary *Primary
	// history, if not nil, replaces that of the network's template.
	history                       *HistoryConfig
	executionCount, conflictCount int
	genesisLoadCount              int
	// hasFloodAddresses makes the next process run in a floodAddressEnv.
	hasFloodAddresses bool
}

// testGateway records what a Replica delivers.
type testGateway struct {
	*simulation.Node
	replica     *Replica
	isBusy      bool
	deliveredAt map[uint64]time.Time
}

// network is a scripted consensus with executors, four by default. It keeps its own reference state.
type network struct {
	testing.TB
	workload
	world     *simulation.World
	chain     *chaintest.Chain
	transfers *fetchtest.Tracker
	executors []*testExecutor
	trie      *state.Trie
	// blocks holds the finalized blocks, and sealed the reference execution of each sealed height.
	blocks     map[uint64]*protocol.Block
	sealed     map[uint64]*protocol.ExecutedBlock
	sealedAt   map[uint64]time.Time
	batchCount uint64
	// expiredHeight is the height up to which no node holds the batches.
	expiredHeight uint64
	// template holds the settings that all nodes share.
	template Config
	// onGatewayBlock, if not nil, makes gateways subscribe to blocks.
	onGatewayBlock func(*protocol.Block)
}

func newNetwork(t testing.TB, w workload, template Config) *network {
	return newNetworkWithExecutors(t, w, template, 4)
}

func newNetworkWithExecutors(t testing.TB, w workload, template Config, executorCount int) *network {
	n := &network{
		TB: t, workload: w, template: template,
		world:  simulation.NewWorld(1, simulation.Options{Network: simulation.Network{Delay: 20 * time.Millisecond, Jitter: 5 * time.Millisecond}}),
		blocks: map[uint64]*protocol.Block{}, sealed: map[uint64]*protocol.ExecutedBlock{}, sealedAt: map[uint64]time.Time{},
	}
	n.transfers = fetchtest.NewTracker(n.world)
	var err error
	if n.trie, err = state.BuildTrie(w.emitGenesis); err == nil {
		n.chain, err = chaintest.NewWithExecutors(n.world, executorCount, func(genesis *protocol.Genesis) { genesis.StateRoot = n.trie.Root() })
	}
	if err != nil {
		t.Fatal(err)
	}
	n.template.Committee = n.chain.Committee
	for _, id := range n.chain.Committee.ListIDs(peer.Executor) {
		e := &testExecutor{}
		e.Node = n.world.AddNode(id, func(env node.Env) error { return n.startExecutor(e, env) })
		n.executors = append(n.executors, e)
	}
	return n
}

func (n *network) startExecutor(e *testExecutor, env node.Env) (err error) {
	if e.hasFloodAddresses {
		env = floodAddressEnv{env}
	}
	config := PrimaryConfig{
		Config:     n.template,
		OnChange:   func() { n.executeNext(e, env) },
		OnRollback: func(uint64) {},
		OnConflict: func(_, _ *protocol.ResultHeader) { e.conflictCount++ },
	}
	if e.history != nil {
		config.History = *e.history
	}
	config.OnBlock, config.NodeKey = func(*protocol.Block) {}, n.chain.Identities[env.Self()].NodeKey
	config.State.Genesis = func(emit func(state.Section) bool) error {
		e.genesisLoadCount++
		return n.emitGenesis(emit)
	}
	e.primary, err = OpenPrimary(env, config)
	return err
}

func (n *network) executeNext(e *testExecutor, env node.Env) {
	primary := e.primary
	parent := primary.GetHead()
	voided, isKnown := primary.GetVoided(parent.Height + 1)
	if parent.Height < n.expiredHeight || parent.Height >= primary.Follower().GetTip().Height || !isKnown || !primary.BeginExecution() {
		return
	}
	e.executionCount++
	var executed *protocol.ExecutedBlock
	env.Go(func() {
		primary.State().Advance(func(trie *state.Trie) *protocol.ExecutedBlock {
			executed = n.executeBlock(trie, parent, n.blocks[parent.Height+1], voided)
			return executed
		})
	}, func() {
		primary.PushBlock(executed)
		primary.FinishExecution(executed)
		n.executeNext(e, env)
	})
}

func (n *network) addGateway(index int, upstreams ...peer.ID) *testGateway {
	g := &testGateway{deliveredAt: map[uint64]time.Time{}}
	g.Node = n.world.AddNode(peer.ID{Role: peer.Gateway, Index: index}, func(env node.Env) (err error) {
		var lastHeight, assembledHeight uint64
		config := n.template
		config.Upstreams, config.OnBlock = upstreams, n.onGatewayBlock
		config.State.Genesis, config.IsConsumerBusy = n.emitGenesis, func() bool { return g.isBusy }
		config.OnSkipped = func(height uint64) { lastHeight = height }
		config.OnAssembled = func(sealed *Sealed) {
			header := &sealed.Block.Record.Approved.Result.Header
			expected := n.sealed[header.Height]
			if header.Height <= max(assembledHeight, lastHeight) || header.Height > g.replica.GetSeal().Header.Height+maxAssembledLead ||
				header.ComputeID() != expected.Result.Header.ComputeID() || len(sealed.Checked) != len(expected.Effects) {
				n.Fatalf("assembled height %d after %d with the state at %d, expected a sealed block shortly above both", header.Height, assembledHeight, lastHeight)
			}
			assembledHeight = header.Height
		}
		config.OnSealed = func(sealed *Sealed) {
			lastHeight++
			if height := sealed.Block.Block.Header.Height; height != lastHeight || g.replica.GetSeal().Header.Height < height ||
				len(sealed.Checked) != len(n.sealed[height].Effects) {
				n.Fatalf("delivered height %d with %d checked chunks, expected height %d", height, len(sealed.Checked), lastHeight)
			}
			g.deliveredAt[lastHeight] = n.world.Now()
		}
		if g.replica, err = Follow(env, config); err == nil {
			lastHeight = g.replica.GetSeal().Header.Height
		}
		return err
	})
	return g
}

func (n *network) finalizeBlock(batchCount int, decisions ...protocol.Decision) {
	headers := make([]protocol.BatchHeader, batchCount)
	for index := range headers {
		n.batchCount++
		headers[index] = n.makeBatch(n.batchCount).Header
	}
	block := n.chain.FinalizeBlock(headers, decisions...)
	n.blocks[block.Header.Height] = block
}

func (n *network) sealNext(voided bitmap.Bitmap) {
	parent := n.chain.GetSeal().Header
	height := parent.Height + 1
	n.sealed[height], n.sealedAt[height] = n.executeBlock(n.trie, &parent, n.blocks[height], voided), n.world.Now()
	n.chain.SealResult(n.sealed[height].Result)
}

func (n *network) getSealedHeight() uint64 { return n.chain.GetSeal().Header.Height }

// runBlocks finalizes blockCount blocks, and seals each 4 block intervals later. The first block of
// every 20 has two parts, and most are empty, because each chunk costs pairings.
func (n *network) runBlocks(blockCount int) {
	for index := range blockCount {
		n.finalizeBlock(map[int]int{0: partChunkCount + 1, 3: 1, 4: 2, 11: 1, 12: 1, 16: 1}[index%20])
		if n.chain.GetTip().Header.Height > n.getSealedHeight()+4 {
			n.sealNext(n.chain.GetTip().Header.ChainState.GetVoided(n.getSealedHeight() + 1))
		}
		n.world.RunFor(blockInterval)
	}
}

// waitUntilCurrent waits until the node with c has the latest seal, and then checks its state.
func (n *network) waitUntilCurrent(c *core) {
	n.Helper()
	isCurrent := func() bool { return n.world.Err() != nil || c.ledger.getHeight() == n.getSealedHeight() }
	if !n.world.RunUntil(isCurrent, 20*time.Second) || n.world.Err() != nil {
		n.Fatalf("%s is at height %d, expected %d; error: %v", c.env.Self(), c.ledger.getHeight(), n.getSealedHeight(), n.world.Err())
	}
	var sealed *state.Trie
	var err error
	c.ledger.state.Read(func(trie *state.Trie) { sealed, err = state.BuildTrie(trie.EmitSections) })
	require.NoError(n, err)
	sealed.Update(c.ledger.state.ListUndoEntries())
	if root := sealed.Root(); root != n.trie.Root() {
		n.Fatalf("%s has sealed root %s, expected %s", c.env.Self(), root, n.trie.Root())
	}
}

// isPart reports whether message carries a pushed or a pulled part to recipient.
func (n *network) isPart(recipient peer.ID, message node.Message) bool {
	_, isPush := message.(*BlockPart)
	return isPush || n.transfers.IsData(recipient, message, fetch.Part)
}

// dropData drops all fragments of kind.
func (n *network) dropData(kind fetch.Kind) {
	n.world.SetFilter(func(_, to peer.ID, message node.Message) bool { return !n.transfers.IsData(to, message, kind) })
}
