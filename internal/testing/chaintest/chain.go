// Package chaintest is a scripted consensus for tests of nodes that follow the chain. It finalizes
// and seals what the test tells it to, with real signatures, and serves that from simulated nodes.
package chaintest

import (
	"slices"

	"time"

	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/simulation"
)

// maxReplyCount bounds the blocks or records of one reply.
const maxReplyCount = 32

// Chain is the finalized and sealed history, shared by all consensus nodes.
type Chain struct {
	Committee  *protocol.Committee
	Identities map[peer.ID]protocol.Identity
	// Nodes holds the consensus nodes, on whose Env a test may register more handlers.
	Nodes []*simulation.Node
	// AlterRecord, if not nil, may replace each seal record that a consensus node sends.
	AlterRecord func(sender peer.ID, record protocol.SealRecord) protocol.SealRecord

	world *simulation.World
	// blocks and finalizations are indexed by height, and records by height minus 1.
	blocks        []protocol.Block
	finalizations []protocol.QuorumSignature
	records       []protocol.SealRecord
	subscribers   map[peer.ID][]subscriber
}

type subscriber struct {
	id        peer.ID
	expiresAt time.Time
}

// New adds the consensus nodes of a network with 4 nodes in each role to world. configure completes
// the genesis, which needs at least a StateRoot.
func New(world *simulation.World, configure func(*protocol.Genesis)) (*Chain, error) {
	return NewWithExecutors(world, 4, configure)
}

// NewWithExecutors is New for a network with executorCount executors.
func NewWithExecutors(world *simulation.World, executorCount int, configure func(*protocol.Genesis)) (*Chain, error) {
	size := devkeys.Size{Clusters: 1, ClusterSize: 4, Consensus: 4, Executors: executorCount, Verifiers: 4}
	genesis, identities := devkeys.Deal(protocol.Hash{1}, size)
	genesis.TimeMs = uint64(world.Now().UnixMilli())
	configure(genesis)
	committee, err := protocol.NewCommittee(genesis)
	if err != nil {
		return nil, err
	}
	c := &Chain{
		Committee: committee, Identities: identities, world: world, subscribers: map[peer.ID][]subscriber{},
		blocks: []protocol.Block{*committee.MakeGenesisBlock()}, finalizations: make([]protocol.QuorumSignature, 1),
	}
	for _, id := range committee.ListIDs(peer.Consensus) {
		c.Nodes = append(c.Nodes, world.AddNode(id, c.startNode))
	}
	return c, nil
}

func (c *Chain) startNode(env node.Env) error {
	node.Handle(env, func(sender peer.ID, request *protocol.Subscribe) {
		kept := c.listSubscribers(env, sender)
		if request.Blocks || request.Seals {
			kept = append(kept, subscriber{sender, c.world.Now().Add(protocol.SubscriptionLease)})
		}
		c.subscribers[env.Self()] = kept
		env.Send(c.makeStatus(), sender)
	}, peer.Executor, peer.Gateway)
	node.Handle(env, func(sender peer.ID, request *protocol.BlockRequest) {
		if request.FromHeight <= c.GetTip().Header.Height {
			env.Send(c.makeBlocks(request.FromHeight), sender)
		}
	}, peer.Executor, peer.Gateway)
	node.Handle(env, func(sender peer.ID, request *protocol.SealRequest) {
		if request.FromHeight <= c.GetSeal().Header.Height {
			env.Send(c.makeRecords(env.Self(), request.FromHeight), sender)
		}
	}, peer.Executor, peer.Gateway)
	node.Handle(env, func(sender peer.ID, request *protocol.IDRequest) {
		if height := request.Height; request.IsResult && height <= c.GetSeal().Header.Height {
			env.Send(&protocol.IDReply{Request: *request, ID: c.records[height-1].Approved.Result.Header.ComputeID()}, sender)
		} else if !request.IsResult && height <= c.GetTip().Header.Height {
			env.Send(&protocol.IDReply{Request: *request, ID: c.blocks[height].Header.ComputeID()}, sender)
		}
	}, peer.Executor, peer.Gateway)
	node.Repeat(env, protocol.StatusInterval, func() { c.pushMessage(env, c.makeStatus()) })
	return nil
}

// listSubscribers returns the current subscribers of the node with env, except for excluded.
func (c *Chain) listSubscribers(env node.Env, excluded peer.ID) (current []subscriber) {
	for _, s := range c.subscribers[env.Self()] {
		if s.id != excluded && c.world.Now().Before(s.expiresAt) {
			current = append(current, s)
		}
	}
	return current
}

func (c *Chain) pushMessage(env node.Env, message node.Message) {
	for _, s := range c.listSubscribers(env, env.Self()) {
		env.Send(message, s.id)
	}
}

func (c *Chain) makeStatus() *protocol.ChainStatus {
	tip := c.GetTip().Header
	return &protocol.ChainStatus{Tip: tip, Finalization: c.finalizations[tip.Height], Seal: c.GetSeal()}
}

func (c *Chain) makeBlocks(fromHeight uint64) *protocol.FinalizedBlocks {
	end := min(int(fromHeight)+maxReplyCount, len(c.blocks))
	return &protocol.FinalizedBlocks{Blocks: c.blocks[fromHeight:end], Finalization: c.finalizations[end-1]}
}

func (c *Chain) makeRecords(sender peer.ID, fromHeight uint64) *protocol.SealRecords {
	message := &protocol.SealRecords{}
	for _, record := range c.records[fromHeight-1 : min(int(fromHeight)-1+maxReplyCount, len(c.records))] {
		if c.AlterRecord != nil {
			record = c.AlterRecord(sender, record)
		}
		message.Records = append(message.Records, record)
	}
	return message
}

// GetTip returns the latest finalized block.
func (c *Chain) GetTip() *protocol.Block { return &c.blocks[len(c.blocks)-1] }

// GetSeal returns the latest seal.
func (c *Chain) GetSeal() protocol.Seal {
	if len(c.records) == 0 {
		return protocol.Seal{Header: c.Committee.MakeGenesisResult()}
	}
	return c.records[len(c.records)-1].GetSeal()
}

// GetRecord returns the seal record of height, which must be sealed.
func (c *Chain) GetRecord(height uint64) protocol.SealRecord { return c.records[height-1] }

// MakeBlock returns a child of parent with batches, decisions and the latest seal.
func (c *Chain) MakeBlock(parent *protocol.BlockHeader, batches []protocol.BatchHeader, decisions ...protocol.Decision) *protocol.Block {
	block := &protocol.Block{Payload: protocol.Payload{Batches: batches}, Header: protocol.BlockHeader{
		View: parent.View + 1, Height: parent.Height + 1, Parent: parent.ComputeID(),
		TimeMs: uint64(c.world.Now().UnixMilli()), ChainState: parent.ChainState,
	}}
	if seal := c.GetSeal(); seal.Header.Height > parent.ChainState.SealedHeight {
		block.Payload.Seal, block.Header.ChainState = &seal, parent.ChainState.ApplySeal(seal.Header.Height)
		var skipped []protocol.ResultHeader
		for _, record := range c.records[parent.ChainState.SealedHeight : seal.Header.Height-1] {
			skipped = append(skipped, record.Approved.Result.Header)
		}
		// A test that seals results which form no chain gets no peaks.
		block.Header.ChainState.ResultPeaks, _ = c.Committee.Accumulator().ComputeResultPeaks(&parent.ChainState, &seal, skipped)
	}
	for _, decision := range decisions {
		block.Header.ChainState = block.Header.ChainState.ApplyDecision(decision, block.Header.Height)
	}
	block.Header.PayloadHash = block.Payload.ComputeHash()
	return block
}

// FinalizeBlock appends the block that MakeBlock returns for the tip.
func (c *Chain) FinalizeBlock(batches []protocol.BatchHeader, decisions ...protocol.Decision) *protocol.Block {
	block := c.MakeBlock(&c.GetTip().Header, batches, decisions...)
	c.AppendBlock(block)
	return block
}

// AppendBlock finalizes and pushes block, which must be a child of the tip.
func (c *Chain) AppendBlock(block *protocol.Block) {
	c.blocks, c.finalizations = append(c.blocks, *block), append(c.finalizations, c.SignFinalization(&block.Header))
	for _, n := range c.Nodes {
		c.pushMessage(n.Env(), c.makeBlocks(block.Header.Height))
	}
}

// SignFinalization returns the finalization of header by all consensus nodes.
func (c *Chain) SignFinalization(header *protocol.BlockHeader) protocol.QuorumSignature {
	return c.signByAll(peer.Consensus, c.Committee.ConsensusKeys, c.Committee.Statements().EncodeFinalize(header.View, header.ComputeID()))
}

// SealResult seals and pushes result, which must be at the next height, with complete evidence.
func (c *Chain) SealResult(result protocol.Result) {
	resultID := result.Header.ComputeID()
	approved := protocol.ApprovedResult{Result: result}
	for _, id := range c.Committee.ListIDs(peer.Executor) {
		signature := c.Identities[id].NodeKey.Sign(c.Committee.Statements().EncodeResult(resultID))
		approved.Executors = append(approved.Executors, protocol.NodeSignature{Index: id.Index, Signature: signature})
	}
	if len(result.Chunks) > 0 {
		approved.Draw = c.SignByThreshold(c.Committee.Statements().EncodeDraw(resultID))
		var verifiers []int
		for index := range c.Committee.Verifiers {
			verifiers = append(verifiers, index)
		}
		approved.Approvals = SignApprovals(c.Committee, c.Identities, &approved, slices.Repeat([][]int{verifiers}, len(result.Chunks)))
	}
	c.records = append(c.records, protocol.SealRecord{Approved: approved, Signature: c.SignByThreshold(c.Committee.Statements().EncodeSeal(resultID))})
	for _, n := range c.Nodes {
		c.pushMessage(n.Env(), c.makeRecords(n.ID(), result.Header.Height))
	}
}

// CertifyDecision returns decision with the signatures of all consensus nodes.
func (c *Chain) CertifyDecision(decision protocol.Decision) protocol.CertifiedDecision {
	return protocol.CertifiedDecision{Decision: decision, Quorum: c.signByAll(peer.Consensus, c.Committee.ConsensusKeys, c.Committee.Statements().EncodeDecision(decision))}
}

func (c *Chain) signByAll(role peer.Role, keys []*bls.PublicKey, statement []byte) protocol.QuorumSignature {
	var shares []bls.Share
	for _, id := range c.Committee.ListIDs(role) {
		shares = append(shares, bls.Share{Index: id.Index, Signature: c.Identities[id].VoteKey.Sign(statement)})
	}
	signature, signers, _ := bls.AggregateValid(keys, statement, shares)
	return protocol.QuorumSignature{Signers: signers, Signature: signature}
}

// SignByThreshold returns the signature of statement by the seal key.
func (c *Chain) SignByThreshold(statement []byte) bls.Signature {
	return SignByThreshold(c.Committee, c.Identities, statement)
}

// SignByThreshold combines the shares of a quorum of identities into the signature of statement.
func SignByThreshold(committee *protocol.Committee, identities map[peer.ID]protocol.Identity, statement []byte) bls.Signature {
	var shares []bls.Share
	for _, id := range committee.ListIDs(peer.Consensus)[:committee.GetQuorum()] {
		shares = append(shares, bls.Share{Index: id.Index, Signature: identities[id].ShareKey.Sign(statement)})
	}
	signature, _, _ := bls.CombineValid(committee.SealKey, committee.ShareKeys, len(shares), statement, shares)
	return signature
}

// SignApprovals returns the Approvals of drawn by approvers, which holds the verifier indexes of each chunk.
func SignApprovals(committee *protocol.Committee, identities map[peer.ID]protocol.Identity, drawn *protocol.ApprovedResult, approvers [][]int) []protocol.QuorumSignature {
	header, shares := &drawn.Result.Header, make([][]bls.Share, len(approvers))
	for chunkIndex, ticket := range drawn.Result.MakeTickets(drawn.Draw) {
		for _, verifier := range approvers[chunkIndex] {
			signature := identities[peer.ID{Role: peer.Verifier, Index: verifier}].VoteKey.Sign(committee.Sampling().MakeApprovalStatement(&ticket, verifier))
			shares[chunkIndex] = append(shares[chunkIndex], bls.Share{Index: verifier, Signature: signature})
		}
	}
	sums, _ := committee.Sampling().SumApprovals(header.ComputeID(), committee.Sampling().AssignVerifiers(header, drawn.Draw), shares)
	return sums
}
