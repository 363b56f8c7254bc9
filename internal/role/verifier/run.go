package verifier

import (
	"runtime"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/trace"
	"github.com/remint/remint/internal/wire"
)

// challengeRepeatDelay exceeds the time in which consensus nodes decide and forward a challenge.
const challengeRepeatDelay = time.Second

// run is one execution of a chunk. An early run starts before its ticket is verified, and is discarded unless a task
// takes it.
type run struct {
	// finishedAt is zero until either approval or challenge is set, or the ticket has turned out invalid.
	startedAt, finishedAt time.Time
	approval              *protocol.Approval
	challenge             *protocol.Challenge
	onFinished            func()
}

// startRun executes a chunk off the loop. It signs an answer only after checkPush has returned nil.
func (v *Verifier) startRun(ticket *protocol.ChunkTicket, data []byte, checkPush func() error) *run {
	r := &run{startedAt: v.env.Now(), onFinished: func() {}}
	v.runningCount++
	v.checkStartedAt = r.startedAt
	v.env.Go(func() {
		runtime.Gosched() // The writers of the previous answer run first.
		workDigest, err := v.executeChunk(ticket, data)
		if checkPush() == nil {
			r.approval, r.challenge = v.signAnswer(ticket, data, workDigest, err)
		}
	}, func() {
		r.finishedAt = v.env.Now()
		v.checkDuration = r.finishedAt.Sub(r.startedAt) / time.Duration(v.runningCount)
		v.verifyTimer.Observe(r.finishedAt.Sub(r.startedAt))
		v.runningCount--
		r.onFinished()
		v.scheduleTasks()
	})
	return r
}

// startTask answers t when r has finished, and its answer and the draw are synced (I4, I18).
func (v *Verifier) startTask(t *task, r *run) {
	isNeeded := v.queue.getPriority(t) == priorityNeeded
	if isNeeded {
		v.busy.addChecks(v.env.Now(), 1)
	}
	r.onFinished = func() {
		if t.data = nil; isNeeded {
			v.busy.addChecks(v.env.Now(), -1)
		}
		v.answers.add(&t.ticket, r.approval, func() { v.sendAnswer(t, r) })
	}
	if !r.finishedAt.IsZero() {
		r.onFinished()
	}
}

func (v *Verifier) sendAnswer(t *task, r *run) {
	queueDuration := max(r.startedAt.Sub(t.readyAt), 0)
	v.queueTimer.Observe(queueDuration)
	v.syncDuration = v.env.Now().Sub(r.finishedAt)
	v.syncTimer.Observe(v.syncDuration)
	trace.Record(v.env, trace.ChunkAnswered, t.getHeight(), "chunk", t.key.ChunkIndex, "is_pushed", t.isPushed,
		"queue", queueDuration, "verify", r.finishedAt.Sub(r.startedAt))
	v.queue.remove(t)
	if t.position == positionPlanned && !t.isPushed {
		for _, supplier := range v.suppliers.recordMissingPush(t.namedSuppliers) {
			v.relays.revokeRoutes(supplier)
		}
	}
	if r.approval != nil {
		v.reporter.broadcast(r.approval)
	} else {
		v.sendChallenge(r.challenge)
	}
	v.scheduleTasks()
}

// sendChallenge sends challenge to a few consensus nodes, which forward it. They may all be faulty, so it later goes to
// f+1 nodes, which ignore it if they have a verdict by then.
func (v *Verifier) sendChallenge(challenge *protocol.Challenge) {
	first, later := v.config.Committee.Combiners().ListChallengeRecipients(challenge.Ticket.Header.Height)
	v.env.Send(challenge, first...)
	v.env.After(challengeRepeatDelay, func() { v.env.Send(challenge, later...) })
}

// executeChunk runs off the loop.
func (v *Verifier) executeChunk(ticket *protocol.ChunkTicket, data []byte) (workDigest protocol.Hash, err error) {
	v.chunks.Inc()
	if decoded := new(protocol.ChunkData); wire.Decode(data, decoded) == nil {
		v.transactions.Add(float64(max(protocol.NewChunkRange(decoded.Trim, decoded.Batches).CountTransactions(), 0)))
	}
	return v.verifyChunk(v.config.Application, v.config.Committee, &ticket.Header, &ticket.Proof.Chunk, data)
}

// signAnswer returns an approval if executionErr is nil, and otherwise a challenge. It runs off the loop.
func (v *Verifier) signAnswer(
	ticket *protocol.ChunkTicket, data []byte, workDigest protocol.Hash, executionErr error,
) (*protocol.Approval, *protocol.Challenge) {
	key, self := makeChunkKey(ticket), v.env.Self().Index
	if executionErr == nil {
		return signApproval(v.config, ticket, self, protocol.ComputeTag(workDigest, self)), nil
	}
	v.challenges.Inc()
	v.env.Logger().Warn("challenging a chunk", "height", ticket.Header.Height, "chunk", key.ChunkIndex, "error", executionErr)
	signature := v.config.Identity.NodeKey.Sign(v.config.Committee.Statements().EncodeChallenge(key.ResultID, key.ChunkIndex))
	challenger := protocol.NodeSignature{Index: self, Signature: signature}
	return nil, &protocol.Challenge{Ticket: *ticket, Data: data, Challenger: challenger}
}

func signApproval(config Config, ticket *protocol.ChunkTicket, self int, tag protocol.Hash) *protocol.Approval {
	key := makeChunkKey(ticket)
	signature := config.Identity.VoteKey.Sign(config.Committee.Sampling().MakeApprovalStatement(ticket, self))
	return &protocol.Approval{
		Height: ticket.Header.Height, ResultID: key.ResultID, ChunkIndex: key.ChunkIndex, Signature: signature, Hint: signature.ComputeHint(), Tag: tag,
		TagSignature: config.Identity.NodeKey.Sign(config.Committee.Statements().EncodeTag(key.ResultID, key.ChunkIndex, tag)),
	}
}
