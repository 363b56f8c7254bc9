package admission

import "slices"

// clientCounts holds the transactions in flight of each client that has any.
type clientCounts map[string]int

func (c clientCounts) add(client string, change int) {
	c[client] += change
	if c[client] == 0 {
		delete(c, client)
	}
}

// sumUpTo returns the transactions in flight, of which at most share count for each client.
func (c clientCounts) sumUpTo(share int) (total int) {
	for _, count := range c {
		total += min(count, share)
	}
	return total
}

// computeShare returns the max-min fair share of limit, and at least 1. It sorts demands.
func computeShare(demands []int, limit int) (share int) {
	slices.Sort(demands)
	for index, demand := range demands {
		share = limit / (len(demands) - index)
		if demand > share {
			break
		}
		limit -= demand
	}
	return max(share, 1)
}
