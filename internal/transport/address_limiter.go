package transport

import (
	"net/netip"
	"sync"
)

// addressLimiter bounds a number of connections, in total and per remote address.
type addressLimiter struct {
	maxTotal, maxPerAddress int

	mutex  sync.Mutex
	total  int
	counts map[netip.Addr]int
}

func newAddressLimiter(maxTotal, maxPerAddress int) *addressLimiter {
	return &addressLimiter{maxTotal: maxTotal, maxPerAddress: maxPerAddress, counts: map[netip.Addr]int{}}
}

func (l *addressLimiter) acquire(address netip.Addr) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.total >= l.maxTotal || l.counts[address] >= l.maxPerAddress && !address.IsLoopback() {
		return false
	}
	l.total++
	l.counts[address]++
	return true
}

func (l *addressLimiter) release(address netip.Addr) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.total--
	if l.counts[address]--; l.counts[address] == 0 {
		delete(l.counts, address)
	}
}
