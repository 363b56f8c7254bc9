package outsideseal

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/simulation"
)

// addressedEnv gives each gateway one of addressCount addresses, and gateway 0 its own. The first connectedCount have a link.
type addressedEnv struct {
	node.Env
	addressCount, connectedCount int
}

func (e addressedEnv) GetLink(id peer.ID) node.Link {
	number := min(id.Index, 1+id.Index%e.addressCount)
	return node.Link{Up: id.Index < e.connectedCount, Address: netip.AddrFrom4([4]byte{192, 0, byte(number >> 8), byte(number)})}
}

// Gateway 0 reports once, in the middle of a flood that exceeds the inbox before and after it.
func TestFloodOfReportsExcludesNoLatestSeal(t *testing.T) {
	const floodCount = maxGatewayReports + 10
	f := newArchiveFixture(t)
	lost, forged := f.signSeal(9, 900), f.signSeal(5, 2000)
	forged.Header.Height++
	for name, flood := range map[string]struct {
		seal         *protocol.Seal
		addressCount int
		interval     time.Duration
	}{
		"old seals at many addresses":          {f.signSeal(5, 500), 2 * floodCount, 50 * time.Millisecond},
		"unverified ones at many addresses":    {f.signSeal(5, 500), 2 * floodCount, 0},
		"forged later seals at many addresses": {forged, 2 * floodCount, 0},
		"a clone's later seal at one address":  {f.signSeal(5, 2000), 1, 0},
	} {
		t.Run(name, func(t *testing.T) {
			world := simulation.NewWorld(1, simulation.Options{})
			env := addressedEnv{world.AddNode(peer.ID{Role: peer.Consensus}, nil).Env(), flood.addressCount, floodCount}
			inbox := StartInbox(env, InboxConfig{Committee: f.chain.Committee})
			for index := 1; index <= 2*floodCount; index++ {
				if inbox.handleReport(peer.ID{Role: peer.Gateway, Index: index}, &gatewayReport{State: &evidence{Seal: *flood.seal}}); index == floodCount {
					inbox.handleReport(peer.ID{Role: peer.Gateway}, &gatewayReport{State: &evidence{Seal: *lost}})
				}
				if flood.interval > 0 {
					world.RunFor(flood.interval)
				}
			}
			require.LessOrEqual(t, len(inbox.unverified), env.connectedCount+1)
			world.RunFor(time.Minute)
			var seals evidenceList
			for _, w := range NewReview(env, f.chain.Committee, inbox).listWitnesses() {
				seals = append(seals, w.seals...)
			}
			require.True(t, slices.ContainsFunc(seals, func(e evidence) bool { return e.Seal.Header.Height == lost.Header.Height }))
			require.LessOrEqual(t, len(seals), maxGatewayReports)
		})
	}
}
