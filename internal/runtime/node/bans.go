package node

import (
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

// BanList holds the peers whose messages one component ignores. The zero value is empty.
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
	l.endTimes[id] = env.Now().Add(duration)
}

// IsBanned reports whether the latest ban of id has not ended.
func (l *BanList) IsBanned(env Env, id peer.ID) bool {
	endTime, found := l.endTimes[id]
	return found && env.Now().Before(endTime)
}
