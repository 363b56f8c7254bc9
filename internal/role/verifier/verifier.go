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
	"github.com/remint/remint/internal/runtime/cache"
	"github.com/remint/remint/internal/runtime/node"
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

	choice   *supplierChoice
	load     loadMeter
	reporter *reporter
	intake   *intake
	queue    *taskQueue
	answers  *answerLog
	declined *cache.FIFO[chunkKey, *task]
	// timeLimit is that of the latest valid push. A request carries none, so that a faulty one causes no Decline.
	timeLimit      time.Duration
	isListedAsSlow bool
	// runningCount is the number of verifications in progress.
	runningCount int
	// isCheckingSeal is true while a seal that would end waiting tasks is verified.
	isCheckingSeal bool
	// relayingExecutors holds the executors whose workers may push.
	relayingExecutors bitmap.Bitmap

	chunks, transactions, challenges, pulls, declines          prometheus.Counter
	pushTimer, intakeTimer, queueTimer, verifyTimer, syncTimer node.StageTimer
}

// Start starts a verifier.
func Start(env node.Env, config Config) (*Verifier, error) {
	answers, err := openAnswerLog(env, config.Committee.Epoch)
	if err != nil {
		return nil, err
	}
	v := &Verifier{
		env: env, config: config, verifyChunk: execution.VerifyChunk, answers: answers, queue: newTaskQueue(env),
		choice: newSupplierChoice(env, config.Committee), load: newLoadMeter(config.Committee), declined: cache.NewFIFO[chunkKey, *task](maxDeclinedBytes),
		declines:     node.NewCounter(env, "remint_verifier_declined_chunks_total", "Chunks that this verifier could not answer in time."),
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
	v.reporter = startReporter(env, config.Committee, v.makeReport)
	v.intake = newIntake(env, config.Committee, v.choice.recordInvalidMessage)
	node.Handle(env, v.handlePush, peer.Executor)
	node.Handle(env, v.handleRelayOffer, peer.Executor)
	node.Handle(env, v.handleRelayedPush, peer.Worker)
	node.Handle(env, v.handleRequest, peer.Consensus)
	node.Handle(env, v.handleChunkReply, peer.Executor)
	return v, nil
}

func (v *Verifier) makeReport() protocol.VerifierReport {
	report := v.load.makeReport(v.env.Now(), v.queue.countReady())
	report.SupplierRank, report.IsListedAsSlow = uint16(v.choice.getRank()), v.isListedAsSlow
	return report
}

func (v *Verifier) handlePush(sender peer.ID, push *protocol.ChunkPush) {
	key := makeChunkKey(&push.Ticket)
	v.dropSealedTasks(sender, &push.Seal)
	if t := v.queue.get(key); v.answers.get(key) != nil || v.declined.Get(key) != nil || t != nil && t.isPushed {
		return
	}
	receivedAt := v.env.Now()
	// No chunk counts on a slow verifier. It verifies one at a time, to measure its speed.
	if v.isListedAsSlow = push.Slow.Has(v.env.Self().Index); v.isListedAsSlow && v.runningCount > 0 {
		return
	}
	trace.Record(v.env, trace.ChunkReceived, push.Ticket.Header.Height, "chunk", key.ChunkIndex, "supplier", sender.Index)
	v.pushTimer.Observe(receivedAt.Sub(time.UnixMilli(int64(push.Ticket.Header.TimeMs))))
	v.intake.checkPush(sender, push, func(isInBase bool) {
		if v.choice.recordPush(sender); v.answers.get(key) == nil {
			v.load.recordIntake(v.env.Now().Sub(receivedAt))
			v.intakeTimer.Observe(v.env.Now().Sub(receivedAt))
			t := v.queue.add(key, &push.Ticket, sender)
			t.isPushed, t.isRegular, t.substitutes = true, isInBase || sender == v.choice.getPreferred(), push.Substitutes
			v.timeLimit = scheduling.ClampTimeLimit(v.config.Committee, push.TimeLimitMs, v.load.usualTime)
			v.acceptData(t, push.Data)
			v.scheduleTasks()
		}
	})
}

// dropSealedTasks removes the waiting tasks that seal makes useless. It costs a pairing only if
// there are any.
func (v *Verifier) dropSealedTasks(sender peer.ID, seal *protocol.Seal) {
	if v.isCheckingSeal || !v.intake.admits(sender) || !v.queue.hasWaitingTask(seal.Header.Height) {
		return
	}
	v.isCheckingSeal = true
	v.intake.checkSeal(sender, seal, func(isValid bool) {
		if v.isCheckingSeal = false; isValid {
			// The aggregators would otherwise count these tasks as failures.
			for _, t := range v.queue.dropTasks(func(t *task) bool { return t.getHeight() <= seal.Header.Height }) {
				v.sendDecline(t)
			}
			v.scheduleTasks()
		}
	})
}

func (v *Verifier) handleRequest(sender peer.ID, request *protocol.VerifyRequest) {
	key := makeChunkKey(&request.Ticket)
	if v.repeatAnswer(key, sender, request.IsRequired) {
		return
	}
	v.intake.checkRequest(sender, &request.Ticket, func(isInBase bool) {
		if !v.repeatAnswer(key, sender, request.IsRequired) {
			t := v.queue.add(key, &request.Ticket, sender)
			t.isPushOverdue = t.isPushOverdue || isInBase && request.IsPushOverdue
			if request.IsRequired {
				v.requireTask(t)
			}
			v.scheduleTasks()
		}
	})
}

func (v *Verifier) repeatAnswer(key chunkKey, requester peer.ID, isRequired bool) bool {
	answer := v.answers.get(key)
	if declined := v.declined.Get(key); answer == nil && declined != nil && !isRequired && v.queue.get(key) == nil {
		answer = declined.makeDecline()
	}
	if answer != nil {
		v.env.Send(answer, requester)
	}
	return answer != nil
}

// scheduleTasks enforces the bounds of the queue, and starts the verifications and pulls that fit.
func (v *Verifier) scheduleTasks() {
	v.queue.shedTasks()
	v.declineLateTasks()
	for v.runningCount == 0 || v.runningCount == 1 && v.queue.countReady() >= overlapBacklog {
		t := v.queue.takeReady()
		if t == nil {
			break
		}
		v.runTask(t)
	}
	for _, t := range v.queue.takePullable() {
		t.sources = v.choice.listSources(t.isPushOverdue)
		v.pullData(t)
	}
}

func (v *Verifier) runTask(t *task) {
	v.runningCount++
	startedAt := v.env.Now()
	v.load.startVerification(startedAt, len(t.data))
	v.queueTimer.Observe(v.env.Now().Sub(t.readyAt))
	v.env.Logger().Debug("verifying a chunk", "height", t.getHeight(), "chunk", t.key.ChunkIndex, "senders", t.senders,
		"pulled_from", t.asked, "data_wait", t.readyAt.Sub(t.addedAt), "queue_wait", v.env.Now().Sub(t.readyAt))
	var answer node.Message
	v.env.Go(func() {
		runtime.Gosched() // The writers of the previous answer run first.
		answer = v.computeAnswer(t.key, &t.ticket, t.data)
	}, func() {
		t.data, t.deadline = nil, time.Time{}
		finishedAt := v.env.Now()
		v.verifyTimer.Observe(finishedAt.Sub(startedAt))
		v.load.finishVerification(finishedAt)
		releaseSlot := sync.OnceFunc(func() {
			v.runningCount--
			v.scheduleTasks()
		})
		cancelTimer := v.env.After(maxSyncWait, releaseSlot)
		v.answers.add(t.key, answer, func() {
			v.syncTimer.Observe(v.env.Now().Sub(finishedAt))
			trace.Record(v.env, trace.ChunkAnswered, t.getHeight(), "chunk", t.key.ChunkIndex, "is_pushed", t.isPushed,
				"queue", startedAt.Sub(t.readyAt), "verify", finishedAt.Sub(startedAt))
			v.queue.remove(t)
			v.env.Send(answer, listRecipients(v.config.Committee, t.getHeight(), t.substitutes, t.senders)...)
			if t.isPushOverdue && !t.isPushed {
				v.choice.recordMissingPush(t.ticket.Header.TimeMs)
			}
			cancelTimer()
			releaseSlot()
			v.scheduleTasks()
		})
	})
}

// computeAnswer runs off the loop.
func (v *Verifier) computeAnswer(key chunkKey, ticket *protocol.ChunkTicket, data []byte) node.Message {
	committee, self := v.config.Committee, v.env.Self().Index
	workDigest, err := v.verifyChunk(v.config.Application, committee, &ticket.Header, &ticket.Proof.Chunk, data)
	v.chunks.Inc()
	if decoded := new(protocol.ChunkData); wire.Decode(data, decoded) == nil {
		v.transactions.Add(float64(max(protocol.NewChunkRange(decoded.Trim, decoded.Batches).CountTransactions(), 0)))
	}
	if err == nil {
		return signApproval(v.config, ticket, self, protocol.ComputeTag(workDigest, self))
	}
	v.challenges.Inc()
	v.env.Logger().Warn("challenging a chunk", "height", ticket.Header.Height, "chunk", key.ChunkIndex, "error", err)
	signature := v.config.Identity.NodeKey.Sign(committee.MakeChallengeStatement(key.ResultID, key.ChunkIndex))
	return &protocol.Challenge{Ticket: *ticket, Data: data, Challenger: protocol.NodeSignature{Index: self, Signature: signature}}
}

func signApproval(config Config, ticket *protocol.ChunkTicket, self int, tag protocol.Hash) *protocol.Approval {
	key := makeChunkKey(ticket)
	signature := config.Identity.VoteKey.Sign(config.Committee.MakeApprovalStatement(ticket, self))
	return &protocol.Approval{
		Height: ticket.Header.Height, ResultID: key.ResultID, ChunkIndex: key.ChunkIndex, Signature: signature, Hint: signature.ComputeHint(), Tag: tag,
		TagSignature: config.Identity.NodeKey.Sign(config.Committee.MakeTagStatement(key.ResultID, key.ChunkIndex, tag)),
	}
}

// listRecipients returns the first aggregators of height and the other consensus nodes in senders.
func listRecipients(committee *protocol.Committee, height uint64, substitutes bitmap.Bitmap, senders []peer.ID) []peer.ID {
	recipients := scheduling.ListFirstAggregators(committee, height, substitutes)
	for _, sender := range senders {
		if sender.Role == peer.Consensus {
			recipients = appendUnique(recipients, sender)
		}
	}
	return recipients
}
