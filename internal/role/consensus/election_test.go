package consensus

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/consensus/simplex"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/simulation"
)

// claimInterval is shorter than the timeout of a proposal.
const claimInterval = 30 * time.Millisecond

// claimingEnv is that of a node that votes. Once *hasBegun, it sends no proposal, requests no term, and passes each Votes
// message to rewrite.
type claimingEnv struct {
	node.Env
	hasBegun *bool
	rewrite  func(env node.Env, votes *simplex.Votes)
	latest   simplex.Votes
}

func (e *claimingEnv) Send(message node.Message, recipients ...peer.ID) {
	if _, isProposal := message.(*simplex.Proposal); isProposal && *e.hasBegun {
		return
	}
	if votes, isVotes := message.(*simplex.Votes); isVotes && *e.hasBegun {
		rewritten := *votes
		rewritten.Claims[0].RequestedTerm, rewritten.Claims[1].RequestedTerm = 0, 0
		e.rewrite(e.Env, &rewritten)
		e.latest, message = *votes, &rewritten
	}
	e.Env.Send(message, recipients...)
}

// makeClaimingStart starts a node with a claimingEnv, which repeats its claims five times in each claimInterval.
func makeClaimingStart(hasBegun *bool, rewrite func(env node.Env, votes *simplex.Votes)) func(node.Env, Config) error {
	return func(env node.Env, config Config) error {
		claiming := &claimingEnv{Env: env, hasBegun: hasBegun, rewrite: rewrite}
		others := slices.DeleteFunc(config.Committee.ListIDs(peer.Consensus), func(id peer.ID) bool { return id == env.Self() })
		node.Repeat(env, claimInterval/5, func() {
			if repeat := claiming.latest; repeat.View > 0 {
				repeat.Votes, repeat.Hints = nil, nil
				claiming.Send(&repeat, others...)
			}
		})
		_, err := Start(claiming, config)
		return err
	}
}

// isInTurn is true for nodes 0 and 1 in alternate claim intervals, which overlap.
func isInTurn(env node.Env) bool {
	elapsed := time.Duration(env.Now().UnixNano()) + time.Duration(env.Self().Index)*claimInterval
	return elapsed%(2*claimInterval) < claimInterval*7/5
}

// Nothing is sealed, as while a void waits for its block. The two faulty nodes claim a seal alternately, so each is
// the only healthy candidate until the other is, and neither reaches a timeout as the leader.
func TestAlternatingClaimsOfASealDoNotHaltOrdering(t *testing.T) {
	forEachSeed(t, 2, func(t *testing.T, seed uint64) {
		hasBegun := false
		n := newNetwork(t, seed, networkOptions{
			size: makeSize(7), faultyCount: 2, simulation: simulation.Options{Network: simulation.Network{Delay: 5 * time.Millisecond}},
			startFaulty: makeClaimingStart(&hasBegun, func(env node.Env, votes *simplex.Votes) {
				if isInTurn(env) {
					// A changed request makes the recipient rate the leader again.
					votes.SealedHeight, votes.Claims[1].RequestedTerm = math.MaxUint32, 1
				}
			}),
		})
		getLeader := n.watchLeader()
		require.True(t, n.RunUntil(func() bool { return getLeader() >= n.options.faultyCount }, progressTimeout))
		hasBegun = true
		n.runLoad(n.getBlockInterval(), 4*time.Second)
		n.requireProgress()
	})
}

// selectiveCensorEnv never orders the batch *censored, sends no proposal to the node with index omitted, and requests no term.
type selectiveCensorEnv struct {
	node.Env
	censored *protocol.BatchHeader
	omitted  int
}

func (e selectiveCensorEnv) Register(route node.Route) {
	deliver := route.Deliver
	route.Deliver = func(sender peer.ID, message node.Message) {
		if notice, isNotice := message.(*protocol.CertificateNotice); !isNotice || notice.Certificate.Header != *e.censored {
			deliver(sender, message)
		}
	}
	e.Env.Register(route)
}

func (e selectiveCensorEnv) Send(message node.Message, recipients ...peer.ID) {
	switch message := message.(type) {
	case *simplex.Proposal:
		recipients = slices.DeleteFunc(slices.Clone(recipients), func(id peer.ID) bool { return id.Index == e.omitted })
	case *simplex.Votes:
		message.Claims = [2]simplex.TermClaim{}
	}
	e.Env.Send(message, recipients...)
}

// A replacement needs the request of every honest node. The omitted one fetches each block, and so always lacks the latest.
// The times are virtual.
func TestCensoringLeaderIsReplacedAlthoughItOmitsANode(t *testing.T) {
	t.Parallel()
	const nodeCount = 7
	for _, delay := range []time.Duration{20 * time.Millisecond, 40 * time.Millisecond} {
		var censored protocol.BatchHeader
		n := newNetwork(t, 1, networkOptions{
			size: makeSize(nodeCount), faultyCount: nodeCount / 3, hasLinkState: true,
			startFaulty: func(env node.Env, config Config) error {
				_, err := Start(selectiveCensorEnv{env, &censored, nodeCount - 1}, config)
				return err
			},
		})
		n.SetLinkDelay(func(_, _ peer.ID) time.Duration { return delay })
		getLeader := n.watchLeader()
		n.requireProgress()
		n.runLoad(n.getBlockInterval(), 300*time.Millisecond)
		require.Zero(t, getLeader())
		censored = n.submitBatch()
		n.runLoad(n.getBlockInterval(), 800*time.Millisecond)
		require.NotZero(t, getLeader(), "delay=%s", delay)
		n.requireProgress()
	}
}
