package node

import (
	"net/netip"
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol/peer"
)

// Leases holds one expiring value per peer. The registry bounds the leases of members, and
// maxGatewayCount those of gateways, whose addresses get equal shares of it. It may be used only from
// the loop.
type Leases[V any] struct {
	env             Env
	duration        time.Duration
	maxGatewayCount int
	// leases has executors first, because their messages are on the critical path.
	leases []lease[V]
}

type lease[V any] struct {
	holder    peer.ID
	address   netip.Addr
	value     V
	expiresAt time.Time
}

// NewLeases returns an empty set of leases that each last for duration.
func NewLeases[V any](env Env, duration time.Duration, maxGatewayCount int) *Leases[V] {
	return &Leases[V]{env: env, duration: duration, maxGatewayCount: maxGatewayCount}
}

// CancelLease ends the lease of holder, and removes the expired ones.
func (l *Leases[V]) CancelLease(holder peer.ID) {
	now := l.env.Now()
	l.leases = slices.DeleteFunc(l.leases, func(other lease[V]) bool { return other.holder == holder || now.After(other.expiresAt) })
}

// RenewLease gives holder a lease with value, unless it is a gateway above its address's share.
func (l *Leases[V]) RenewLease(holder peer.ID, value V) (granted bool) {
	l.CancelLease(holder)
	renewed, index := lease[V]{holder: holder, value: value, expiresAt: l.env.Now().Add(l.duration)}, 0
	if holder.Role == peer.Gateway {
		if renewed.address = l.env.GetLink(holder).Address; !l.freeGatewayLease(renewed.address) {
			return false
		}
	}
	if holder.Role != peer.Executor {
		index = len(l.leases)
	}
	l.leases = slices.Insert(l.leases, index, renewed)
	return true
}

// freeGatewayLease reports whether address may add a lease. At maxGatewayCount, it ends one of the
// address that holds the most, if that holds at least 2 more.
func (l *Leases[V]) freeGatewayLease(address netip.Addr) bool {
	counts, gatewayCount, evictedIndex, largestCount := map[netip.Addr]int{}, 0, 0, 0
	for index, other := range l.leases {
		if other.holder.Role != peer.Gateway {
			continue
		}
		gatewayCount++
		if counts[other.address]++; counts[other.address] > largestCount {
			evictedIndex, largestCount = index, counts[other.address]
		}
	}
	if gatewayCount < l.maxGatewayCount {
		return true
	}
	if largestCount-counts[address] < 2 {
		return false
	}
	l.leases = slices.Delete(l.leases, evictedIndex, evictedIndex+1)
	return true
}

// ListHolders returns the peers with an unexpired lease whose value passes isSelected, which may be nil.
func (l *Leases[V]) ListHolders(isSelected func(value V) bool) (holders []peer.ID) {
	now := l.env.Now()
	for _, held := range l.leases {
		if !now.After(held.expiresAt) && (isSelected == nil || isSelected(held.value)) {
			holders = append(holders, held.holder)
		}
	}
	return holders
}
