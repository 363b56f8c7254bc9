package client

import (
	"errors"
	"sync"

	"github.com/remint/remint/internal/runtime/cache"
)

// maxInventorySources bounds the lists whose source a Client remembers.
const maxInventorySources = 4096

// errCountMismatch marks a wrong count on a later page of an inventory, which proves nothing against that page's gateway.
var errCountMismatch = errors.New("this page or an earlier one omits an item")

// inventorySources holds the gateway of the first page of each inventory. Only the last page reveals an omission, and not
// its author. So that gateway is asked first for the later pages, and is ejected if one of them fails everywhere. The
// next attempt at the list then begins with another gateway. It is safe for concurrent use.
type inventorySources struct {
	mutex   sync.Mutex
	sources *cache.FIFO[inventoryKey, *gateway]
}

type inventoryKey struct{ account, height uint64 }

// getSource returns nil for a first page and for an unknown list.
func (s *inventorySources) getSource(account uint64, cursor inventoryCursor) *gateway {
	if cursor.rowCount == 0 {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.sources.Get(inventoryKey{account, *cursor.height})
}

func (s *inventorySources) setSource(account, height uint64, source *gateway) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sources.Add(inventoryKey{account, height}, source, 1)
}
