package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/protocol/peer"
)

func TestClaimDeniesNoLaterHeight(t *testing.T) {
	other := peer.ID{Role: peer.Executor, Index: 1}
	h := &holders{executors: []*holder{{id: other, claimed: heights.MakeSet(5, 10), hasReported: true, localHeight: 10}}}
	require.NoError(t, h.checkUnavailable(heights.MakeSet(1, 4), getClaimed, 0))
	missing := heights.MakeSet(11, 90)
	require.Equal(t, &BackfillError{Missing: missing, Silent: []peer.ID{other}}, h.checkUnavailable(missing, getClaimed, 0))
}
