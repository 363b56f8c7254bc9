package fetch

import (
	"maps"
	"time"

	"golang.org/x/time/rate"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

const (
	// RequestCostBytes is charged for every request, which bounds the rate of small replies.
	RequestCostBytes = 8 << 10
	// gatewayShareCount is the number of full peer rates that all gateways together may use. They are
	// anonymous, so their number proves nothing.
	gatewayShareCount = 3
	// addressShareCount is the part of them that the gateways of one address may use (I14).
	addressShareCount = 2
	// The last 1/reserveDivisor of the gateways' bucket is a reserve, of which an address may use 1/reserveDivisor of a peer's
	// rate. Emptying it takes gatewayShareCount*reserveDivisor addresses.
	reserveDivisor = 4
	// maxIdleBuckets is the number of buckets above which the full ones are dropped.
	maxIdleBuckets = 4096
)

// Limiter bounds the bytes that peers obtain by request. It may be used only from the loop.
type Limiter struct {
	env                            node.Env
	bytesPerSecond, burstBytes     int
	buckets                        map[peer.ID]*rate.Limiter
	addressBuckets, reserveBuckets map[node.Party]*rate.Limiter
	gatewayBucket                  *rate.Limiter
}

// NewLimiter returns a limiter that gives each peer bytesPerSecond, with a burst of half a second.
func NewLimiter(env node.Env, bytesPerSecond int) *Limiter {
	return NewLimiterWithBurst(env, bytesPerSecond, bytesPerSecond/2)
}

// NewLimiterWithBurst returns a limiter that gives each peer bytesPerSecond, and burstBytes at once.
func NewLimiterWithBurst(env node.Env, bytesPerSecond, burstBytes int) *Limiter {
	l := &Limiter{
		env: env, bytesPerSecond: bytesPerSecond, burstBytes: burstBytes,
		buckets: map[peer.ID]*rate.Limiter{}, addressBuckets: map[node.Party]*rate.Limiter{},
		reserveBuckets: map[node.Party]*rate.Limiter{},
	}
	l.gatewayBucket = l.newBucket(gatewayShareCount)
	return l
}

func (l *Limiter) newBucket(shareCount float64) *rate.Limiter {
	return rate.NewLimiter(rate.Limit(shareCount*float64(l.bytesPerSecond)), int(max(shareCount, 1))*l.burstBytes)
}

// getBucket returns the bucket of key, which it adds to buckets if it is absent.
func getBucket[K comparable](l *Limiter, buckets map[K]*rate.Limiter, key K, shareCount float64, now time.Time) *rate.Limiter {
	if buckets[key] == nil {
		if len(buckets) >= maxIdleBuckets {
			maps.DeleteFunc(buckets, func(_ K, bucket *rate.Limiter) bool { return bucket.TokensAt(now) >= float64(bucket.Burst()) })
		}
		buckets[key] = l.newBucket(shareCount)
	}
	return buckets[key]
}

func (l *Limiter) listBuckets(id peer.ID, now time.Time) []*rate.Limiter {
	own := getBucket(l, l.buckets, id, 1, now)
	if id.Role != peer.Gateway {
		return []*rate.Limiter{own}
	}
	party := node.GetParty(l.env, id)
	buckets := []*rate.Limiter{own, getBucket(l, l.addressBuckets, party, addressShareCount, now)}
	if l.gatewayBucket.TokensAt(now) < float64(l.gatewayBucket.Burst())/reserveDivisor {
		buckets = append(buckets, getBucket(l, l.reserveBuckets, party, 1.0/reserveDivisor, now))
	}
	return append(buckets, l.gatewayBucket)
}

// AdmitRequest reports whether id may make a request now, and charges its fixed cost.
func (l *Limiter) AdmitRequest(id peer.ID) bool {
	now := l.env.Now()
	for _, bucket := range l.listBuckets(id, now) {
		if !bucket.AllowN(now, RequestCostBytes) {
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
