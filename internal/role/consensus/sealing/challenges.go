package sealing

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/cache"
	"github.com/remint/remint/internal/runtime/node"
)

const (
	// maxForwardedChallenges bounds the queued challenges from one consensus node. A verifier has one.
	maxForwardedChallenges = 8
	maxChallengeBytes      = 32 << 20
	maxVerdicts            = 1024
	// minChallengeInterval is the least idle time between two challenges.
	minChallengeInterval = 5 * time.Millisecond
)

type chunkKey struct {
	resultID   protocol.Hash
	chunkIndex int
}

type verdict uint8

const (
	verdictNone verdict = iota // The chunk was not executed.
	verdictCorrect
	verdictWrong
)

type queuedChallenge struct {
	sender    peer.ID
	key       chunkKey
	challenge *protocol.Challenge
}

// challengeQueue decides challenges one at a time, with at most half of one core. Nothing waits
// for it: an open challenge delays no share, vote or seal.
type challengeQueue struct {
	*localNode
	*chainPosition
	decisions   *decisionPool
	application execution.Application
	disputes    *disputeRules
	// onWrongChunk is called with each verdict that a chunk at height is wrong.
	onWrongChunk func(height uint64, key chunkKey)
	// verifyChunk is execution.VerifyChunk, except in tests.
	verifyChunk func(execution.Application, *protocol.Committee, *protocol.ResultHeader, *protocol.Chunk, []byte) (protocol.Hash, error)

	queue        []queuedChallenge
	queuedBytes  int
	senderCounts map[peer.ID]int
	running      bool
	verdicts     *cache.FIFO[chunkKey, verdict]
}

func newChallengeQueue(
	disputes *disputeRules, decisions *decisionPool, application execution.Application,
	onWrongChunk func(uint64, chunkKey),
) *challengeQueue {
	q := &challengeQueue{
		localNode: disputes.localNode, chainPosition: &disputes.chainPosition, disputes: disputes, decisions: decisions,
		onWrongChunk: onWrongChunk, application: application, verifyChunk: execution.VerifyChunk,
		senderCounts: map[peer.ID]int{}, verdicts: cache.NewFIFO[chunkKey, verdict](maxVerdicts),
	}
	node.Handle(q.env, q.handleChallenge, peer.Verifier, peer.Consensus)
	return q
}

func (q *challengeQueue) handleChallenge(sender peer.ID, challenge *protocol.Challenge) {
	limit := maxForwardedChallenges
	if sender.Role == peer.Verifier {
		limit = 1
		if challenge.Challenger.Index != sender.Index {
			return
		}
	}
	ticket := &challenge.Ticket
	entry := queuedChallenge{sender: sender, key: chunkKey{ticket.Header.ComputeID(), ticket.Proof.Path.Index}, challenge: challenge}
	if q.senderCounts[sender] >= limit || q.queuedBytes+len(challenge.Data) > maxChallengeBytes || !q.isOpen(entry) {
		return
	}
	q.senderCounts[sender]++
	q.queuedBytes += len(challenge.Data)
	q.queue = append(q.queue, entry)
	if !q.running {
		q.decideNext()
	}
}

func (q *challengeQueue) isChunkWrong(key chunkKey) bool { return q.verdicts.Get(key) == verdictWrong }

// isOpen reports whether deciding entry can change anything.
func (q *challengeQueue) isOpen(entry queuedChallenge) bool {
	challenger := entry.challenge.Challenger.Index
	if q.faulty.hasPeer(entry.sender) || q.tip.ChainState.ConvictedVerifiers.Has(challenger) || q.verdicts.Get(entry.key) == verdictWrong ||
		q.decisions.hasVoted(protocol.Decision{Kind: protocol.ConvictFalseChallenge, Index: challenger}) {
		return false
	}
	// One wrong chunk refutes a result. Forwarded ones are still executed, to convict their approvers.
	return entry.sender.Role == peer.Consensus ||
		!q.disputes.isRefuted(entry.challenge.Ticket.Header.Height, entry.key.resultID)
}

// lacksData reports whether entry was forwarded without its data, and this node has no verdict that replaces it.
func (q *challengeQueue) lacksData(entry queuedChallenge) bool {
	isOmitted := len(entry.challenge.Data) == 0 && protocol.HashChunkData(nil) != entry.challenge.Ticket.Proof.Chunk.DataHash
	return entry.sender.Role == peer.Consensus && isOmitted && q.verdicts.Get(entry.key) != verdictCorrect
}

func (q *challengeQueue) decideNext() {
	for len(q.queue) > 0 {
		entry := q.queue[0]
		q.queue = slices.Delete(q.queue, 0, 1)
		q.senderCounts[entry.sender]--
		q.queuedBytes -= len(entry.challenge.Data)
		if !q.isOpen(entry) || q.lacksData(entry) {
			continue
		}
		q.running = true
		startedAt, known := q.env.Now(), q.verdicts.Get(entry.key)
		var outcome verdict
		q.env.Go(func() { outcome = q.judgeChallenge(entry, known) }, func() {
			q.applyVerdict(entry, outcome)
			q.env.After(max(q.env.Now().Sub(startedAt), minChallengeInterval), q.decideNext)
		})
		return
	}
	q.running = false
}

// judgeChallenge runs off the event loop. It returns verdictNone for a challenge that is not
// signed, not about a drawn chunk or without the committed data, which a chunk known to be correct does not need.
func (q *challengeQueue) judgeChallenge(entry queuedChallenge, known verdict) verdict {
	committee, challenge, ticket := q.committee, entry.challenge, &entry.challenge.Ticket
	challenger := peer.ID{Role: peer.Verifier, Index: challenge.Challenger.Index}
	statement := committee.Statements().EncodeChallenge(entry.key.resultID, entry.key.chunkIndex)
	if !committee.Signatures().VerifyNodeSignature(challenger, statement, challenge.Challenger.Signature) || ticket.Proof.Check(&ticket.Header) != nil ||
		known != verdictCorrect && protocol.HashChunkData(challenge.Data) != ticket.Proof.Chunk.DataHash || committee.Signatures().VerifyDraw(entry.key.resultID, ticket.Draw) != nil {
		return verdictNone
	}
	if known != verdictNone {
		return known
	}
	q.metrics.executedChallenges.Inc()
	if _, err := q.verifyChunk(q.application, committee, &ticket.Header, &ticket.Proof.Chunk, challenge.Data); err != nil {
		return verdictWrong
	}
	return verdictCorrect
}

func (q *challengeQueue) applyVerdict(entry queuedChallenge, outcome verdict) {
	if outcome == verdictNone {
		q.faulty.addPeer(entry.sender, "invalid challenge")
		return
	}
	forwarded := *entry.challenge
	if q.verdicts.Get(entry.key) == verdictNone {
		q.verdicts.Add(entry.key, outcome, 1)
	} else if outcome == verdictCorrect {
		forwarded.Data = nil // The first challenge of the chunk has carried it to every node.
	}
	if entry.sender.Role == peer.Verifier {
		q.env.Send(&forwarded, q.peers...)
	}
	if outcome == verdictCorrect {
		q.decisions.voteToConvict(protocol.ConvictFalseChallenge, entry.challenge.Challenger.Index)
	} else {
		q.onWrongChunk(entry.challenge.Ticket.Header.Height, entry.key)
	}
}
