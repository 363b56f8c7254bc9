package replica

import (
	"maps"
	"time"

	"golang.org/x/time/rate"

	"github.com/remint/remint/internal/node"
	"github.com/remint/remint/internal/peer"
)

const (
	// requestCostBytes is charged for every request, which bounds the rate of small replies.
	requestCostBytes = 8 << 10
	// gatewayShareCount is the number of full peer rates that all gateways together may use. They are
	// anonymous, so their number proves nothing.
	gatewayShareCount = 3
	// addressShareCount is the part of them that the gateways of one address may use (I14).
	addressShareCount = 2
	// maxIdleBuckets is the number of buckets above which the full ones are dropped.
	maxIdleBuckets = 4096
)

// Limiter bounds the bytes that peers obtain by request. It may be used only from the loop.
type Limiter struct {
	env            node.Env
	bytesPerSecond int
	buckets        map[peer.ID]*rate.Limiter
	addressBuckets map[node.Party]*rate.Limiter
	gatewayBucket  *rate.Limiter
}

// NewLimiter returns a limiter that gives each peer bytesPerSecond, with a burst of half a second.
func NewLimiter(env node.Env, bytesPerSecond int) *Limiter {
	return &Limiter{
		env: env, bytesPerSecond: bytesPerSecond,
		buckets: map[peer.ID]*rate.Limiter{}, addressBuckets: map[node.Party]*rate.Limiter{},
		gatewayBucket: newBucket(gatewayShareCount * bytesPerSecond),
	}
}

func newBucket(bytesPerSecond int) *rate.Limiter {
	return rate.NewLimiter(rate.Limit(bytesPerSecond), bytesPerSecond/2)
}

// getBucket returns the bucket of key, which it adds to buckets if it is absent.
func getBucket[K comparable](buckets map[K]*rate.Limiter, key K, bytesPerSecond int, now time.Time) *rate.Limiter {
	if buckets[key] == nil {
		if len(buckets) >= maxIdleBuckets {
			maps.DeleteFunc(buckets, func(_ K, bucket *rate.Limiter) bool { return bucket.TokensAt(now) >= float64(bucket.Burst()) })
		}
		buckets[key] = newBucket(bytesPerSecond)
	}
	return buckets[key]
}

func (l *Limiter) listBuckets(id peer.ID, now time.Time) []*rate.Limiter {
	own := getBucket(l.buckets, id, l.bytesPerSecond, now)
	if id.Role != peer.Gateway {
		return []*rate.Limiter{own}
	}
	return []*rate.Limiter{own, getBucket(l.addressBuckets, node.GetParty(l.env, id), addressShareCount*l.bytesPerSecond, now), l.gatewayBucket}
}

// AdmitRequest reports whether id may make a request now, and charges its fixed cost.
func (l *Limiter) AdmitRequest(id peer.ID) bool {
	now := l.env.Now()
	for _, bucket := range l.listBuckets(id, now) {
		if !bucket.AllowN(now, requestCostBytes) {
			return false
		}
	}
	return true
}

// ChargeReply charges id for a reply of byteCount bytes. The debt postpones its next requests.
func (l *Limiter) ChargeReply(id peer.ID, byteCount int) {
	now := l.env.Now()
	for _, bucket := range l.listBuckets(id, now) {
		bucket.ReserveN(now, min(byteCount, bucket.Burst()))
	}
}
