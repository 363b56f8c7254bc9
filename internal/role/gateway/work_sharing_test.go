package gateway_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/api/remint/v1/remintv1connect"
	"github.com/remint/remint/internal/role/gateway"
)

func postFromAddress(ctx context.Context, handler http.Handler, addressIndex int, procedure, body string) *httptest.ResponseRecorder {
	request := httptest.NewRequestWithContext(ctx, http.MethodPost, procedure, strings.NewReader(body))
	request.RemoteAddr = fmt.Sprintf("192.0.2.%d:1000", addressIndex)
	request.Header.Set("Content-Type", "application/json")
	response := httptest.NewRecorder()
	handler.ServeHTTP(response, request)
	return response
}

func TestReceiptLookupDoesNotWaitForPastReadsToEnd(t *testing.T) {
	for name, addressCount := range map[string]int{"of its own address": 1, "of more addresses than the limit on paused work": 70} {
		t.Run(name, func(t *testing.T) {
			// Each class of work has one slot.
			defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
			n := newNetwork(t, keyedAccountCount)
			g := n.addGateway(gateway.Start)
			n.submitAndWait(g, n.signTransfer(1, 0, 1))
			n.finishGatewayWork()
			handler := g.Handler()
			var group sync.WaitGroup
			defer group.Wait()
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			var searchCount, endedCount atomic.Int64
			g.ObserveWriteSearches(func() {
				searchCount.Add(1)
				// Each search exceeds a time slice, and no read ends before the lookup unless that waits for it.
				time.Sleep(200 * time.Millisecond / time.Duration(addressCount))
			})
			const queryCount = 256
			body := `{"height":0,"queries":[` + strings.Repeat(`{"account":1},`, queryCount-1) + `{"account":1}]}`
			for index := range addressCount {
				group.Go(func() {
					postFromAddress(ctx, handler, index, remintv1connect.LedgerServiceReadProcedure, body)
					endedCount.Add(1)
				})
			}
			require.Eventually(t, func() bool { return searchCount.Load() > int64(2*addressCount) }, time.Minute, time.Millisecond)
			unknownID := `{"transactionId":"` + strings.Repeat("A", 43) + `="}`
			response := postFromAddress(ctx, handler, 0, remintv1connect.LedgerServiceGetReceiptProcedure, unknownID)
			require.Contains(t, response.Body.String(), "not_found")
			require.Zero(t, endedCount.Load())
			require.Less(t, searchCount.Load(), int64(queryCount*addressCount))
		})
	}
}
