package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/runtime/node"
)

func TestIntactNodeCountOfALargerEpochWaitsForThatEpoch(t *testing.T) {
	n := newNetwork(t, 1, networkOptions{size: makeSize(4)})
	env, config := n.collectors[0].Env(), Config{Committee: n.committee, IntactNodeCount: new(4)}
	require.ErrorIs(t, checkIntactNodeCount(env, config), node.ErrLaterEpoch)
	config.Memory = &Memory{hasRejoined: true}
	require.NoError(t, checkIntactNodeCount(env, config))
}
