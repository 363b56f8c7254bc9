package remintv1

import (
	"math/big"
	"net/http"
)

// rejectedQueriesHeader marks the failed_precondition error of a Read. Its value is a hexadecimal number in which the bit with
// the index of each rejected query is set. A list of 1,024 indexes would exceed a proxy's buffer for headers.
const rejectedQueriesHeader = "Remint-Rejected-Queries"

// QuerySet is a set of the indexes of the queries of a request. The zero value is empty.
type QuerySet struct{ bits big.Int }

// AddIndex adds index to s.
func (s *QuerySet) AddIndex(index int) { s.bits.SetBit(&s.bits, index, 1) }

// HasIndex reports whether s has index.
func (s *QuerySet) HasIndex(index int) bool { return s.bits.Bit(index) == 1 }

// WriteHeader stores s in the Remint-Rejected-Queries field of header.
func (s *QuerySet) WriteHeader(header http.Header) {
	header.Set(rejectedQueriesHeader, s.bits.Text(16))
}

// ParseRejectedQueries is the inverse of QuerySet.WriteHeader. It returns nil if the field is absent, malformed or empty.
func ParseRejectedQueries(header http.Header) *QuerySet {
	var set QuerySet
	if _, isValid := set.bits.SetString(header.Get(rejectedQueriesHeader), 16); !isValid || set.bits.Sign() <= 0 {
		return nil
	}
	return &set
}
