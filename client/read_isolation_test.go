package client_test

import (
	"bytes"
	"io"
	"net/http"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"google.golang.org/protobuf/proto"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/testing/ledgertest"
)

// startRejectingGateway answers a Read with failed_precondition if shouldReject holds for its queries.
func startRejectingGateway(t *testing.T, ledger *ledgertest.Ledger, shouldReject func([]*remintv1.Query) bool) string {
	return startInterceptingGateway(t, ledger, func(queries []*remintv1.Query, _ http.Header) bool { return shouldReject(queries) })
}

// startInterceptingGateway is startRejectingGateway with the header of the response.
func startInterceptingGateway(t *testing.T, ledger *ledgertest.Ledger, shouldReject func([]*remintv1.Query, http.Header) bool) string {
	honest := ledger.NewHandler(ledgertest.Faults{})
	server := ledgertest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var message remintv1.ReadRequest
		body, _ := io.ReadAll(request.Body)
		if path.Base(request.URL.Path) == "Read" && proto.Unmarshal(body, &message) == nil && shouldReject(message.Queries, writer.Header()) {
			writer.Header().Set("Content-Type", "application/json")
			writer.WriteHeader(http.StatusBadRequest)
			_, _ = io.WriteString(writer, `{"code":"failed_precondition"}`)
			return
		}
		request.Body = io.NopCloser(bytes.NewReader(body))
		honest.ServeHTTP(writer, request)
	}))
	server.Start()
	t.Cleanup(server.Close)
	return server.URL
}

// startNamingGateway rejects a Read with the queries that selectQueries returns, if there are any.
func startNamingGateway(t *testing.T, ledger *ledgertest.Ledger, selectQueries func([]*remintv1.Query) []int) string {
	return startInterceptingGateway(t, ledger, func(queries []*remintv1.Query, header http.Header) bool {
		var rejected remintv1.QuerySet
		indexes := selectQueries(queries)
		for _, index := range indexes {
			rejected.AddIndex(index)
		}
		rejected.WriteHeader(header)
		return len(indexes) > 0
	})
}

// readPastAccounts reads accountCount accounts concurrently, and returns the error of each.
func readPastAccounts(t *testing.T, ledger *ledgertest.Ledger, accountCount int, gateways ...string) []error {
	c, err := client.New(ledger.GenesisFile, client.Config{Gateways: gateways, PreferredCount: 1, SilenceTimeout: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	ledger.Seal()
	return readAccountsAtHeight1(t, c, accountCount)
}

func readAccountsAtHeight1(t *testing.T, c *client.Client, accountCount int) []error {
	var group sync.WaitGroup
	ctx, failures := makeContext(t), make([]error, accountCount)
	for account := range failures {
		group.Add(1)
		c.ReadAsync(ctx, client.QueryAccount(uint64(account)).AtHeight(1), func(_ client.Answer, err error) {
			failures[account] = err
			group.Done()
		})
	}
	group.Wait()
	return failures
}

func TestRejectedBatchMovesToTheNextGateway(t *testing.T) {
	t.Parallel()
	const readCount = 64
	var queryCount atomic.Int64
	ledger := ledgertest.New()
	rejecting := startRejectingGateway(t, ledger, func(queries []*remintv1.Query) bool { return queryCount.Add(int64(len(queries))) > 0 })
	assert.Equal(t, make([]error, readCount), readPastAccounts(t, ledger, readCount, rejecting, startGateway(t, ledger, ledgertest.Faults{})))
	assert.LessOrEqual(t, queryCount.Load(), int64(readCount))
}

func TestReadsOfARejectedBatchGetTheirOwnResults(t *testing.T) {
	t.Parallel()
	const readCount = 256
	var queryCount atomic.Int64
	ledger := ledgertest.New()
	gateway := startRejectingGateway(t, ledger, func(queries []*remintv1.Query) bool {
		queryCount.Add(int64(len(queries)))
		return slices.ContainsFunc(queries, func(query *remintv1.Query) bool { return query.GetAccount()%2 == 1 })
	})
	for account, err := range readPastAccounts(t, ledger, readCount, gateway) {
		if account%2 == 1 {
			assert.ErrorIs(t, err, client.ErrUnavailable)
		} else {
			assert.NoError(t, err)
		}
	}
	assert.LessOrEqual(t, queryCount.Load(), int64(3*readCount), "expected each read once in each of 3 rounds")
}

func TestNamedRejectionsNeedNoSingleReads(t *testing.T) {
	t.Parallel()
	const readCount = 1000
	var requestCount atomic.Int64
	ledger := ledgertest.New()
	gateway := startNamingGateway(t, ledger, func(queries []*remintv1.Query) (indexes []int) {
		requestCount.Add(1)
		for index, query := range queries {
			if query.GetAccount()%10 > 0 {
				indexes = append(indexes, index)
			}
		}
		return indexes
	})
	for account, err := range readPastAccounts(t, ledger, readCount, gateway) {
		if account%10 > 0 {
			assert.ErrorIs(t, err, client.ErrUnavailable)
		} else {
			assert.NoError(t, err)
		}
	}
	assert.Less(t, requestCount.Load(), int64(readCount/2))
}

func TestGatewayThatNamesAbsentQueriesHoldsNoRead(t *testing.T) {
	t.Parallel()
	ledger := ledgertest.New()
	gateway := startNamingGateway(t, ledger, func(queries []*remintv1.Query) []int { return []int{len(queries)} })
	for _, err := range readPastAccounts(t, ledger, 64, gateway) {
		assert.ErrorIs(t, err, client.ErrUnavailable)
	}
}

func TestUnreachableGatewayDoesNotHideAMissingHeight(t *testing.T) {
	t.Parallel()
	ledger := ledgertest.New()
	rejecting := startRejectingGateway(t, ledger, func([]*remintv1.Query) bool { return true })
	stopped := ledger.StartGateway(ledgertest.Faults{})
	stopped.Close()
	for _, gateways := range [][]string{{rejecting, stopped.URL}, {stopped.URL, rejecting}} {
		for _, readCount := range []int{1, 8} {
			for _, err := range readPastAccounts(t, ledger, readCount, gateways...) {
				assert.ErrorIs(t, err, client.ErrUnavailable)
				assert.Equal(t, connect.CodeFailedPrecondition, connect.CodeOf(err))
			}
		}
	}
}
