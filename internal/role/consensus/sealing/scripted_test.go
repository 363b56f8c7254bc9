package sealing

import (
	"fmt"
	"time"

	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/ledger/scheduling"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/executor/aggregation"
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

// scriptedResult is a result whose chunks are correct if the first byte of their data is 0.
type scriptedResult struct {
	id      protocol.Hash
	result  protocol.Result
	data    [][]byte
	signers bitmap.Bitmap
	// shares is indexed by executor, and draw is set once the first has combined them.
	shares map[int]*bls.Tally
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
	r := &scriptedResult{shares: map[int]*bls.Tally{}}
	var chunks []protocol.Chunk
	root := parent.StateRoot
	for index, chunkRange := range committee.Results().SplitChunks(block, voided) {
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

// scriptedExecutors plays all executors, which share their results. Each has a real Aggregator.
type scriptedExecutors struct {
	network     *testNetwork
	nodes       []*simulation.Node
	aggregators []*aggregation.Aggregator
	// honest holds the executors that sign the correct result of each new input.
	honest  []int
	byID    map[protocol.Hash]*scriptedResult
	correct map[uint64]*scriptedResult
}

func newScriptedExecutors(n *testNetwork) *scriptedExecutors {
	e := &scriptedExecutors{
		network: n, byID: map[protocol.Hash]*scriptedResult{}, correct: map[uint64]*scriptedResult{},
	}
	for _, id := range n.committee.ListIDs(peer.Executor) {
		e.nodes, e.honest = append(e.nodes, n.world.AddNode(id, nil)), append(e.honest, id.Index)
		env := e.nodes[id.Index].Env()
		e.aggregators = append(e.aggregators, aggregation.Start(env, aggregation.Config{
			Committee: n.committee, NodeKey: n.identities[id].NodeKey, GetTip: n.getTip,
			GetSealedHeight: n.getSealedHeight,
		}))
		env.Connect(n.committee.ListIDs(peer.Executor)...)
		node.Handle(env,
			func(sender peer.ID, share *protocol.DrawShare) { e.handleShare(id.Index, sender, share) }, peer.Consensus)
	}
	return e
}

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
			if e.correct[height] != nil {
				for _, aggregator := range e.aggregators {
					aggregator.DiscardAbove(height - 1)
				}
			}
			e.correct[height] = r
			e.signResult(r, e.honest...)
		}
	}
}

// signResult makes signers send r, and repeat it until its height is sealed.
func (e *scriptedExecutors) signResult(r *scriptedResult, signers ...int) {
	n := e.network
	for _, signer := range signers {
		r.signers.Set(signer)
		env := e.nodes[signer].Env()
		signed := &protocol.SignedResult{Result: r.result, Signature: n.identities[env.Self()].NodeKey.Sign(n.committee.Statements().EncodeResult(r.id))}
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
		e.scheduleRepeat(env, r, signed)
	})
}

// handleShare lets an executor with a quorum of shares push the chunks of its verifiers. It aggregates a wrong result
// only if it has signed that.
func (e *scriptedExecutors) handleShare(executor int, sender peer.ID, share *protocol.DrawShare) {
	committee, r := e.network.committee, e.byID[share.ResultID]
	if r.shares[executor] == nil {
		r.shares[executor] = &bls.Tally{}
	}
	tally := r.shares[executor]
	if !tally.Add(sender.Index, share.Share) || tally.Count() != committee.GetQuorum() {
		return
	}
	if r.draw == nil {
		statement := committee.Statements().EncodeDraw(r.id)
		draw, isValid, invalid := bls.CombineValid(committee.SealKey, committee.ShareKeys, committee.GetQuorum(),
			statement, r.shares[executor].Shares())
		if !isValid {
			e.network.t.Fatalf("nodes %v sent invalid draw shares at height %d", invalid, share.Height)
		}
		r.draw = &draw
	}
	drawn := &aggregation.DrawnResult{
		ID: r.id, Assignment: committee.Sampling().AssignVerifiers(&r.result.Header, *r.draw),
		Tickets:   r.result.MakeTickets(*r.draw),
		Suppliers: e.aggregators[executor].ChooseSuppliers(scheduling.Offers{}, nil),
	}
	drawn.PushChunk = func(chunkIndex int, verifiers []peer.ID) {
		e.nodes[executor].Env().Send(
			&protocol.ChunkPush{Ticket: drawn.Tickets[chunkIndex], IsHedge: true}, verifiers...,
		)
	}
	for chunkIndex, ticket := range drawn.Tickets {
		drawn.WorkDigests = append(drawn.WorkDigests, computeWorkDigest(r.data[chunkIndex]))
		for _, verifier := range scheduling.ListPushed(drawn.Assignment, chunkIndex,
			e.aggregators[executor].CountPushed(drawn.Assignment)) {
			if drawn.Suppliers[verifier].Executor == executor {
				e.nodes[executor].Env().Send(&protocol.ChunkPush{Ticket: ticket},
					peer.ID{Role: peer.Verifier, Index: verifier})
			}
		}
	}
	if r == e.correct[share.Height] || r.signers.Has(executor) {
		e.aggregators[executor].AddResult(drawn)
	}
}

func (e *scriptedExecutors) handleSealed(header *protocol.ResultHeader) {
	for _, aggregator := range e.aggregators {
		aggregator.HandleSealed(header)
	}
}

type verifierBehavior int

const (
	honestVerifier verifierBehavior = iota
	// silentVerifier sends no approval, and deadVerifier no heartbeat either.
	silentVerifier
	deadVerifier
	invalidSignatureVerifier
	wrongTagVerifier
	// colludingVerifier approves wrong chunks too.
	colludingVerifier
	falseChallengeVerifier
	// busyVerifier answers busyTime late.
	busyVerifier
)

// scriptedVerifiers plays all verifiers, which have unlimited cores.
type scriptedVerifiers struct {
	network   *testNetwork
	nodes     []*simulation.Node
	behaviors []verifierBehavior
	// busyPercent is what every verifier reports.
	busyPercent uint8
	// extraBusyTime is added to the delay of each busyVerifier.
	extraBusyTime time.Duration
	// maxExtraDelay, if not 0, delays each answer at random. No answer is then repeated, so that no later copy can
	// repair a missed one.
	maxExtraDelay time.Duration
	// executionCount is the number of chunk executions by all verifiers.
	executionCount int
}

// scriptedTask is one chunk at one verifier. answer is nil during the verification.
type scriptedTask struct {
	requesters bitmap.Bitmap
	isStarted  bool
	answer     node.Message
}

func newScriptedVerifiers(n *testNetwork) *scriptedVerifiers {
	v := &scriptedVerifiers{network: n, behaviors: make([]verifierBehavior, len(n.committee.Verifiers))}
	for _, id := range n.committee.ListIDs(peer.Verifier) {
		v.nodes = append(v.nodes, n.world.AddNode(id, func(env node.Env) error {
			tasks := map[chunkKey]*scriptedTask{}
			node.Handle(env, func(sender peer.ID, push *protocol.ChunkPush) {
				v.runTask(env, tasks, sender, &push.Ticket, nil)
			}, peer.Executor)
			node.Handle(env, func(sender peer.ID, request *protocol.VerifyRequest) {
				v.runTask(env, tasks, sender, &request.Ticket, request)
			}, peer.Executor)
			sendHeartbeat := func() {
				if v.behaviors[id.Index] != deadVerifier {
					env.Send(v.makeReport(id.Index, nil), n.committee.ListIDs(peer.Executor)...)
				}
			}
			env.After(0, sendHeartbeat)
			node.Repeat(env, scheduling.GetReportInterval(n.committee), sendHeartbeat)
			return nil
		}))
	}
	return v
}

func (v *scriptedVerifiers) makeReport(verifier int, approval *protocol.Approval) *protocol.VerifierReport {
	report := &protocol.VerifierReport{BusyPercent: v.busyPercent, Approval: approval}
	for _, executor := range scheduling.ShuffleExecutors(verifier, len(v.network.committee.Executors)) {
		report.Routes = append(report.Routes,
			protocol.ExecutorRoute{Executor: executor, RoundTripMs: uint16(2 * oneWayDelay / time.Millisecond)})
	}
	return report
}

// findApproval returns the approval in message, or nil.
func findApproval(message node.Message) *protocol.Approval {
	report, isReport := message.(*protocol.VerifierReport)
	if isReport {
		return report.Approval
	}
	return nil
}

func (v *scriptedVerifiers) setBehavior(behavior verifierBehavior, verifiers ...int) {
	for _, verifier := range verifiers {
		v.behaviors[verifier] = behavior
	}
}

// runTask handles a push if request is nil.
func (v *scriptedVerifiers) runTask(
	env node.Env, tasks map[chunkKey]*scriptedTask, sender peer.ID, ticket *protocol.ChunkTicket,
	request *protocol.VerifyRequest,
) {
	committee, self := v.network.committee, env.Self().Index
	if v.behaviors[self] == silentVerifier || v.behaviors[self] == deadVerifier {
		return
	}
	key := chunkKey{ticket.Header.ComputeID(), ticket.Proof.Path.Index}
	if tasks[key] == nil {
		tasks[key] = &scriptedTask{}
	}
	task, delay := tasks[key], verifyTime+time.Duration(env.Random().Int64N(int64(verifyTime)))
	if request != nil {
		if findApproval(task.answer) != nil && v.maxExtraDelay == 0 {
			env.Send(task.answer, sender)
		}
		task.requesters.Set(sender.Index)
		if !request.IsRepeated && task.requesters.Count() < committee.GetResultQuorum() {
			return
		}
		delay += 2 * oneWayDelay // The verifier pulls the data.
	}
	if task.isStarted {
		return
	}
	task.isStarted = true
	v.executionCount++
	if v.behaviors[self] == busyVerifier {
		delay += busyTime + v.extraBusyTime
	}
	if v.maxExtraDelay > 0 {
		delay += time.Duration(env.Random().Int64N(int64(v.maxExtraDelay)))
	}
	env.After(delay, func() {
		task.answer = v.computeAnswer(self, ticket)
		if findApproval(task.answer) != nil {
			env.Send(task.answer, committee.ListIDs(peer.Executor)...)
		} else {
			recipients, _ := committee.Combiners().ListChallengeRecipients(ticket.Header.Height)
			env.Send(task.answer, recipients...)
		}
	})
}

func (v *scriptedVerifiers) computeAnswer(verifier int, ticket *protocol.ChunkTicket) node.Message {
	committee, identity := v.network.committee, v.network.identities[peer.ID{Role: peer.Verifier, Index: verifier}]
	resultID, chunkIndex, behavior := ticket.Header.ComputeID(), ticket.Proof.Path.Index, v.behaviors[verifier]
	data := v.network.executors.byID[resultID].data[chunkIndex]
	if behavior == falseChallengeVerifier || (data[0] != 0 && behavior != colludingVerifier) {
		signature := identity.NodeKey.Sign(committee.Statements().EncodeChallenge(resultID, chunkIndex))
		return &protocol.Challenge{Ticket: *ticket, Data: data, Challenger: protocol.NodeSignature{Index: verifier, Signature: signature}}
	}
	tag, statement := protocol.ComputeTag(computeWorkDigest(data), verifier), committee.Sampling().MakeApprovalStatement(ticket, verifier)
	if behavior == wrongTagVerifier {
		tag[0] ^= 1
	}
	if behavior == invalidSignatureVerifier {
		statement[0] ^= 1
	}
	signature := identity.VoteKey.Sign(statement)
	return v.makeReport(verifier, &protocol.Approval{
		Height: ticket.Header.Height, ResultID: resultID, ChunkIndex: chunkIndex, Signature: signature, Hint: signature.ComputeHint(),
		Tag: tag, TagSignature: identity.NodeKey.Sign(committee.Statements().EncodeTag(resultID, chunkIndex, tag)),
	})
}
