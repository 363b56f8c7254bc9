package launch

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLaterPeerProtocolNeedsAnHonestReporter(t *testing.T) {
	require.EqualValues(t, 6, findCommonProtocol([]uint64{6, 0, 6, 9}))
	require.EqualValues(t, 5, findCommonProtocol([]uint64{5, 5, 5, 9}))
	require.Zero(t, findCommonProtocol([]uint64{0, 0, 6, 9}))
}
