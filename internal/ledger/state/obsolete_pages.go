package state

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/remint/remint/internal/runtime/storage"
)

// obsoletePages holds the stored pages whose top branch a deletion has removed. A stored parent may refer
// to such a page until a whole sweep has passed. It is safe for concurrent use.
type obsoletePages struct {
	mutex sync.Mutex
	// isFromEarlierSweep has a key for each page.
	isFromEarlierSweep map[pageID]bool
	// unrecorded holds the pages that were added since the last capture.
	unrecorded []pageID
}

func makeObsoleteKey(id pageID) []byte {
	return append(append([]byte{obsoleteTable}, id.prefix[:]...), id.bit)
}

func (o *obsoletePages) addPage(id pageID) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.isFromEarlierSweep == nil {
		o.isFromEarlierSweep = map[pageID]bool{}
	}
	o.isFromEarlierSweep[id], o.unrecorded = false, append(o.unrecorded, id)
}

// removePage records that a new page has id, and reports whether an obsolete one had it.
func (o *obsoletePages) removePage(id pageID) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	_, found := o.isFromEarlierSweep[id]
	delete(o.isFromEarlierSweep, id)
	return found
}

// takeUnrecorded returns the pages that were added since its last call and are still obsolete, in key order.
func (o *obsoletePages) takeUnrecorded() (ids []pageID) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, id := range o.unrecorded {
		if _, found := o.isFromEarlierSweep[id]; found {
			ids = append(ids, id)
		}
	}
	o.unrecorded = nil
	slices.SortFunc(ids, comparePageIDs)
	return ids
}

// finishSweep removes and returns the pages that were obsolete before the sweep began, in key order.
func (o *obsoletePages) finishSweep() (ids []pageID) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, id := range slices.SortedFunc(maps.Keys(o.isFromEarlierSweep), comparePageIDs) {
		if o.isFromEarlierSweep[id] {
			ids = append(ids, id)
			delete(o.isFromEarlierSweep, id)
		} else {
			o.isFromEarlierSweep[id] = true
		}
	}
	return ids
}

// deleteUnreachablePages empties obsoleteTable, and deletes those of its pages to which no stored page refers. The others
// are part of the trie that Open returns. top holds the items of the root record.
func (d *Database) deleteUnreachablePages(top []item) error {
	var batch storage.Batch
	var ids []pageID
	err := d.pages.Scan([]byte{obsoleteTable}, []byte{obsoleteTable + 1}, func(key, _ []byte) bool {
		if batch.Delete(slices.Clone(key)); len(key) == storeKeyBytes && key[storeKeyBytes-1] < keyBits {
			ids = append(ids, pageID{Key(key[1:]), key[storeKeyBytes-1]})
		}
		return true
	})
	if err != nil || len(batch.Operations) == 0 {
		return err
	}
	reachable := map[pageID]bool{}
	if err := d.findReferences(top, ids, reachable); err != nil {
		return err
	}
	for _, id := range ids {
		if !reachable[id] {
			batch.Delete(id.appendStoreKey(nil))
		}
	}
	return d.pages.Apply(&batch)
}

// findReferences adds to reachable the pages that items refer to, and repeats that for each of them that is above one of ids.
func (d *Database) findReferences(items []item, ids []pageID, reachable map[pageID]bool) error {
	for _, next := range items {
		if next.isLeaf() {
			continue
		}
		reachable[next.id] = true
		covered := slices.DeleteFunc(slices.Clone(ids), func(id pageID) bool {
			return id.bit <= next.id.bit || makePageID(&id.prefix, next.id.bit) != next.id
		})
		if len(covered) == 0 {
			continue
		}
		stored := d.readStoredPage(next.id)
		children, _, err := decodePage(nil, next.id, stored.data)
		if err = cmp.Or(stored.err, err); err != nil {
			return fmt.Errorf("read the state page with prefix=%x and bit=%d: %w", next.id.prefix, next.id.bit, err)
		}
		if err := d.findReferences(children, covered, reachable); err != nil {
			return err
		}
	}
	return nil
}
