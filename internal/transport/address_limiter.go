package transport

import (
	"net"
	"net/netip"
	"slices"
	"sync"

	"github.com/remint/remint/internal/peer"
)

// addressLimiter bounds a number of connections, in total and per remote address other than loopback.
// When it is full, the addresses converge on equal shares: a new connection evicts the oldest one of
// the address that holds the most. Excluding an address therefore takes maxTotal others.
type addressLimiter struct {
	maxTotal, maxPerAddress int

	mutex sync.Mutex
	// slots is in order of admission.
	slots  []*slot
	usages map[netip.Addr]*addressUsage
}

type addressUsage struct {
	address   netip.Addr
	slotCount int
}

type slot struct {
	connection net.Conn
	usage      *addressUsage
}

func newAddressLimiter(maxTotal, maxPerAddress int) *addressLimiter {
	return &addressLimiter{maxTotal: maxTotal, maxPerAddress: maxPerAddress, usages: map[netip.Addr]*addressUsage{}}
}

func getRemoteAddress(connection net.Conn) netip.Addr {
	return peer.ParseAddress(connection.RemoteAddr().String())
}

// acquireSlot admits connection, which a later call may evict and close. release is idempotent.
func (l *addressLimiter) acquireSlot(connection net.Conn) (release func(), admitted bool) {
	added, evicted := l.addSlot(connection)
	if evicted != nil {
		_ = evicted.connection.Close() // Its owner sees the error of its next read.
	}
	return func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.removeSlot(added)
	}, added != nil
}

func (l *addressLimiter) addSlot(connection net.Conn) (added, evicted *slot) {
	address := getRemoteAddress(connection)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	usage := l.usages[address]
	if usage == nil {
		usage = &addressUsage{address: address}
	}
	if usage.slotCount >= l.maxPerAddress && !address.IsLoopback() {
		return nil, nil
	}
	if len(l.slots) >= l.maxTotal {
		// MaxFunc returns the first maximum. A difference of 1 would let two addresses evict each other forever.
		evicted = slices.MaxFunc(l.slots, func(a, b *slot) int { return a.usage.slotCount - b.usage.slotCount })
		if evicted.usage.slotCount-usage.slotCount < 2 {
			return nil, nil
		}
		l.removeSlot(evicted)
	}
	added = &slot{connection, usage}
	usage.slotCount++
	l.slots, l.usages[address] = append(l.slots, added), usage
	return added, evicted
}

// removeSlot requires the mutex.
func (l *addressLimiter) removeSlot(removed *slot) {
	if index := slices.Index(l.slots, removed); index >= 0 {
		l.slots = slices.Delete(l.slots, index, index+1)
		if removed.usage.slotCount--; removed.usage.slotCount == 0 {
			delete(l.usages, removed.usage.address)
		}
	}
}
