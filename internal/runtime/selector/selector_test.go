package selector

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const ms = time.Millisecond

var startTime = time.Unix(1_000_000, 0)

func newTestSelector() *Selector[string] {
	return New(Config[string]{MinEjection: time.Second, MaxEjection: 4 * time.Second, LatencyLifetime: time.Minute})
}

func pickPeer(t *testing.T, s *Selector[string], now time.Time, candidates ...string) string {
	t.Helper()
	peer, found := s.Pick(now, candidates)
	require.True(t, found)
	return peer
}

func TestPickWithoutCandidates(t *testing.T) {
	_, found := newTestSelector().Pick(startTime, nil)
	require.False(t, found)
}

func TestEqualPeersKeepTheirOrder(t *testing.T) {
	s := newTestSelector()
	require.Equal(t, "b", pickPeer(t, s, startTime, "b", "a"))
	s.StartRequest("b")
	require.Equal(t, "a", pickPeer(t, s, startTime, "b", "a"))
}

func TestSilentPeerLosesTrafficBeforeTimeout(t *testing.T) {
	s := newTestSelector()
	s.RecordLatency(startTime, "near", 10*ms)
	s.RecordLatency(startTime, "far", 25*ms)
	for range 2 {
		require.Equal(t, "near", pickPeer(t, s, startTime, "far", "near"))
		s.StartRequest("near")
	}
	require.Equal(t, "far", pickPeer(t, s, startTime, "far", "near"))
	s.FinishRequest("near")
	require.Equal(t, "near", pickPeer(t, s, startTime, "far", "near"))
}

func TestExpiredAverageYieldsToEstimate(t *testing.T) {
	s := New(Config[string]{
		LatencyLifetime: time.Second, EstimateLatency: func(string) time.Duration { return 5 * ms },
	})
	s.RecordLatency(startTime, "a", 900*ms)
	require.Equal(t, 900*ms, s.GetLatency(startTime.Add(999*ms), "a"))
	later := startTime.Add(time.Second)
	require.Equal(t, 5*ms, s.GetLatency(later, "a"))
	s.RecordLatency(later, "a", 20*ms)
	require.Equal(t, 20*ms, s.GetLatency(later, "a"))
}

func TestTimeoutFollowsLatencyAndDeviation(t *testing.T) {
	s := newTestSelector()
	s.RecordLatency(startTime, "a", 80*ms)
	require.Equal(t, 180*ms, s.GetTimeout(startTime, "a", 100*ms))
	s.RecordLatency(startTime, "a", 240*ms)
	require.Equal(t, 100*ms+4*40*ms, s.GetTimeout(startTime, "a", 100*ms))
}

func TestEjectionBacksOffAndRecovers(t *testing.T) {
	s, now := newTestSelector(), startTime
	for _, expected := range []time.Duration{time.Second, 2 * time.Second, 4 * time.Second, 4 * time.Second} {
		s.Eject(now, "a")
		s.Eject(now, "a")
		require.Equal(t, expected, s.GetRemainingEjection(now, "a"))
		now = now.Add(expected)
		require.False(t, s.IsEjected(now, "a"))
		s.RecordLatency(now, "a", ms)
	}
	now = now.Add(4 * time.Second)
	s.Eject(now, "a")
	require.Equal(t, time.Second, s.GetRemainingEjection(now, "a"))
	require.False(t, s.IsEjected(now.Add(-time.Hour), "a"), "the clock was set back")
	s.Forget("a")
	require.False(t, s.IsEjected(now, "a"))
}

func TestEjectedPeersRankLastByReadmission(t *testing.T) {
	s := newTestSelector()
	s.RecordLatency(startTime, "slow", time.Second)
	s.Eject(startTime, "first")
	now := startTime.Add(100 * ms)
	s.Eject(now, "second")
	candidates := []string{"second", "first", "slow"}
	s.Rank(now, candidates)
	require.Equal(t, []string{"slow", "first", "second"}, candidates)
	require.Equal(t, "first", pickPeer(t, s, now, "second", "first"))
}

func TestHedgeBudgetBoundsShareAndBurst(t *testing.T) {
	budget := NewHedgeBudget(0.25, 10)
	budget.Earn(1000)
	require.False(t, budget.Spend(11))
	require.True(t, budget.Spend(10))
	budget.Earn(3)
	require.False(t, budget.Spend(1))
	budget.Earn(1)
	require.True(t, budget.Spend(1))
}
