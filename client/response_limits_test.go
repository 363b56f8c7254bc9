package client_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"net/http"
	"strings"
	"sync"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/api/remint/v1/remintv1connect"
	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/testing/ledgertest"
)

func serveBytes(status int, contentType string, body []byte) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", contentType)
		writer.WriteHeader(status)
		_, _ = writer.Write(body)
	})
}

func encodeField(number protowire.Number, content []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), content)
}

func TestResponseWithTooManyElementsIsNotDecoded(t *testing.T) {
	const elementCount = 100_000
	ledger := ledgertest.New()
	for name, body := range map[string][]byte{
		"events":     bytes.Repeat(encodeField(1, nil), elementCount),
		"operations": encodeField(1, bytes.Repeat(encodeField(40, nil), elementCount)),
	} {
		url := startReplacing(t, ledger, remintv1connect.StorefrontServiceListTransactionsProcedure,
			serveBytes(http.StatusOK, "application/proto", body))
		_, err := openClient(t, ledger, url).ListTransactions(makeContext(t), 1, client.PageRequest{})
		require.ErrorContains(t, err, "more than 65536 list elements", name)
		require.ErrorIs(t, err, client.ErrUnavailable, name)
	}
}

func TestLargeErrorIsNotDecoded(t *testing.T) {
	ledger := ledgertest.New()
	failure := `{"code":"not_found","message":"` + strings.Repeat("a", 1<<20) + `"}`
	url := startReplacing(t, ledger, remintv1connect.LedgerServiceGetReceiptProcedure,
		serveBytes(http.StatusBadGateway, "application/json", []byte(failure)))
	_, err := openClient(t, ledger, url).GetReceipt(makeContext(t), client.Hash{})
	require.NotErrorIs(t, err, client.ErrNotFound)

	end := `{"error":` + failure + `}`
	url = startReplacing(t, ledger, remintv1connect.LedgerServiceStreamBlocksProcedure, serveBytes(http.StatusOK,
		"application/connect+proto", append(binary.BigEndian.AppendUint32([]byte{2}, uint32(len(end))), end...)))
	err = openClient(t, ledger, url).StreamBlocks(makeContext(t), client.BlockRange{FromHeight: 1, ToHeight: 1}, nil)
	require.ErrorContains(t, err, "the end of the stream has")
}

func TestInvalidReferenceIsRejectedWithoutARequest(t *testing.T) {
	ledger := ledgertest.New()
	c := openClient(t, ledger, startGateway(t, ledger, ledgertest.Faults{}))
	for _, reference := range []string{strings.Repeat("a", 129), "caf\xe9"} {
		_, err := c.Read(makeContext(t), client.QueryPayment(reference))
		require.ErrorContains(t, err, "expected valid UTF-8 of at most 128")
	}
}

func TestCloseEndsGetStatus(t *testing.T) {
	const procedure = remintv1connect.LedgerServiceGetStatusProcedure
	ledger, isRequested := ledgertest.New(), make(chan struct{})
	reportRequest := sync.OnceFunc(func() { close(isRequested) })
	c := openClient(t, ledger, startReplacing(t, ledger, procedure, connect.NewUnaryHandlerSimple(procedure,
		func(ctx context.Context, _ *remintv1.GetStatusRequest) (*remintv1.GetStatusResponse, error) {
			reportRequest()
			<-ctx.Done()
			return nil, ctx.Err()
		})))
	go func() {
		<-isRequested
		c.Close()
	}()
	_, err := c.GetStatus(makeContext(t))
	assert.ErrorIs(t, err, client.ErrClosed)
}
