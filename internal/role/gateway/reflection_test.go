package gateway_test

import (
	"net/http"
	"testing"

	"connectrpc.com/connect"
	"connectrpc.com/grpcreflect"
	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/role/gateway"
)

func TestReflectionDescribesEveryService(t *testing.T) {
	n := newNetwork(t, keyedAccountCount)
	ctx, server := n.startServer(n.addGateway(gateway.Start))
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	stream := grpcreflect.NewClient(&http.Client{Transport: transport}, server.URL, connect.WithGRPC()).NewStream(ctx)
	names, err := stream.ListServices()
	if err != nil || len(names) != 3 {
		t.Errorf("services %v with error %v, expected 3", names, err)
	}
	for _, name := range names {
		_, err := stream.FileContainingSymbol(name)
		require.NoError(t, err)
	}
	_, err = stream.Close()
	require.NoError(t, err)
}
