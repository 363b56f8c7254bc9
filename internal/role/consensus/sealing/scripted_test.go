package sealing

import (
	"fmt"
	"time"

	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/ledger/scheduling"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/simulation"
	"github.com/remint/remint/internal/wire/bitmap"
)

const (
	resultRepeatInterval = 1500 * time.Millisecond
	// A verification takes verifyTime plus a uniform part of verifyTime.
	verifyTime = 70 * time.Millisecond
	busyTime   = 500 * time.Millisecond
)

var scriptedPlan = protocol.VerificationPlan{SpareCount: scheduling.MaxSpareCount, DelayMs: uint16(verifyTime / time.Millisecond)}

// scriptedResult is a result whose chunks are correct if the first byte of their data is 0.
type scriptedResult struct {
	id     protocol.Hash
	result protocol.Result
	data   [][]byte
	shares bls.Tally
	draw   *bls.Signature
}

func computeWorkDigest(data []byte) protocol.Hash {
	return protocol.HashBytes(protocol.DomainWorkTag, data)
}

func verifyScriptedChunk(_ execution.Application, _ *protocol.Committee, _ *protocol.ResultHeader, _ *protocol.Chunk, data []byte) (protocol.Hash, error) {
	if data[0] != 0 {
		return protocol.Hash{}, execution.ErrWrongChunk
	}
	return computeWorkDigest(data), nil
}

// makeScriptedResult returns the correct result for variant 0. In others the first chunk is wrong.
func makeScriptedResult(committee *protocol.Committee, parent *protocol.ResultHeader, block *protocol.Block, voided bitmap.Bitmap, variant int) *scriptedResult {
	r := &scriptedResult{}
	var chunks []protocol.Chunk
	root := parent.StateRoot
	for index, chunkRange := range committee.SplitChunks(block, voided) {
		data := fmt.Appendf([]byte{0}, "%s %d %d", root, block.Header.Height, variant)
		if index == 0 && variant != 0 {
			data[0] = 1
		}
		dataHash := protocol.HashChunkData(data)
		chunks = append(chunks, protocol.Chunk{
			BatchesHash: chunkRange.ComputeHash(), StartRoot: root, EndRoot: dataHash,
			WorkHash: protocol.HashWorkDigest(computeWorkDigest(data)), DataHash: dataHash,
		})
		r.data, root = append(r.data, data), dataHash
	}
	r.result = protocol.NewResult(parent, &block.Header, voided, chunks)
	r.id = r.result.Header.ComputeID()
	return r
}

// scriptedExecutors plays all executors, which share their results and draw shares.
type scriptedExecutors struct {
	network *testNetwork
	nodes   []*simulation.Node
	// honest holds the executors that sign the correct result of each new input.
	honest  []int
	plan    protocol.VerificationPlan
	byID    map[protocol.Hash]*scriptedResult
	correct map[uint64]*scriptedResult
}

func newScriptedExecutors(n *testNetwork) *scriptedExecutors {
	e := &scriptedExecutors{network: n, plan: scriptedPlan, byID: map[protocol.Hash]*scriptedResult{}, correct: map[uint64]*scriptedResult{}}
	for _, id := range n.committee.ListIDs(peer.Executor) {
		e.nodes, e.honest = append(e.nodes, n.world.AddNode(id, nil)), append(e.honest, id.Index)
	}
	node.Handle(e.getEnv(), e.handleShare, peer.Consensus)
	return e
}

// getEnv returns the environment of the executor that combines draws and supplies all verifiers.
func (e *scriptedExecutors) getEnv() node.Env { return e.nodes[len(e.nodes)-1].Env() }

func (e *scriptedExecutors) getCorrect(height uint64) *scriptedResult { return e.correct[height] }

// makeResult returns a variant of the result at height, whose parent is correct.
func (e *scriptedExecutors) makeResult(height uint64, variant int) *scriptedResult {
	n := e.network
	parent := n.committee.MakeGenesisResult()
	if height > 1 {
		parent = e.correct[height-1].result.Header
	}
	r := makeScriptedResult(n.committee, &parent, n.blocks[height], n.getTip().ChainState.GetVoided(height), variant)
	if e.byID[r.id] == nil {
		e.byID[r.id] = r
	}
	return e.byID[r.id]
}

// executeBlocks signs the correct result of each unsealed input that is new.
func (e *scriptedExecutors) executeBlocks() {
	for height := e.network.getSealedHeight() + 1; height <= e.network.getTip().Height; height++ {
		if r := e.makeResult(height, 0); e.correct[height] != r {
			e.correct[height] = r
			e.signResult(r, e.honest...)
		}
	}
}

// signResult makes signers send r, and repeat it until its height is sealed.
func (e *scriptedExecutors) signResult(r *scriptedResult, signers ...int) {
	n := e.network
	for _, signer := range signers {
		env := e.nodes[signer].Env()
		signed := &protocol.SignedResult{Result: r.result, Signature: n.identities[env.Self()].NodeKey.Sign(n.committee.MakeResultStatement(r.id))}
		env.Send(signed, n.committee.ListIDs(peer.Consensus)...)
		e.scheduleRepeat(env, r, signed)
	}
}

func (e *scriptedExecutors) scheduleRepeat(env node.Env, r *scriptedResult, signed *protocol.SignedResult) {
	env.After(resultRepeatInterval, func() {
		header, recipients := &r.result.Header, e.network.committee.ListIDs(peer.Consensus)
		if header.Height <= e.network.getSealedHeight() || !header.HasSameInput(&e.correct[header.Height].result.Header) {
			return
		}
		env.Send(signed, recipients...)
		if r.draw != nil {
			env.Send(r.makeDrawNotice(e.plan), recipients...)
		}
		e.scheduleRepeat(env, r, signed)
	})
}

func (r *scriptedResult) makeDrawNotice(plan protocol.VerificationPlan) *protocol.DrawNotice {
	return &protocol.DrawNotice{Height: r.result.Header.Height, ResultID: r.id, Draw: *r.draw, Plan: plan}
}

func (e *scriptedExecutors) handleShare(sender peer.ID, share *protocol.DrawShare) {
	committee, r := e.network.committee, e.byID[share.ResultID]
	if !r.shares.Add(sender.Index, share.Share) || r.shares.Count() != committee.GetQuorum() {
		return
	}
	draw, isValid, invalid := bls.CombineValid(committee.SealKey, committee.ShareKeys, committee.GetQuorum(), committee.MakeDrawStatement(r.id), r.shares.Shares())
	if !isValid {
		e.network.t.Fatalf("nodes %v sent invalid draw shares at height %d", invalid, share.Height)
	}
	r.draw = &draw
	e.getEnv().Send(r.makeDrawNotice(e.plan), committee.ListAggregators(share.Height, 0)...)
	assignment := committee.AssignVerifiers(&r.result.Header, draw)
	for chunkIndex, ticket := range r.result.MakeTickets(draw) {
		for _, verifier := range scheduling.ListPlanned(assignment, chunkIndex, &e.plan) {
			e.getEnv().Send(&protocol.ChunkPush{Ticket: ticket}, peer.ID{Role: peer.Verifier, Index: verifier})
		}
	}
}

func (e *scriptedExecutors) revealWork(header *protocol.ResultHeader) {
	reveal := &protocol.WorkReveal{Height: header.Height}
	for _, data := range e.correct[header.Height].data {
		reveal.WorkDigests = append(reveal.WorkDigests, computeWorkDigest(data))
	}
	e.getEnv().Send(reveal, e.network.committee.ListAggregators(header.Height, 0)...)
}

type verifierBehavior int

const (
	honestVerifier verifierBehavior = iota
	silentVerifier
	invalidSignatureVerifier
	wrongTagVerifier
	// colludingVerifier approves wrong chunks too.
	colludingVerifier
	falseChallengeVerifier
	// busyVerifier answers busyTime late.
	busyVerifier
	// decliningVerifier declines each chunk, and answers busyTime after it is required.
	decliningVerifier
)

// scriptedVerifiers plays all verifiers, which have unlimited cores.
type scriptedVerifiers struct {
	network   *testNetwork
	nodes     []*simulation.Node
	behaviors []verifierBehavior
	// executionCount is the number of chunk executions by all verifiers.
	executionCount int
}

// scriptedTask is one chunk at one verifier. answer is nil during the verification.
type scriptedTask struct {
	answer     node.Message
	recipients bitmap.Bitmap
}

func newScriptedVerifiers(n *testNetwork) *scriptedVerifiers {
	v := &scriptedVerifiers{network: n, behaviors: make([]verifierBehavior, len(n.committee.Verifiers))}
	for _, id := range n.committee.ListIDs(peer.Verifier) {
		v.nodes = append(v.nodes, n.world.AddNode(id, func(env node.Env) error {
			tasks := map[chunkKey]*scriptedTask{}
			node.Handle(env, func(sender peer.ID, push *protocol.ChunkPush) { v.runTask(env, tasks, sender, &push.Ticket, false) }, peer.Executor)
			node.Handle(env, func(sender peer.ID, request *protocol.VerifyRequest) {
				v.runTask(env, tasks, sender, &request.Ticket, request.IsRequired)
			}, peer.Consensus)
			return nil
		}))
	}
	return v
}

func (v *scriptedVerifiers) setBehavior(behavior verifierBehavior, verifiers ...int) {
	for _, verifier := range verifiers {
		v.behaviors[verifier] = behavior
	}
}

func (v *scriptedVerifiers) runTask(env node.Env, tasks map[chunkKey]*scriptedTask, sender peer.ID, ticket *protocol.ChunkTicket, isRequired bool) {
	if v.behaviors[env.Self().Index] == silentVerifier {
		return
	}
	key, isRequest := chunkKey{ticket.Header.ComputeID(), ticket.Proof.Path.Index}, sender.Role == peer.Consensus
	if v.behaviors[env.Self().Index] == decliningVerifier && !isRequired {
		decline := &protocol.Decline{Height: ticket.Header.Height}
		decline.ResultID, decline.ChunkIndex = ticket.Header.ComputeID(), ticket.Proof.Path.Index
		env.Send(decline, v.network.committee.ListAggregators(ticket.Header.Height, 0)...)
		return
	}
	if tasks[key] == nil {
		task := &scriptedTask{}
		tasks[key] = task
		v.executionCount++
		for _, aggregator := range v.network.committee.ListAggregators(ticket.Header.Height, 0) {
			task.recipients.Set(aggregator.Index)
		}
		delay := verifyTime + time.Duration(env.Random().Int64N(int64(verifyTime)))
		if isRequest {
			delay += 2 * oneWayDelay // The verifier pulls the data.
		}
		if behavior := v.behaviors[env.Self().Index]; behavior == busyVerifier || behavior == decliningVerifier {
			delay += busyTime
		}
		env.After(delay, func() {
			task.answer = v.computeAnswer(env.Self().Index, ticket)
			for index := range task.recipients.All() {
				env.Send(task.answer, peer.ID{Role: peer.Consensus, Index: index})
			}
		})
	}
	if task := tasks[key]; isRequest && task.answer != nil {
		env.Send(task.answer, sender)
	} else if isRequest {
		task.recipients.Set(sender.Index)
	}
}

func (v *scriptedVerifiers) computeAnswer(verifier int, ticket *protocol.ChunkTicket) node.Message {
	committee, identity := v.network.committee, v.network.identities[peer.ID{Role: peer.Verifier, Index: verifier}]
	resultID, chunkIndex, behavior := ticket.Header.ComputeID(), ticket.Proof.Path.Index, v.behaviors[verifier]
	data := v.network.executors.byID[resultID].data[chunkIndex]
	if behavior == falseChallengeVerifier || (data[0] != 0 && behavior != colludingVerifier) {
		signature := identity.NodeKey.Sign(committee.MakeChallengeStatement(resultID, chunkIndex))
		return &protocol.Challenge{Ticket: *ticket, Data: data, Challenger: protocol.NodeSignature{Index: verifier, Signature: signature}}
	}
	tag, statement := protocol.ComputeTag(computeWorkDigest(data), verifier), committee.MakeApprovalStatement(ticket, verifier)
	if behavior == wrongTagVerifier {
		tag[0] ^= 1
	}
	if behavior == invalidSignatureVerifier {
		statement[0] ^= 1
	}
	signature := identity.VoteKey.Sign(statement)
	return &protocol.Approval{
		Height: ticket.Header.Height, ResultID: resultID, ChunkIndex: chunkIndex, Signature: signature, Hint: signature.ComputeHint(),
		Tag: tag, TagSignature: identity.NodeKey.Sign(committee.MakeTagStatement(resultID, chunkIndex, tag)),
	}
}
