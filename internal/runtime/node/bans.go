package node

import (
	"maps"
	"math"
	"time"

	"github.com/remint/remint/internal/protocol/peer"
)

// The durations of a ban for invalid data.
const (
	// TemporaryBan suits a peer that may be the only source of some data.
	TemporaryBan = 30 * time.Second
	// PermanentBan lasts as long as the BanList. It suits a peer that the honest ones can always replace.
	PermanentBan time.Duration = math.MaxInt64
)

// BanList holds the peers that one component ignores or does not ask. A new ban never shortens an earlier
// one. The zero value is empty.
type BanList struct{ endTimes map[peer.ID]time.Time }

// BanPeer calls BlamePeer with reason, and bans id for duration from now.
func (l *BanList) BanPeer(env Env, id peer.ID, duration time.Duration, reason any) {
	BlamePeer(env, id, reason)
	l.BanWithoutBlame(env, id, duration)
}

// BanWithoutBlame bans id for duration from now, after a failure that an honest peer may have too.
func (l *BanList) BanWithoutBlame(env Env, id peer.ID, duration time.Duration) {
	if l.endTimes == nil {
		l.endTimes = map[peer.ID]time.Time{}
	}
	now := env.Now()
	// Gateways are unbounded in number, so ended bans must not accumulate.
	maps.DeleteFunc(l.endTimes, func(_ peer.ID, endTime time.Time) bool { return !now.Before(endTime) })
	if endTime := now.Add(duration); endTime.After(l.endTimes[id]) {
		l.endTimes[id] = endTime
	}
}

// IsBanned reports whether id has a ban that has not ended.
func (l *BanList) IsBanned(env Env, id peer.ID) bool {
	endTime, found := l.endTimes[id]
	return found && env.Now().Before(endTime)
}
