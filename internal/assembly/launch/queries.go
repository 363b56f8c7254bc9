package launch

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"sync"
	"sync/atomic"
	"time"

	"github.com/remint/remint/internal/assembly/membership"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/transport"
	"github.com/remint/remint/internal/wire"
)

const workerNoticeInterval = 2 * time.Second

// queryService implements transport.QueryHooks, which run off the loop.
type queryService struct {
	key     ed25519.PrivateKey
	running *atomic.Pointer[runningNode]
	// hasRetainedEpochs is that of the node's directory.
	hasRetainedEpochs func() bool
	// committee is the latest that the node has entered.
	committee atomic.Pointer[protocol.Committee]
	// encodedTransitions maps a *protocol.Transition to the bytes that all answers with it share.
	encodedTransitions sync.Map
}

func (q *queryService) enterEpoch(committee *protocol.Committee, _ membership.ProcessIDs) {
	q.committee.Store(committee)
}

func (q *queryService) answerQuery(sender peer.ID, data []byte) []byte {
	var request membership.Request
	switch n := q.running.Load(); {
	case n == nil || json.Unmarshal(data, &request) != nil:
	case n.isWorker:
		if sender.Role == peer.Executor && !protocol.Implemented.Covers(request.Required) {
			n.env.Post(func() { n.upgradeWorker(request.Required) })
		}
	case request.TransitionEpoch > 0:
		// The answer would count as a confirmation. The supervisor has the same exception.
		if sender.Role == peer.Consensus || !q.hasRetainedEpochs() {
			return q.encodeTransition(request.TransitionEpoch)
		}
	case request.Stalls:
		return n.encodeStallReport()
	case request.Serving:
		if sender.Role != peer.Gateway {
			return q.encodeServingStatus()
		}
	case n.agent != nil:
		return n.agent.AnswerRequest(&request)
	}
	return nil
}

func (q *queryService) encodeTransition(epoch uint64) []byte {
	committee := q.committee.Load()
	if epoch > committee.Epoch {
		return nil
	}
	transition := committee.FindByEpoch(epoch).Transition
	encoded, isKnown := q.encodedTransitions.Load(transition)
	if !isKnown {
		encoded, _ = q.encodedTransitions.LoadOrStore(transition, wire.Encode(transition))
	}
	return encoded.([]byte)
}

// handleMismatch asks a peer of another protocol version for the next transition, which exists if this node
// is the late one.
func (q *queryService) handleMismatch(ctx context.Context, entry transport.Peer) {
	n, committee := q.running.Load(), q.committee.Load()
	if n == nil || n.isWorker || n.isSuspended.Load() {
		return
	}
	// After a failure, the next refused dial repeats the request.
	if transition := q.queryTransition(ctx, entry, committee.Epoch); transition != nil {
		n.env.Post(func() { n.role.SubmitTransition(entry.ID, committee.Epoch, transition) })
	}
}

// queryTransition returns the unverified transition that ends epoch according to the node of entry, or nil.
func (q *queryService) queryTransition(ctx context.Context, entry transport.Peer, epoch uint64) *protocol.Transition {
	var transition protocol.Transition
	answer, err := membership.Request{TransitionEpoch: epoch + 1}.Send(ctx, q.key, q.committee.Load().GenesisHash, entry)
	if err != nil || wire.Decode(answer, &transition) != nil {
		return nil
	}
	return &transition
}

// informWorker keeps telling the worker of entry which versions this executor runs, until ctx ends. A worker
// that lacks them accepts none of the executor's messages, and it has no other source of epochs.
func (q *queryService) informWorker(ctx context.Context, entry transport.Peer) {
	for ticks := time.Tick(workerNoticeInterval); ; {
		committee := q.committee.Load()
		_, _ = membership.Request{Required: committee.GetRunningVersions()}.Send(ctx, q.key, committee.GenesisHash, entry) // The worker may be down.
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
	}
}
