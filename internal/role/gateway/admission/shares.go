package admission

import (
	"maps"
	"slices"
)

// clientCounts holds the transactions in flight of each client that has any.
type clientCounts map[string]int

func (c clientCounts) add(client string, change int) {
	c[client] += change
	if c[client] == 0 {
		delete(c, client)
	}
}

// computeShare returns the max-min fair share of limit.
func (c clientCounts) computeShare(limit int) (share int) {
	for index, count := range slices.Sorted(maps.Values(c)) {
		share = limit / (len(c) - index)
		if count > share {
			break
		}
		limit -= count
	}
	return share
}
