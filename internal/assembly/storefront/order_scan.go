package storefront

// maxSkippedOrders bounds the ended rows that a page passes before its first row, and after it.
const maxSkippedOrders = 1024

// orderScan sizes the reads of the index for one page of listings or orders. The index keeps a row that has expired or
// ended with its key, because neither causes a write.
type orderScan struct {
	// limit is that of the page, and rowCount the number of index rows of the next read.
	limit, rowCount, skippedCount int
}

// widenRead reports whether to repeat a read that has left the page short. A read of only the following rows could have
// another height.
func (s *orderScan) widenRead() bool {
	previousCount := s.rowCount
	s.rowCount = min(2*s.rowCount, s.limit+maxSkippedOrders)
	return s.rowCount > previousCount
}

// skipRead passes a read of endedCount rows that have all ended, and reports whether the page should end empty.
func (s *orderScan) skipRead(endedCount int) bool {
	s.rowCount, s.skippedCount = maxPageRows, s.skippedCount+endedCount
	return s.skippedCount >= maxSkippedOrders
}
