package verifier

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/ledger/scheduling"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/selector"
	"github.com/remint/remint/internal/runtime/trace"
	"github.com/remint/remint/internal/wire/bitmap"
)

const (
	// One verification uses all cores, so a second would delay the first and finish no sooner itself.
	// It starts only behind a backlog of overlapBacklog tasks, to fill the serial phases of the first.
	overlapBacklog = 4
	// An executor's hedges may add hedgeShare to the planned checks that it pushes, and hedgeBurst at the onset of an
	// outage (I14). Further ones need f+1 requests.
	hedgeShare, hedgeBurst = 1.0 / 4, 16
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
	relays    *relayTable
	intake    *intake
	queue     *taskQueue
	answers   *answerLog
	// hedges is indexed by executor.
	hedges []*selector.HedgeBudget
	// runningCount is the number of verifications in progress.
	runningCount int
	// checkDuration is that of the latest finished verification, divided among those that overlapped it.
	checkDuration time.Duration
	// syncDuration is the time from the end of the latest answered verification to its answer.
	syncDuration time.Duration
	// checkStartedAt is the start of the latest verification.
	checkStartedAt time.Time
	// usefulSuppliers holds the executors whose last push was the first copy of a chunk that needed a run. Their next
	// one may start early, so each check permits at most one wasted run (I14).
	usefulSuppliers bitmap.Bitmap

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
	v.relays = startRelayTable(env, config.Committee, v.handlePush)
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
		// A sync delays its own answer, but not the next verification.
		CheckMs:   encodeMs(checkDuration + v.syncDuration),
		BacklogMs: encodeMs(time.Duration(v.queue.countUnanswered()) * checkDuration),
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
	mayStartEarly := v.usefulSuppliers.Has(sender.Index) && known == nil && !push.IsHedge && v.runningCount == 0
	v.usefulSuppliers = v.usefulSuppliers.Without(bitmap.New(sender.Index))
	var early *run
	checkTicket := v.intake.checkPush(sender, push, func(position samplePosition) {
		if v.answers.get(key) != nil {
			return
		}
		v.intakeTimer.Observe(v.env.Now().Sub(receivedAt))
		t := v.queue.add(key, &push.Ticket, position, sender)
		if !t.isPushed && position == positionPlanned {
			v.suppliers.recordPush()
			v.hedges[sender.Index].Earn(1)
		}
		if push.IsHedge && v.queue.getPriority(t) != priorityNeeded {
			t.isHedge = v.hedges[sender.Index].Spend(1)
		}
		isFirstCopy := !t.hasData()
		t.isPushed = true
		t.setData(push.Data, v.env.Now())
		if v.queue.getPriority(t) != priorityDormant {
			if isFirstCopy {
				v.usefulSuppliers.Set(sender.Index)
			}
			if early != nil && t.isReady() {
				t.phase = phaseStarted
				v.startTask(t, early)
			}
		}
		v.scheduleTasks()
	})
	if mayStartEarly && checkTicket != nil {
		early = v.startRun(&push.Ticket, push.Data, checkTicket)
	}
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
		v.startTask(t, v.startRun(&t.ticket, t.data, func() error { return nil }))
	}
	for _, t := range v.queue.takePullable() {
		t.sources = v.suppliers.listSources(t.requesters)
		v.pullData(t)
	}
}
