package cache

import "testing"

func TestFIFOEvictsOldestValuesAboveMaxCost(t *testing.T) {
	c := NewFIFO[int, string](10)
	c.Add(1, "a", 4)
	c.Add(2, "b", 6)
	if c.Get(1) != "a" || c.Len() != 2 {
		t.Errorf("values=%v at maxCost, expected keys 1 and 2", c.values)
	}
	if c.Add(3, "c", 1); c.Get(1) != "" || c.Get(2) != "b" || c.Get(3) != "c" {
		t.Errorf("values=%v, expected keys 2 and 3", c.values)
	}
	if c.Add(4, "d", 11); c.Len() != 0 || c.freeCost != 10 {
		t.Errorf("values=%v and freeCost=%d after a cost above maxCost, expected none and 10", c.values, c.freeCost)
	}
}

func TestGenerationalKeepsRecentValuesWithinItsBound(t *testing.T) {
	c, createCount := NewGenerational[int, int](4), 0
	for key := range 100 {
		c.GetOrCreate(-1, func() int { createCount++; return 0 })
		c.GetOrCreate(key, func() int { return key })
	}
	if size := len(c.current) + len(c.previous); createCount != 1 || size > 8 {
		t.Errorf("createCount=%d and size=%d, expected 1 and at most 8", createCount, size)
	}
}
