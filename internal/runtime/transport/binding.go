package transport

import (
	"fmt"

	"github.com/remint/remint/internal/protocol/peer"
)

// BindPeer implements node.Env. A bound peer has the limits of an anonymous one.
func (t *Transport) BindPeer(id peer.ID, key [32]byte, address string) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entry, known := Peer{ID: id, Address: address, Key: key}, t.directory[id]
	if owner, found := t.idsByKey[key]; found && !t.isBound(owner) {
		return fmt.Errorf("bind %s: key %x belongs to %s", id, key, owner)
	}
	switch {
	case known != nil && !t.isBound(id):
		return fmt.Errorf("bind %s: it is registered with key %x", id, known.Key)
	case known == nil && key == [32]byte{}, known != nil && *known == entry:
	default:
		t.unbindKey(key)
		t.setBinding(entry)
		t.disconnectAnonymous(key)
	}
	return nil
}

// isBound reports whether BindPeer created id. The caller holds the mutex, as for the methods below.
func (t *Transport) isBound(id peer.ID) bool { return t.remotes[id] != nil && t.remotes[id].isBound }

func (t *Transport) unbindKey(key [32]byte) {
	if id, found := t.idsByKey[key]; found && t.isBound(id) {
		t.setBinding(Peer{ID: id})
	}
}

// setBinding closes the connections of entry.ID and replaces its entry. The ID keeps its remote, so
// that a new key does not renew its inbound limits.
func (t *Transport) setBinding(entry Peer) {
	if known := t.directory[entry.ID]; known != nil {
		delete(t.idsByKey, known.Key)
	} else {
		t.remotes[entry.ID] = newRemote(t, entry, &anonymousLimits)
	}
	if t.directory[entry.ID] = &entry; entry.Key != [32]byte{} {
		t.idsByKey[entry.Key] = entry.ID
	}
	r := t.remotes[entry.ID]
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.closeConnections()
	r.Address, r.Key, r.isBound = entry.Address, entry.Key, true
	r.updateDelay()
}
