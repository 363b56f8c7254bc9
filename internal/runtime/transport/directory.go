package transport

import (
	"fmt"

	"github.com/remint/remint/internal/protocol/peer"
)

// Peer is an entry of the directory. A peer without an Address is never dialled.
type Peer struct {
	ID      peer.ID
	Address string
	Key     [32]byte
}

func (t *Transport) addPeer(entry *Peer) error {
	if other, found := t.idsByKey[entry.Key]; found {
		return fmt.Errorf("peers %s and %s have the same key %x", other, entry.ID, entry.Key)
	}
	if t.directory[entry.ID] != nil {
		return fmt.Errorf("peer %s is listed twice", entry.ID)
	}
	if entry.ID == t.config.Self && entry.Key != t.publicKey {
		return fmt.Errorf("node key is %x, but %s is registered with key %x", t.publicKey, entry.ID, entry.Key)
	}
	if entry.ID.Role == peer.Gateway {
		t.nextAnonymousIndex = max(t.nextAnonymousIndex, entry.ID.Index+1)
	}
	t.directory[entry.ID], t.idsByKey[entry.Key] = entry, entry.ID
	t.registeredAddresses[peer.ParseAddress(entry.Address)] = true
	return nil
}

// UpdatePeers adds peers to the directory, or changes their addresses. An ID keeps its key. A peer with
// an empty Address is no longer kept connected.
func (t *Transport) UpdatePeers(peers []Peer) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, entry := range peers {
		// A faulty executor may have offered the key of a joining member as a worker's.
		t.unbindKey(entry.Key)
		if known := t.directory[entry.ID]; known != nil && known.Key == entry.Key {
			t.directory[entry.ID], t.registeredAddresses[peer.ParseAddress(entry.Address)] = &entry, true
		} else if err := t.addPeer(&entry); err != nil {
			return err
		}
		if r := t.remotes[entry.ID]; r != nil {
			r.setAddress(entry.Address)
		}
		t.disconnectAnonymous(entry.Key)
	}
	return nil
}

// disconnectAnonymous closes the connections that key opened before it was known, on which it counts as
// a gateway. The caller holds the mutex.
func (t *Transport) disconnectAnonymous(key [32]byte) {
	if r := t.anonymous[key]; r != nil {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.closeConnections()
	}
}

func (t *Transport) findPeer(id peer.ID) *Peer {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.directory[id]
}

func (t *Transport) findID(key [32]byte) (id peer.ID, found bool) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	id, found = t.idsByKey[key]
	return id, found
}

// getRemote returns the state of a registered or connected peer, or nil. State is created on first
// use, because most nodes talk to a small part of the directory.
func (t *Transport) getRemote(id peer.ID) *remote {
	t.mutex.RLock()
	r := t.remotes[id]
	t.mutex.RUnlock()
	if r != nil || t.findPeer(id) == nil {
		return r
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.remotes[id] == nil {
		t.remotes[id] = newRemote(t, *t.directory[id], t.computeLimits(id.Role))
	}
	return t.remotes[id]
}

// computeLimits returns the limits of one registered peer of role. The members of a large role divide
// its inbound rate, so that their faulty third cannot occupy all cores (I14). The caller holds the mutex.
func (t *Transport) computeLimits(role peer.Role) *[laneCount]laneLimits {
	memberCount, limits := 0, registeredLimits
	for id := range t.directory {
		if id.Role == role && role < peer.Gateway {
			memberCount++
		}
	}
	for index := range limits {
		limits[index].bytesPerSecond /= min(max(memberCount/fullRateMemberCount, 1), maxRateDivisor)
	}
	return &limits
}
