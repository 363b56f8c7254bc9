package client_test

import (
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/testing/ledgertest"
)

// startSilentGateway returns a URL that never answers, and a channel that is closed with its first connection.
func startSilentGateway(t *testing.T) (url string, closed <-chan struct{}) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	done := make(chan struct{})
	go func() {
		defer close(done)
		socket, err := listener.Accept()
		if err == nil {
			_, _ = io.Copy(io.Discard, socket)
			_ = socket.Close()
		}
	}()
	return "http://" + listener.Addr().String(), done
}

// submitThroughFailedGateway checks that each of many waiting transactions moves to the second gateway once.
func submitThroughFailedGateway(t *testing.T, ledger *ledgertest.Ledger, failedURL string) {
	const submissionCount = 300
	var receivedCount atomic.Int64
	fallback := startGateway(t, ledger,
		ledgertest.Faults{OnSubmit: func(count int) { receivedCount.Add(int64(count)) }})
	config := client.Config{Gateways: []string{failedURL, fallback}, PreferredCount: 1, SilenceTimeout: 5 * time.Second}
	c, err := client.New(ledger.GenesisFile, config)
	require.NoError(t, err)
	t.Cleanup(c.Close)
	ctx, results := makeContext(t), make(chan error, submissionCount)
	for range submissionCount {
		transaction := signOperation(t, c, 1, client.Transfer(2, 1))
		c.SubmitAsync(ctx, transaction, 1, func(_ *client.Receipt, err error) { results <- err })
	}
	for range submissionCount {
		require.NoError(t, <-results)
	}
	require.EqualValues(t, submissionCount, receivedCount.Load())
	answer, err := c.Read(ctx, client.QueryAccount(2))
	require.NoError(t, err)
	require.EqualValues(t, 1_000_000+submissionCount, answer.Account.Balance)
	require.Zero(t, answer.Trace.FailureCount, "the failed gateway was readmitted")
}

func TestSilentGatewayLosesItsSocketAndTransactions(t *testing.T) {
	t.Parallel()
	url, closed := startSilentGateway(t)
	submitThroughFailedGateway(t, ledgertest.New(), url)
	<-closed
}

func TestCutOffGatewayLosesItsTransactions(t *testing.T) {
	t.Parallel()
	ledger := ledgertest.New()
	ledger.Seal()
	cutOff := startGateway(t, ledger, ledgertest.Faults{GetStaleHeight: func() uint64 { return 1 }})
	submitThroughFailedGateway(t, ledger, cutOff)
}
