package ledgertest

import (
	"net/http"
	"strings"
	"sync/atomic"
)

// NewLaggingHandler returns a gateway that proves the time, but answers reads from height 1 until it gets a transaction. That
// height must precede the ledger's first transaction.
func (l *Ledger) NewLaggingHandler() http.Handler {
	var isCurrent atomic.Bool
	lagging := l.NewHandler(Faults{GetStaleHeight: func() uint64 { return 1 }})
	current := l.NewHistoryHandler(Faults{OnSubmit: func(int) { isCurrent.Store(true) }}, 1)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if path := request.URL.Path; isCurrent.Load() || strings.Contains(path, "/Submit") || strings.HasSuffix(path, "/ProveTime") {
			current.ServeHTTP(writer, request)
		} else {
			lagging.ServeHTTP(writer, request)
		}
	})
}
