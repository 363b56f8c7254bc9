package transport

import (
	"container/list"
	"io"
	"net"
	"net/netip"
	"sync"

	"github.com/remint/remint/internal/protocol/peer"
)

// AddressLimiter bounds a number of connections, in total and per remote address other than loopback.
// When it is full, the addresses converge on equal shares: a new connection evicts the oldest one of
// the address that holds the most. Excluding an address therefore takes maxTotal others.
// Every operation takes constant time, and is safe for concurrent use.
type AddressLimiter struct {
	maxTotal, maxPerAddress int

	mutex     sync.Mutex
	slotCount int
	usages    map[netip.Addr]*addressUsage
	// ranks[i] lists each *addressUsage with i+1 slots. The last list is not empty.
	ranks []*list.List
}

type addressUsage struct {
	address netip.Addr
	// slots lists each *slot in order of admission.
	slots       list.List
	rankElement *list.Element
}

type slot struct {
	connection io.Closer
	// usage and element are nil for a trusted connection.
	usage     *addressUsage
	element   *list.Element
	isRemoved bool
}

// NewAddressLimiter returns a limiter without connections.
func NewAddressLimiter(maxTotal, maxPerAddress int) *AddressLimiter {
	return &AddressLimiter{maxTotal: maxTotal, maxPerAddress: maxPerAddress, usages: map[netip.Addr]*addressUsage{}}
}

func getRemoteAddress(connection net.Conn) netip.Addr {
	return peer.ParseAddress(connection.RemoteAddr().String())
}

// CountSlots returns the number of admitted connections.
func (l *AddressLimiter) CountSlots() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.slotCount
}

// AcquireSlot admits connection, which a later call may evict and close unless isTrusted is set. A trusted
// connection may also evict the last one of an address. release is idempotent.
func (l *AddressLimiter) AcquireSlot(connection net.Conn, isTrusted bool) (release func(), admitted bool) {
	added, evicted := l.addSlot(connection, isTrusted)
	if evicted != nil {
		_ = evicted.connection.Close() // Its owner sees the error of its next read.
	}
	return func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.removeSlot(added)
	}, added != nil
}

func (l *AddressLimiter) addSlot(connection net.Conn, isTrusted bool) (added, evicted *slot) {
	address := getRemoteAddress(connection)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	usage := l.usages[address]
	if usage == nil {
		usage = &addressUsage{address: address}
	}
	if usage.slots.Len() >= l.maxPerAddress && !address.IsLoopback() {
		return nil, nil
	}
	if l.slotCount >= l.maxTotal {
		// A difference of 1 would let two addresses evict each other forever.
		if len(l.ranks) == 0 || !isTrusted && len(l.ranks)-usage.slots.Len() < 2 {
			return nil, nil
		}
		evicted = l.ranks[len(l.ranks)-1].Front().Value.(*addressUsage).slots.Front().Value.(*slot)
		l.removeSlot(evicted)
	}
	added = &slot{connection: connection}
	if l.slotCount++; !isTrusted {
		added.usage, added.element = usage, usage.slots.PushBack(added)
		l.updateRank(usage, usage.slots.Len()-1)
	}
	return added, evicted
}

// removeSlot requires the mutex.
func (l *AddressLimiter) removeSlot(removed *slot) {
	if removed == nil || removed.isRemoved {
		return
	}
	removed.isRemoved = true
	l.slotCount--
	if usage := removed.usage; usage != nil {
		usage.slots.Remove(removed.element)
		l.updateRank(usage, usage.slots.Len()+1)
	}
}

// updateRank moves usage, which had previousCount slots, to its present rank. It requires the mutex.
func (l *AddressLimiter) updateRank(usage *addressUsage, previousCount int) {
	if previousCount == 0 {
		l.usages[usage.address] = usage
	} else {
		l.ranks[previousCount-1].Remove(usage.rankElement)
	}
	count := usage.slots.Len()
	if count > len(l.ranks) {
		l.ranks = append(l.ranks, list.New())
	}
	if count == 0 {
		delete(l.usages, usage.address)
	} else {
		usage.rankElement = l.ranks[count-1].PushBack(usage)
	}
	if lastIndex := len(l.ranks) - 1; l.ranks[lastIndex].Len() == 0 {
		l.ranks = l.ranks[:lastIndex]
	}
}
