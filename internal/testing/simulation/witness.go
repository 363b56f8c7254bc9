package simulation

import (
	"maps"
	"slices"

	"github.com/remint/remint/internal/runtime/storage"
)

// witnessStoreName is the entry of a Disk that holds the witness of each store, under its name.
const witnessStoreName = "sync-counts"

// witness is the node.Witness of one store.
type witness struct {
	records *storage.Memory
	key     []byte
}

func (w *witness) ReadRecord() ([]byte, error) {
	record, _, err := w.records.Get(w.key)
	return record, err
}

func (w *witness) WriteRecord(record []byte) error {
	var batch storage.Batch
	batch.Set(w.key, record)
	if err := w.records.Apply(&batch); err != nil {
		return err
	}
	return w.records.Sync()
}

// openStore returns the store with name, which it creates if needed.
func (d Disk) openStore(name string) (store *storage.Memory, isNew bool) {
	if isNew = d[name] == nil; isNew {
		d[name] = storage.NewMemory()
	}
	return d[name], isNew
}

// ListStores returns the names of the stores that a role has opened, in ascending order.
func (d Disk) ListStores() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(d)), func(name string) bool { return name == witnessStoreName })
}

// RestoreStore crashes the node, and replaces the store with name by its copy in saved, or deletes it if
// saved has none. Restart starts the node.
func (n *Node) RestoreStore(name string, saved Disk) {
	n.Crash()
	disk := n.SaveDisk()
	if disk[name] = saved[name]; saved[name] == nil {
		delete(disk, name)
	}
	n.RestoreDisk(disk)
}
