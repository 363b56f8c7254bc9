package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/consensus/simplex"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/long"
)

// periodViews is the length of a period with 64 nodes.
const periodViews = 256

// selectiveProposerEnv is that of one of the f nodes with the lowest indexes. It proposes no batches, and sends no
// proposal to the next f honest leaders, whose votes are then overdue.
type selectiveProposerEnv struct {
	centralCensorEnv
	schedule    *simplex.LeaderSchedule
	faultyCount int
}

func (e selectiveProposerEnv) Send(message node.Message, recipients ...peer.ID) {
	proposal, isProposal := message.(*simplex.Proposal)
	if isProposal {
		remainingCount := len(recipients) - e.faultyCount
		recipients = slices.Clone(recipients)
		for view := proposal.Block.Header.View + 1; len(recipients) > remainingCount; view += periodViews {
			leader := e.schedule.GetLeader(view)
			recipients = slices.DeleteFunc(recipients, func(id peer.ID) bool { return id.Index >= e.faultyCount && id.Index == leader })
		}
	}
	e.Env.Send(message, recipients...)
}

// The f withheld leaders must outnumber the honest ones between two faulty leaders, which takes a large role.
func TestWithheldProposalsDoNotGetEveryHonestLeaderSkipped(t *testing.T) {
	long.SkipByDefault(t)
	t.Parallel()
	const faultyCount = 21
	n := newNetwork(t, 1, networkOptions{
		size: makeSize(3*faultyCount + 1), hasLinkState: true, faultyCount: faultyCount,
		startFaulty: func(env node.Env, config Config) error {
			schedule := simplex.NewLeaderSchedule(config.Committee)
			_, err := Start(selectiveProposerEnv{centralCensorEnv{env}, schedule, faultyCount}, config)
			return err
		},
	})
	n.SetLinkDelay(func(_, _ peer.ID) time.Duration { return 40 * time.Millisecond })
	n.RunFor(3 * time.Second)
	header := n.submitBatch()
	n.RunUntil(func() bool { return n.orderedAt[header] > 0 || n.tipHeight >= header.ExpiryHeight }, progressTimeout)
	require.Positive(t, n.orderedAt[header], "the batch is not ordered at height %d", n.tipHeight)
}
