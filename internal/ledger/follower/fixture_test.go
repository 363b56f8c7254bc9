package follower

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/simulation"
)

const (
	consensusCount = 13
	maxReplyCount  = 8
)

var followerID = peer.ID{Role: peer.Executor}

// fault replaces a message of a scripted consensus node, or drops it by returning nil.
type fault func(f *fixture, message node.Message) node.Message

// fixture has one follower, and scripted consensus nodes that seal each height as they finalize it.
type fixture struct {
	*testing.T
	world      *simulation.World
	committee  *protocol.Committee
	identities map[peer.ID]protocol.Identity
	nodes      []*simulation.Node
	faults     map[peer.ID]fault
	topics     map[peer.ID]protocol.Subscribe

	// blocks, finalizations and records are indexed by height.
	blocks        []protocol.Block
	finalizations []protocol.QuorumSignature
	records       []protocol.SealRecord

	follower *Follower
	// nextBlock and nextSeal are the heights that the callbacks must receive next.
	nextBlock, nextSeal uint64
}

func newFixture(t *testing.T, isStatusOnly bool) *fixture {
	world := simulation.NewWorld(1, simulation.Options{})
	genesis, identities := devkeys.Deal(protocol.Hash{1}, devkeys.Size{Clusters: 1, ClusterSize: 1, Consensus: consensusCount, Executors: 1, Verifiers: 1})
	genesis.TimeMs = uint64(world.Now().UnixMilli())
	committee, err := protocol.NewCommittee(genesis)
	if err != nil {
		t.Fatal(err)
	}
	f := &fixture{
		T: t, world: world, committee: committee, identities: identities, nextBlock: 1, nextSeal: 1,
		faults: map[peer.ID]fault{}, topics: map[peer.ID]protocol.Subscribe{},
		blocks: []protocol.Block{*committee.MakeGenesisBlock()}, finalizations: make([]protocol.QuorumSignature, 1),
		records: []protocol.SealRecord{{Approved: protocol.ApprovedResult{Result: protocol.Result{Header: committee.MakeGenesisResult()}}}},
	}
	for _, id := range committee.ListIDs(peer.Consensus) {
		f.nodes = append(f.nodes, world.AddNode(id, f.startConsensus))
	}
	config := Config{Committee: committee}
	if !isStatusOnly {
		config.OnBlock, config.OnSeal = f.checkBlock, f.checkRecord
	}
	f.follower = New(world.AddNode(followerID, nil).Env(), config)
	f.setRanges(1, 1<<40)
	world.RunFor(5500 * time.Millisecond)
	return f
}

func (f *fixture) setRanges(next, limit uint64) {
	f.nextBlock, f.nextSeal = next, next
	f.follower.SetBlockRange(next, limit)
	f.follower.SetSealRange(next, limit)
}

func (f *fixture) checkBlock(block *protocol.Block) {
	if block.Header.ComputeID() != f.blocks[f.nextBlock].Header.ComputeID() || block.CheckPayloadHash() != nil {
		f.Fatalf("OnBlock received height %d, expected the genuine block %d", block.Header.Height, f.nextBlock)
	}
	f.nextBlock++
}

func (f *fixture) checkRecord(record *protocol.SealRecord) {
	result, expected := &record.Approved.Result, &f.records[f.nextSeal]
	if result.Header.ComputeID() != expected.Approved.Result.Header.ComputeID() || record.Signature != expected.Signature || result.CheckChunksRoot() != nil {
		f.Fatalf("OnSeal received height %d, expected the genuine record %d", result.Header.Height, f.nextSeal)
	}
	f.nextSeal++
}

func (f *fixture) getHeight() uint64 { return uint64(len(f.blocks) - 1) }

func (f *fixture) startConsensus(env node.Env) error {
	node.Handle(env, func(_ peer.ID, topics *protocol.Subscribe) {
		f.topics[env.Self()] = *topics
		f.sendMessage(env, true, f.makeStatus(f.getHeight()))
	}, followerID.Role)
	node.Handle(env, func(_ peer.ID, request *protocol.BlockRequest) {
		f.sendMessage(env, true, f.makeBlocks(request.FromHeight))
	}, followerID.Role)
	node.Handle(env, func(_ peer.ID, request *protocol.SealRequest) {
		f.sendMessage(env, true, f.makeRecords(request.FromHeight))
	}, followerID.Role)
	node.Handle(env, func(_ peer.ID, request *protocol.IDRequest) {
		if request.Height <= f.getHeight() {
			f.sendMessage(env, true, f.makeIDReply(request))
		}
	}, followerID.Role)
	node.Repeat(env, protocol.StatusInterval, func() { f.sendMessage(env, f.topics[env.Self()].Status, f.makeStatus(f.getHeight())) })
	return nil
}

func (f *fixture) sendMessage(env node.Env, isSubscribed bool, message node.Message) {
	if alter := f.faults[env.Self()]; alter != nil {
		message = alter(f, message)
	}
	if isSubscribed && message != nil {
		env.Send(message, followerID)
	}
}

func (f *fixture) makeStatus(height uint64) *protocol.ChainStatus {
	status := &protocol.ChainStatus{Tip: f.blocks[height].Header, Finalization: f.finalizations[height], Seal: f.records[height].GetSeal()}
	for _, block := range f.blocks[:height] {
		if f.follower.isStatusOnly() && f.world.Now().Sub(time.UnixMilli(int64(block.Header.TimeMs))) <= protocol.StatusInterval {
			status.Ancestors = append(status.Ancestors, block.Header)
		}
	}
	return status
}

func (f *fixture) makeIDReply(request *protocol.IDRequest) *protocol.IDReply {
	reply := &protocol.IDReply{Request: *request, ID: f.blocks[request.Height].Header.ComputeID()}
	if request.IsResult {
		reply.ID = f.records[request.Height].Approved.Result.Header.ComputeID()
	}
	return reply
}

func (f *fixture) makeBlocks(fromHeight uint64) *protocol.FinalizedBlocks {
	end := min(fromHeight+maxReplyCount, f.getHeight()+1)
	return &protocol.FinalizedBlocks{Blocks: slices.Clone(f.blocks[fromHeight:end]), Finalization: f.finalizations[end-1]}
}

func (f *fixture) makeRecords(fromHeight uint64) *protocol.SealRecords {
	return &protocol.SealRecords{Records: slices.Clone(f.records[fromHeight:min(fromHeight+maxReplyCount, f.getHeight()+1)])}
}

// appendHeight finalizes and seals one empty block.
func (f *fixture) appendHeight(blockTime time.Time) {
	parent, height := f.blocks[f.getHeight()].Header, f.getHeight()+1
	block := protocol.Block{Header: protocol.BlockHeader{
		View: protocol.View(height), Height: height, Parent: parent.ComputeID(),
		TimeMs: uint64(blockTime.UnixMilli()), PayloadHash: parent.PayloadHash,
	}}
	record := protocol.SealRecord{}
	record.Approved.Result = protocol.NewResult(&f.records[height-1].Approved.Result.Header, &block.Header, nil, nil)
	finalizeStatement := f.committee.Statements().EncodeFinalize(protocol.View(height), block.Header.ComputeID())
	sealStatement := f.committee.Statements().EncodeSeal(record.Approved.Result.Header.ComputeID())
	var votes, shares []bls.Share
	for _, id := range f.committee.ListIDs(peer.Consensus)[:f.committee.GetQuorum()] {
		votes = append(votes, bls.Share{Index: id.Index, Signature: f.identities[id].VoteKey.Sign(finalizeStatement)})
		shares = append(shares, bls.Share{Index: id.Index, Signature: f.identities[id].ShareKey.Sign(sealStatement)})
	}
	var finalization protocol.QuorumSignature
	finalization.Signature, finalization.Signers = bls.Aggregate(votes)
	record.Signature, _, _ = bls.CombineValid(f.committee.SealKey, f.committee.ShareKeys, len(shares), sealStatement, shares)
	f.blocks, f.finalizations, f.records = append(f.blocks, block), append(f.finalizations, finalization), append(f.records, record)
}

// pushHeight sends the last block and record to the subscriber.
func (f *fixture) pushHeight() {
	for _, n := range f.nodes {
		f.sendMessage(n.Env(), f.topics[n.ID()].Blocks, f.makeBlocks(f.getHeight()))
		f.sendMessage(n.Env(), f.topics[n.ID()].Seals, f.makeRecords(f.getHeight()))
	}
}

// extendChain finalizes, seals and pushes count heights, each followed by interval.
func (f *fixture) extendChain(count int, interval time.Duration) {
	for range count {
		f.appendHeight(f.world.Now())
		f.pushHeight()
		f.world.RunFor(interval)
	}
}

func (f *fixture) requireCaughtUp() {
	f.Helper()
	height, follower := f.getHeight(), f.follower
	if follower.GetTip().ComputeID() != f.blocks[height].Header.ComputeID() || !follower.IsCurrent() {
		f.Fatalf("tip at height %d with IsCurrent=%t, expected the genuine tip %d", follower.GetTip().Height, follower.IsCurrent(), height)
	}
	if seal := follower.GetLatestSeal(); !follower.isStatusOnly() && (seal.Header.Height == 0 || f.committee.Signatures().VerifySeal(&seal) != nil) {
		f.Fatalf("the latest seal, at height %d, is not a genuine one", seal.Header.Height)
	}
	if !follower.isStatusOnly() && (f.nextBlock != height+1 || f.nextSeal != height+1) {
		f.Fatalf("delivered blocks to %d and seals to %d, expected %d", f.nextBlock-1, f.nextSeal-1, height)
	}
	if slices.Min(follower.pendingItems) < 0 {
		f.Fatalf("negative pendingItems in %+v", follower.pendingItems)
	}
}

// listSubscribed returns the consensus nodes that hold a subscription.
func (f *fixture) listSubscribed() []peer.ID {
	return slices.DeleteFunc(slices.Collect(maps.Keys(f.topics)), func(id peer.ID) bool { return !f.topics[id].Status })
}
