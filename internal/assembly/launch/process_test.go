package launch

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/assembly/genesisfile"
	"github.com/remint/remint/internal/assembly/nodedir"
	"github.com/remint/remint/internal/assembly/roles"
	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/storage"
	"github.com/remint/remint/internal/runtime/storage/pebblestore"
	"github.com/remint/remint/internal/testing/ledgertest"
)

// childDirectoryVariable makes the test binary run a node in that directory.
const childDirectoryVariable = "REMINT_TEST_NODE_DIRECTORY"

func writeGatewayDirectory(t *testing.T, path string) *nodedir.Directory {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	directory := &nodedir.Directory{Path: path, Config: nodedir.Config{Role: peer.Gateway, GenesisFile: genesisfile.GenesisName, Listen: listener.Addr().String()}}
	directory.Identity.NodeKey = eddsa.NewPrivateKey([32]byte{1})
	require.NoError(t, errors.Join(listener.Close(), directory.Write(),
		os.WriteFile(directory.ResolvePath(genesisfile.GenesisName), ledgertest.New().GenesisFile, 0o600)))
	return directory
}

func TestRunReturnsDuringABlockedStart(t *testing.T) {
	directory := writeGatewayDirectory(t, t.TempDir())
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	require.NoError(t, Run(ctx, directory, Options{Start: func(node.Env, roles.Config) (roles.Running, error) {
		cancel()
		select {
		case <-t.Context().Done():
			select {} // The start never finishes, as after the exit of the process.
		case <-time.After(time.Minute):
			t.Error("Run waited for the start")
		}
		return roles.Running{}, nil
	}}))
}

// writeCorruptStore creates a store that opens, and whose value of key fails its checksum.
func writeCorruptStore(t *testing.T, path string, key []byte) {
	var batch storage.Batch
	batch.Set(key, bytes.Repeat([]byte("value"), 1000))
	// The second Open flushes the first one's write-ahead log.
	for _, batch := range []*storage.Batch{&batch, {}} {
		store, err := pebblestore.Open(path, storage.Bulk, slog.Default(), nil)
		require.NoError(t, err)
		require.NoError(t, errors.Join(store.Apply(batch), store.Sync(), store.Close()))
	}
	paths, err := filepath.Glob(filepath.Join(path, "*", "*.blob"))
	require.NoError(t, err)
	content, err := os.ReadFile(paths[0])
	require.NoError(t, errors.Join(err, os.WriteFile(paths[0], bytes.ReplaceAll(content, []byte("value"), []byte("VALUE")), 0o600)))
}

// runCorruptGateway logs without pause, and sends requests to a handler that ignores a failed read.
func runCorruptGateway(t *testing.T, path string) {
	directory, key := writeGatewayDirectory(t, path), []byte("key")
	writeCorruptStore(t, filepath.Join(directory.GetDataPath(), "archive"), key)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	require.NoError(t, Run(ctx, directory, Options{LogJSON: true, Start: func(env node.Env, _ roles.Config) (roles.Running, error) {
		store, err := env.OpenStore("archive", storage.Bulk)
		node.Repeat(env, 0, func() { env.Logger().Info("running") })
		node.Repeat(env, 50*time.Millisecond, func() {
			env.Go(func() { _, _ = http.Head("http://" + directory.Config.Listen) }, nil)
		})
		return roles.Running{Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) { _, _, _ = store.Get(key) })}, err
	}}))
}

func TestCorruptionInAnHTTPHandlerExitsTheProcess(t *testing.T) {
	if path := os.Getenv(childDirectoryVariable); path != "" {
		runCorruptGateway(t, path)
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), childDirectoryVariable+"="+t.TempDir())
	output, err := child.CombinedOutput()
	require.ErrorContains(t, err, "exit status 1")
	lines := strings.Split(strings.TrimSpace(string(output)), "\n")
	if lastLine := lines[len(lines)-1]; !strings.Contains(lastLine, `"level":"ERROR"`) || !strings.Contains(lastLine, "checksum mismatch") {
		t.Errorf("the last log line is %q, expected a JSON error with the checksum mismatch", lastLine)
	}
}

func TestAStoppedGatewayAnswersItsOpenRequestsFromTheLoop(t *testing.T) {
	directory := writeGatewayDirectory(t, t.TempDir())
	ctx, stopGateway := context.WithCancel(t.Context())
	defer stopGateway()
	isListening := func() bool {
		socket, err := net.Dial("tcp", directory.Config.Listen)
		return err == nil && socket.Close() == nil
	}
	started, result := make(chan struct{}), make(chan error, 1)
	go func() {
		result <- Run(ctx, directory, Options{Start: func(env node.Env, _ roles.Config) (roles.Running, error) {
			env.After(0, func() { close(started) })
			return roles.Running{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				for stopGateway(); isListening(); {
					time.Sleep(time.Millisecond)
				}
				if _, isAnswered := callOnLoop(request.Context(), env, env.Now); isAnswered {
					writer.WriteHeader(http.StatusAccepted)
				}
			})}, nil
		}})
	}()
	<-started
	response, err := http.Get("http://" + directory.Config.Listen)
	require.NoError(t, err)
	require.Equal(t, http.StatusAccepted, response.StatusCode)
	require.NoError(t, errors.Join(response.Body.Close(), <-result))
}
