package gateway

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/resources"
)

type clockEnv struct{ node.Env }

func (clockEnv) Now() time.Time { return time.Now() }

func TestOnlyTheConversionOfJSONHoldsASlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSlotLoad().service
		s.gateway.env, s.quotas = clockEnv{}, newQuotas(resources.DivideMemory(resources.MaxDefaultClientBytes))
		requestCount := 4 * countClassSlots()
		var convertingCount, conversionCount atomic.Int64
		convertMessage := func() {
			assert.LessOrEqual(t, convertingCount.Add(1), int64(countClassSlots()))
			time.Sleep(time.Millisecond)
			convertingCount.Add(-1)
			conversionCount.Add(1)
		}
		// The requests wait for each other in the handler and after their write, which a held slot would prevent.
		var handlers, writes, group sync.WaitGroup
		handlers.Add(requestCount)
		writes.Add(requestCount)
		handle := responseLimiter{}.WrapUnary(func(context.Context, connect.AnyRequest) (connect.AnyResponse, error) {
			handlers.Done()
			handlers.Wait()
			return connect.NewResponse(&remintv1.GetChunkDataResponse{Data: make([]byte, minSlotMessageBytes)}), nil
		})
		server := s.limitRequests(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			_, err := io.ReadAll(request.Body)
			assert.NoError(t, err)
			convertMessage()
			_, err = handle(request.Context(), nil)
			assert.NoError(t, err)
			convertMessage()
			_, _ = writer.Write(nil)
			writes.Done()
			writes.Wait()
		}))
		for range requestCount {
			request := httptest.NewRequest(http.MethodPost, "/", strings.NewReader(strings.Repeat(" ", minSlotMessageBytes)))
			request.Header.Set("Content-Type", "application/json")
			group.Go(func() { server.ServeHTTP(httptest.NewRecorder(), request) })
		}
		group.Wait()
		require.EqualValues(t, 2*requestCount, conversionCount.Load())
	})
}
