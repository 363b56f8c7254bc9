package storage

import "github.com/remint/remint/internal/wire"

// LoadRecord decodes the only key of table into value, which is unchanged if the key is absent.
func LoadRecord(store Store, table byte, value wire.Coder) (found bool, err error) {
	data, found, err := store.Get(MakeKey(table))
	if err != nil || !found {
		return false, err
	}
	return true, wire.Decode(data, value)
}
