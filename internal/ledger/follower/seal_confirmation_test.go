package follower

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
)

func TestSealIsConfirmedByMoreThanFSources(t *testing.T) {
	committee := &protocol.Committee{}
	committee.Consensus = make([]protocol.Member, 7)
	isConfirmed := func(reportedHeights ...uint64) bool {
		f := &Follower{config: Config{Committee: committee}, sources: []*source{{}}}
		f.seal.Header.Height = 5
		for _, height := range reportedHeights {
			seal := protocol.Seal{Header: protocol.ResultHeader{Height: height}}
			f.sources = append(f.sources, &source{status: &protocol.ChainStatus{Seal: seal}})
		}
		return f.IsSealConfirmed()
	}
	require.True(t, isConfirmed(5, 5, 5))
	require.False(t, isConfirmed(5, 5), "f sources")
	require.False(t, isConfirmed(5, 5, 4), "a lagging source")
	require.False(t, isConfirmed(5, 5, 5, 6), "a later seal")
}
