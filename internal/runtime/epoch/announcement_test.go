package epoch

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/simulation"
)

// steppedEnv records the recipients of transitions, and runs work that leaves the loop only in runWork.
type steppedEnv struct {
	node.Env
	work       []func()
	recipients []peer.ID
}

func (e *steppedEnv) Go(work, done func()) { e.work = append(e.work, func() { work(); done() }) }

func (e *steppedEnv) Send(message node.Message, recipients ...peer.ID) {
	if _, isNotice := message.(*transitionNotice); isNotice {
		e.recipients = append(e.recipients, recipients...)
	}
}

// runWork finishes the work that has started, and returns its count.
func (e *steppedEnv) runWork() int {
	started := e.work
	e.work = nil
	for _, finish := range started {
		finish()
	}
	return len(started)
}

func startSteppedNode(t *testing.T, id peer.ID) (*testNode, *steppedEnv, *protocol.Transition) {
	first, world := makeFirstEpoch(t), simulation.NewWorld(1, simulation.Options{})
	n := startNode(t, world, id, consensusID, first)
	world.RunFor(time.Millisecond)
	env := &steppedEnv{Env: n.env}
	n.env = env
	return n, env, endEpoch(t, first).Transition
}

// alterEvidence returns a transition with the result of genuine, whose evidence is invalid and depends on variant.
func alterEvidence(genuine *protocol.Transition, variant byte) *protocol.Transition {
	altered := *genuine
	altered.Record.Approved.Executors = slices.Clone(genuine.Record.Approved.Executors)
	altered.Record.Approved.Executors[0].Signature[0] ^= variant
	return &altered
}

func TestExecutorInformsTheCollectorsFirstAndBeforeItsSync(t *testing.T) {
	n, env, transition := startSteppedNode(t, executorID)
	n.SubmitTransition(consensusID, 0, transition)
	require.Empty(t, env.recipients, "an unverified transition was passed on")
	require.Equal(t, 1, env.runWork())
	require.Equal(t, []peer.ID{{Role: peer.Collector}, verifierID}, env.recipients)
	require.Zero(t, n.Committee.Epoch)
	require.Equal(t, 1, env.runWork())
	require.EqualValues(t, 1, n.Committee.Epoch)
}

func TestOneResultWithDifferentEvidenceIsVerifiedOnce(t *testing.T) {
	n, env, transition := startSteppedNode(t, verifierID)
	n.SubmitTransition(executorID, 0, transition)
	for index := 1; index < 10; index++ {
		n.SubmitTransition(peer.ID{Role: peer.Executor, Index: index}, 0, alterEvidence(transition, byte(index)))
	}
	require.Equal(t, 1, env.runWork(), "verifications")
	require.Equal(t, 1, env.runWork(), "saves")
	require.EqualValues(t, 1, n.Committee.Epoch)
	require.Empty(t, n.exchange.isChecking)
	require.Empty(t, n.exchange.deferredChecks)
}

func TestForgeriesOfAResultDelayItByOneCheck(t *testing.T) {
	n, env, transition := startSteppedNode(t, verifierID)
	for index := 1; index < 10; index++ {
		n.SubmitTransition(peer.ID{Role: peer.Collector, Index: index}, 0, alterEvidence(transition, byte(index)))
	}
	n.SubmitTransition(executorID, 0, transition)
	env.runWork()
	env.runWork()
	require.True(t, n.isSaving)
}
