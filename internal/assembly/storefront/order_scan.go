package storefront

// maxSkippedOrders bounds the ended rows that a page passes before its first row, and after it.
const maxSkippedOrders = 1024

// minSweptOrders is the number of ended rows from which a page has the index delete them.
const minSweptOrders = 32

// orderScan sizes the reads of the index for one page of listings or orders. Until a sweep, the index keeps a row that has
// expired or ended with its key, because neither causes a write.
type orderScan struct {
	// limit is that of the page, and rowCount the number of index rows of the next read.
	limit, rowCount, skippedCount int
	// endedCount is the number of rows without an open order in the last read, unless skipRead has passed them.
	endedCount int
}

// needsSweep reports whether the page has passed minSweptOrders.
func (s *orderScan) needsSweep() bool { return s.skippedCount+s.endedCount >= minSweptOrders }

// widenRead reports whether to repeat a read that has left the page short. A read of only the following rows could have
// another height.
func (s *orderScan) widenRead() bool {
	previousCount := s.rowCount
	s.rowCount = min(2*s.rowCount, s.limit+maxSkippedOrders)
	return s.rowCount > previousCount
}

// skipRead passes a read whose rows have all ended, and reports whether the page should end empty.
func (s *orderScan) skipRead() bool {
	s.rowCount, s.skippedCount, s.endedCount = maxPageRows, s.skippedCount+s.endedCount, 0
	return s.skippedCount >= maxSkippedOrders
}
