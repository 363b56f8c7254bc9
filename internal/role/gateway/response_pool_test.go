package gateway

import (
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/runtime/resources"
)

func TestLargeResponseEvictsThoseOfAHeavierAddress(t *testing.T) {
	const responseBytes = 2 << 20
	pool := newQuotas(resources.DivideMemory(resources.MaxDefaultClientBytes)).responses
	var meters []*responseMeter
	chargeResponse := func(client string) error {
		recorder := &deadlineRecorder{ResponseRecorder: httptest.NewRecorder()}
		m := &responseMeter{pool: pool, client: client, writer: &deadlineWriter{controller: http.NewResponseController(recorder), closeConnection: func() {}}}
		meters = append(meters, m)
		return pool.setBytes(m, &m.messageBytes, responseBytes)
	}
	for index := range 16 {
		for chargeResponse(fmt.Sprint("flood", index)) == nil {
			require.LessOrEqual(t, pool.quota.totalCount, pool.quota.sharedLimit)
		}
		require.LessOrEqual(t, pool.evictedBytes, pool.quota.clientLimit)
		var open []*responseMeter
		for _, m := range meters {
			if m.isEvicted {
				require.Equal(t, connect.CodeResourceExhausted, connect.CodeOf(m.chargeMessage(&remintv1.StreamBlocksResponse{})))
				pool.releaseMeter(m)
			} else {
				open = append(open, m)
			}
		}
		meters = open
		require.NoError(t, chargeResponse("auditor"), "beside %d addresses", index+1)
		pool.releaseMeter(meters[len(meters)-1])
		meters = meters[:len(meters)-1]
	}
	for _, m := range meters {
		pool.releaseMeter(m)
	}
	require.Zero(t, pool.quota.totalCount)
	require.Zero(t, pool.evictedBytes)
	require.Empty(t, pool.senders)
}

func TestAbortEndsAWriteThatTheClientDoesNotRead(t *testing.T) {
	for _, isMultiplexed := range []bool{false, true} {
		writers, results := make(chan *deadlineWriter, 1), make(chan error, 1)
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(original http.ResponseWriter, _ *http.Request) {
			writer := &deadlineWriter{ResponseWriter: original, controller: http.NewResponseController(original), closeConnection: func() {}}
			writers <- writer
			_, err := io.Copy(struct{ io.Writer }{writer}, rand.Reader)
			results <- err
		}))
		server.EnableHTTP2 = isMultiplexed
		server.StartTLS()
		response, err := server.Client().Get(server.URL)
		require.NoError(t, err)
		(<-writers).abortResponse()
		select {
		case err := <-results:
			require.Error(t, err)
		case <-time.After(transferTimeout / 2):
			t.Errorf("isMultiplexed=%t: the write continues after the abort", isMultiplexed)
		}
		_ = response.Body.Close()
		server.Close()
	}
}

func TestOnlyAnAbortedResponseThatDoesNotEndClosesItsConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, hasEnded := range []bool{false, true} {
			var isClosed atomic.Bool
			recorder := &deadlineRecorder{ResponseRecorder: httptest.NewRecorder()}
			writer := &deadlineWriter{controller: http.NewResponseController(recorder), closeConnection: func() { isClosed.Store(true) }}
			if writer.abortResponse(); hasEnded {
				writer.confirmAbort()
			}
			writer.renewDeadline()
			require.True(t, recorder.deadline.Before(time.Now()))
			time.Sleep(2 * abortTimeout)
			require.Equal(t, !hasEnded, isClosed.Load())
		}
	})
}
