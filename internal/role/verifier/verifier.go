package verifier

import (
	"runtime"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/ledger/scheduling"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/selector"
	"github.com/remint/remint/internal/runtime/trace"
	"github.com/remint/remint/internal/wire"
	"github.com/remint/remint/internal/wire/bitmap"
)

const (
	// One verification uses all cores, so a second would delay the first and finish no sooner itself.
	// It starts only behind a backlog of overlapBacklog tasks, to fill the serial phases of the first.
	overlapBacklog = 4
	// maxSyncWait is how long the next verification waits for the last answer to be synced and sent.
	// Each of those steps could otherwise wait for the Go scheduler to preempt the contract work.
	maxSyncWait = 5 * time.Millisecond
	// An executor's hedges may add hedgeShare to the planned checks that it pushes, and hedgeBurst at the onset of an
	// outage (I14). Further ones need f+1 requests.
	hedgeShare, hedgeBurst = 1.0 / 8, 16
	// challengeRepeatDelay exceeds the time in which consensus nodes decide and forward a challenge.
	challengeRepeatDelay = time.Second
)

// Config configures a Verifier.
type Config struct {
	Application execution.Application
	Committee   *protocol.Committee
	Identity    protocol.Identity
}

// Verifier is a running verifier.
type Verifier struct {
	env    node.Env
	config Config
	// verifyChunk is execution.VerifyChunk, except in tests and Byzantine verifiers.
	verifyChunk func(execution.Application, *protocol.Committee, *protocol.ResultHeader, *protocol.Chunk, []byte) (protocol.Hash, error)

	suppliers *supplierChoice
	busy      busyMeter
	reporter  *reporter
	intake    *intake
	queue     *taskQueue
	answers   *answerLog
	// hedges is indexed by executor.
	hedges []*selector.HedgeBudget
	// runningCount is the number of verifications in progress.
	runningCount int
	// checkDuration is that of the latest finished verification, divided among those that overlapped it.
	checkDuration time.Duration
	// checkStartedAt is the start of the latest verification.
	checkStartedAt time.Time
	// relayingExecutors holds the executors whose workers may push.
	relayingExecutors bitmap.Bitmap

	chunks, transactions, challenges, pulls                    prometheus.Counter
	pushTimer, intakeTimer, queueTimer, verifyTimer, syncTimer node.StageTimer
}

// Start starts a verifier.
func Start(env node.Env, config Config) (*Verifier, error) {
	answers, err := openAnswerLog(env, config.Committee)
	if err != nil {
		return nil, err
	}
	v := &Verifier{
		env: env, config: config, verifyChunk: execution.VerifyChunk, answers: answers,
		queue: newTaskQueue(env, config.Committee), suppliers: newSupplierChoice(env, config.Committee),
		busy:         busyMeter{window: scheduling.GetReportInterval(config.Committee)},
		chunks:       node.NewCounter(env, "remint_verifier_chunks_total", "Chunks verified."),
		transactions: node.NewCounter(env, "remint_verifier_transactions_total", "Transactions in the chunks verified."),
		challenges:   node.NewCounter(env, "remint_verifier_challenges_total", "Chunks found wrong."),
		pulls:        node.NewCounter(env, "remint_verifier_chunk_requests_total", "Requests for chunk data."),
		pushTimer:    node.NewStageTimer(env, "block_to_push"),
		intakeTimer:  node.NewStageTimer(env, "verifier_intake"),
		syncTimer:    node.NewStageTimer(env, "verifier_sync"),
		queueTimer:   node.NewStageTimer(env, "verifier_queue"),
		verifyTimer:  node.NewStageTimer(env, "verifier_verify"),
	}
	for range config.Committee.Executors {
		v.hedges = append(v.hedges, selector.NewHedgeBudget(hedgeShare, hedgeBurst))
	}
	v.reporter = startReporter(env, config.Committee, v.suppliers, v.makeReport)
	v.intake = newIntake(env, config.Committee, v.suppliers.eject)
	node.Handle(env, v.handlePush, peer.Executor)
	node.Handle(env, v.handleRelayOffer, peer.Executor)
	node.Handle(env, v.handleRelayedPush, peer.Worker)
	node.Handle(env, v.handleRequest, peer.Executor)
	node.Handle(env, v.handleChunkReply, peer.Executor)
	return v, nil
}

func (v *Verifier) makeReport() protocol.VerifierReport {
	now, checkDuration := v.env.Now(), v.checkDuration
	if v.runningCount > 0 {
		checkDuration = max(checkDuration, now.Sub(v.checkStartedAt)/time.Duration(v.runningCount))
	}
	return protocol.VerifierReport{
		Routes: v.suppliers.routes, BusyPercent: v.busy.getPercent(now),
		CheckMs: encodeMs(checkDuration), BacklogMs: encodeMs(time.Duration(v.queue.countUnanswered()) * checkDuration),
	}
}

func (v *Verifier) handlePush(sender peer.ID, push *protocol.ChunkPush) {
	key := makeChunkKey(&push.Ticket)
	known := v.queue.get(key)
	isDuplicate := known != nil && known.isPushed && !push.IsHedge
	if v.answers.get(key) != nil || isDuplicate || v.queue.isStale(push.Ticket.Header.Height) {
		return
	}
	receivedAt := v.env.Now()
	trace.Record(v.env, trace.ChunkReceived, push.Ticket.Header.Height, "chunk", key.ChunkIndex, "supplier", sender.Index)
	v.pushTimer.Observe(receivedAt.Sub(time.UnixMilli(int64(push.Ticket.Header.TimeMs))))
	v.intake.checkPush(sender, push, func(position samplePosition) {
		if v.answers.get(key) != nil {
			return
		}
		v.intakeTimer.Observe(v.env.Now().Sub(receivedAt))
		t := v.queue.add(key, &push.Ticket, position, sender)
		if !t.isPushed && position == positionPlanned {
			v.suppliers.recordPush(sender)
			v.hedges[sender.Index].Earn(1)
		}
		if push.IsHedge && v.queue.getPriority(t) != priorityNeeded {
			t.isHedge = v.hedges[sender.Index].Spend(1)
		}
		t.isPushed = true
		t.setData(push.Data, v.env.Now())
		v.scheduleTasks()
	})
}

func (v *Verifier) handleRequest(sender peer.ID, request *protocol.VerifyRequest) {
	key := makeChunkKey(&request.Ticket)
	accept := func(position samplePosition) {
		if v.repeatApproval(key, sender) {
			return
		}
		t := v.queue.add(key, &request.Ticket, position, sender)
		if !t.requesters.Has(sender.Index) {
			t.namedSuppliers = append(t.namedSuppliers, request.Supplier)
		}
		t.requesters.Set(sender.Index)
		t.isRepeated = t.isRepeated || request.IsRepeated
		v.scheduleTasks()
	}
	known := v.queue.get(key)
	switch {
	case v.repeatApproval(key, sender) || v.queue.isStale(request.Ticket.Header.Height):
	case known != nil:
		accept(known.position)
	default:
		v.intake.checkRequest(sender, &request.Ticket, accept)
	}
}

// repeatApproval reports whether the chunk with key is answered, and sends its approval to requester.
func (v *Verifier) repeatApproval(key chunkKey, requester peer.ID) bool {
	answer := v.answers.get(key)
	if answer != nil && answer.approval != nil {
		v.reporter.sendApproval(answer.approval, requester)
	}
	return answer != nil
}

// scheduleTasks enforces the bounds of the queue, and starts the verifications and pulls that fit.
func (v *Verifier) scheduleTasks() {
	v.queue.shedTasks()
	for v.runningCount == 0 || v.runningCount == 1 && v.queue.countReady() >= overlapBacklog {
		t := v.queue.takeReady()
		if t == nil {
			break
		}
		v.runTask(t)
	}
	for _, t := range v.queue.takePullable() {
		t.sources = v.suppliers.listSources(t.requesters, t.position == positionPlanned)
		v.pullData(t)
	}
}

func (v *Verifier) runTask(t *task) {
	v.runningCount++
	startedAt, isNeeded := v.env.Now(), v.queue.getPriority(t) == priorityNeeded
	v.checkStartedAt = startedAt
	if isNeeded {
		v.busy.addChecks(startedAt, 1)
	}
	v.queueTimer.Observe(startedAt.Sub(t.readyAt))
	var approval *protocol.Approval
	var challenge *protocol.Challenge
	v.env.Go(func() {
		runtime.Gosched() // The writers of the previous answer run first.
		approval, challenge = v.computeAnswer(t.key, &t.ticket, t.data)
	}, func() {
		t.data = nil
		finishedAt := v.env.Now()
		v.checkDuration = finishedAt.Sub(startedAt) / time.Duration(v.runningCount)
		v.verifyTimer.Observe(finishedAt.Sub(startedAt))
		if isNeeded {
			v.busy.addChecks(finishedAt, -1)
		}
		releaseSlot := sync.OnceFunc(func() {
			v.runningCount--
			v.scheduleTasks()
		})
		cancelTimer := v.env.After(maxSyncWait, releaseSlot)
		v.answers.add(&t.ticket, approval, func() {
			v.syncTimer.Observe(v.env.Now().Sub(finishedAt))
			trace.Record(v.env, trace.ChunkAnswered, t.getHeight(), "chunk", t.key.ChunkIndex, "is_pushed", t.isPushed,
				"queue", startedAt.Sub(t.readyAt), "verify", finishedAt.Sub(startedAt))
			v.queue.remove(t)
			if t.position == positionPlanned && !t.isPushed {
				v.suppliers.recordMissingPush(t.namedSuppliers)
			}
			if approval != nil {
				v.reporter.broadcast(approval)
			} else {
				v.sendChallenge(challenge)
			}
			cancelTimer()
			releaseSlot()
			v.scheduleTasks()
		})
	})
}

// sendChallenge sends challenge to a few consensus nodes, which forward it. They may all be faulty, so it later goes to
// f+1 nodes, which ignore it if they have a verdict by then.
func (v *Verifier) sendChallenge(challenge *protocol.Challenge) {
	first, later := v.config.Committee.ListChallengeRecipients(challenge.Ticket.Header.Height)
	v.env.Send(challenge, first...)
	v.env.After(challengeRepeatDelay, func() { v.env.Send(challenge, later...) })
}

// computeAnswer returns either an approval or a challenge. It runs off the loop.
func (v *Verifier) computeAnswer(
	key chunkKey, ticket *protocol.ChunkTicket, data []byte,
) (*protocol.Approval, *protocol.Challenge) {
	committee, self := v.config.Committee, v.env.Self().Index
	workDigest, err := v.verifyChunk(v.config.Application, committee, &ticket.Header, &ticket.Proof.Chunk, data)
	v.chunks.Inc()
	if decoded := new(protocol.ChunkData); wire.Decode(data, decoded) == nil {
		v.transactions.Add(float64(max(protocol.NewChunkRange(decoded.Trim, decoded.Batches).CountTransactions(), 0)))
	}
	if err == nil {
		return signApproval(v.config, ticket, self, protocol.ComputeTag(workDigest, self)), nil
	}
	v.challenges.Inc()
	v.env.Logger().Warn("challenging a chunk", "height", ticket.Header.Height, "chunk", key.ChunkIndex, "error", err)
	signature := v.config.Identity.NodeKey.Sign(committee.MakeChallengeStatement(key.ResultID, key.ChunkIndex))
	challenger := protocol.NodeSignature{Index: self, Signature: signature}
	return nil, &protocol.Challenge{Ticket: *ticket, Data: data, Challenger: challenger}
}

func signApproval(config Config, ticket *protocol.ChunkTicket, self int, tag protocol.Hash) *protocol.Approval {
	key := makeChunkKey(ticket)
	signature := config.Identity.VoteKey.Sign(config.Committee.MakeApprovalStatement(ticket, self))
	return &protocol.Approval{
		Height: ticket.Header.Height, ResultID: key.ResultID, ChunkIndex: key.ChunkIndex, Signature: signature, Hint: signature.ComputeHint(), Tag: tag,
		TagSignature: config.Identity.NodeKey.Sign(config.Committee.MakeTagStatement(key.ResultID, key.ChunkIndex, tag)),
	}
}
