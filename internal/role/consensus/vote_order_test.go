package consensus

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/consensus/simplex"
	"github.com/remint/remint/internal/runtime/node"
)

func TestVoteGoesToTheOwnSiteLaterOnlyIfThatHasNoQuorum(t *testing.T) {
	t.Parallel()
	for nearCount, isDelayExpected := range map[int]bool{2: true, 3: false} {
		n := newNetwork(t, 1, networkOptions{size: makeSize(4), hasLinkState: true, getSite: func(index int) string { return strconv.FormatBool(index < nearCount) }})
		sentAt := map[int]time.Time{}
		n.AddObserver(func(from, to peer.ID, message node.Message) {
			if votes, isVotes := message.(*simplex.Votes); isVotes && from.Index == 0 && len(votes.Votes) > 0 && sentAt[to.Index].IsZero() {
				sentAt[to.Index] = n.Now()
			}
		})
		n.requireProgress()
		require.Len(t, sentAt, 3)
		require.Equal(t, isDelayExpected, sentAt[1].After(sentAt[3]), "nearCount=%d", nearCount)
	}
}
