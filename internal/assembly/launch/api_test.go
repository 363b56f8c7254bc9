package launch

import (
	"context"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/remint/remint/internal/assembly/roles"
	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/runtime/httpserver"
	"github.com/remint/remint/internal/runtime/upgrade"
)

func TestUpgradedGatewayWithAPartialIndexHoldsNoClient(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	require.NoError(t, upgrade.ExportListener(listener))

	ctx, cancel := context.WithTimeout(t.Context(), maxClientHold-time.Second)
	var group errgroup.Group
	n := &runningNode{env: inlineEnv{}, role: roles.Running{CheckReady: func() error { return replica.ErrIndexPartial }}}
	require.NoError(t, n.startAPI(ctx, &group, "", httpserver.Config{Handler: http.NotFoundHandler(), MaxConnections: 16}))
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+listener.Addr().String(), nil)
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	cancel()
	require.NoError(t, group.Wait())
}

func TestAStoppingGatewayIsNotServing(t *testing.T) {
	var group errgroup.Group
	n := &runningNode{env: inlineEnv{}}
	require.NoError(t, n.startAPI(t.Context(), &group, "127.0.0.1:0", httpserver.Config{Handler: http.NotFoundHandler()}))
	require.NoError(t, n.checkServing(t.Context()))
	n.drainAPI()
	require.ErrorContains(t, n.checkServing(t.Context()), "stopping")
	require.NoError(t, group.Wait())
}

func TestAStoppingGatewayNeitherSwitchesNorFailsBeforeItsEnd(t *testing.T) {
	var group errgroup.Group
	n := &runningNode{env: inlineEnv{}}
	require.NoError(t, n.startAPI(t.Context(), &group, "127.0.0.1:0", httpserver.Config{Handler: http.NotFoundHandler()}))
	n.drainAPI()
	require.NoError(t, group.Wait())
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.ErrorIs(t, n.exportListener(ctx), context.DeadlineExceeded)
	})
}
