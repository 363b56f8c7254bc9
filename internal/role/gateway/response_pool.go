package gateway

import (
	"sync"

	"connectrpc.com/connect"
)

// responsePool charges responses to a quota. If that is full, a response evicts those of an address that holds more, so that
// each of n addresses can have an nth. It is safe for concurrent use.
type responsePool struct {
	quota *quota

	// mutex also guards the counts of each responseMeter.
	mutex sync.Mutex
	// senders holds the meters of each address that have a message and are not evicted.
	senders map[string]map[*responseMeter]struct{}
	// evictedBytes is the memory of evicted requests that have not ended yet. It stays within the limit of an address.
	evictedBytes int
}

func newResponsePool(responseBytes *quota) *responsePool {
	return &responsePool{quota: responseBytes, senders: map[string]map[*responseMeter]struct{}{}}
}

// setBytes sets a field of m, unless the quota refuses the increase. It charges at most the limit of an address, so that even
// the largest block can be sent alone.
func (p *responsePool) setBytes(m *responseMeter, field *int, value int) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if m.isEvicted {
		return newError(connect.CodeResourceExhausted, "address %s holds the most %s, and the gateway is at its limit", m.client, p.quota.name)
	}
	previous := *field
	*field = value
	byteCount := min(max(m.messageBytes, m.reservedBytes), p.quota.clientLimit)
	if byteCount < m.byteCount {
		p.quota.release(m.client, m.byteCount-byteCount)
	} else if byteCount > m.byteCount {
		if err := p.acquireBytes(m.client, byteCount-m.byteCount); err != nil {
			*field = previous
			return err
		}
	}
	m.byteCount = byteCount
	p.setSending(m, m.messageBytes > 0)
	return nil
}

// releaseMeter ends the charge of m, whose request has ended.
func (p *responsePool) releaseMeter(m *responseMeter) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if m.isEvicted {
		p.evictedBytes -= m.byteCount
		m.writer.confirmAbort()
	} else if m.byteCount > 0 {
		p.quota.release(m.client, m.byteCount)
		p.setSending(m, false)
	}
}

// The remaining methods require mutex.

func (p *responsePool) setSending(m *responseMeter, isSending bool) {
	meters := p.senders[m.client]
	switch {
	case isSending && meters == nil:
		p.senders[m.client] = map[*responseMeter]struct{}{m: {}}
	case isSending:
		meters[m] = struct{}{}
	default:
		if delete(meters, m); len(meters) == 0 {
			delete(p.senders, m.client)
		}
	}
}

func (p *responsePool) acquireBytes(client string, byteCount int) error {
	for {
		_, err := p.quota.acquire(client, byteCount)
		if err == nil {
			return nil
		}
		victim := p.selectVictim(p.quota.getClientCount(client) + byteCount)
		if victim == nil || p.evictedBytes+victim.byteCount > p.quota.clientLimit {
			return err
		}
		p.quota.release(victim.client, victim.byteCount)
		p.setSending(victim, false)
		victim.isEvicted, p.evictedBytes = true, p.evictedBytes+victim.byteCount
		victim.writer.abortResponse()
	}
}

// selectVictim returns the largest response of the address that holds the most, or nil unless that is over minHeldBytes.
func (p *responsePool) selectVictim(minHeldBytes int) (victim *responseMeter) {
	var heaviest map[*responseMeter]struct{}
	for client, meters := range p.senders {
		if heldBytes := p.quota.getClientCount(client); heldBytes > minHeldBytes {
			heaviest, minHeldBytes = meters, heldBytes
		}
	}
	for m := range heaviest {
		if victim == nil || m.byteCount > victim.byteCount {
			victim = m
		}
	}
	return victim
}
