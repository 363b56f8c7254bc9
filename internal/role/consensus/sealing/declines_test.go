package sealing

import (
	"testing"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/role/consensus/demotion"
	"github.com/remint/remint/internal/wire/bitmap"
)

func TestPersistentDeclinersAreDemoted(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, networkOptions{verifierCount: 25})
	decliners := bitmap.New(n.breakVerifiers(decliningVerifier, 8)...)
	n.runBlocksUntil("demotion", 2, func(chainState *protocol.ChainState) bool { return chainState.Demoted.Equal(decliners) })
}

func TestChangingDeclinersUnderGeneralOverloadAreNotReported(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, networkOptions{verifierCount: 25})
	reports := recordMessages[*demotion.Notice](n)
	for range 15 {
		n.breakVerifiers(busyVerifier, 25)
		n.breakVerifiers(decliningVerifier, 8)
		n.finalizeBlock(2)
		n.waitUntilSealed()
	}
	if len(*reports) > 0 {
		t.Errorf("%d silence reports, expected none", len(*reports))
	}
}
