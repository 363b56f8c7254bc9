//go:build linux

package test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/remint/remint/internal/testing/long"
)

const (
	// waitTimeout bounds every wait. It is far above any expected duration, so it detects only a stall.
	waitTimeout  = 90 * time.Second
	pollInterval = 100 * time.Millisecond
	maxSlotCount = 5

	// The ports below the ephemeral range are divided into one block for each running network.
	firstPort, blockPortCount, portBlockCount = 16000, 400, 20
)

var (
	binaryPath string
	// slotCount is the number of small networks that run at once. Each uses about 1.5 cores.
	slotCount = int64(min(max(runtime.GOMAXPROCS(0)/2, 1), maxSlotCount))
	slots     = semaphore.NewWeighted(slotCount)
)

// defaultScenarios run without the tag long. Every other test that reserves slots is a long one.
var defaultScenarios = []string{
	"TestDemo", "TestEveryOperationAndFailureCode", "TestKilledNodes", "TestRestartWithoutSomeNodes",
	"TestReturnWithEmptyDisk", "TestStoredLedgersResume", "TestByzantineNodesInEveryRole",
	"TestLyingExecutorWithEveryVerifierApproving",
}

func TestMain(m *testing.M) {
	directory, err := os.MkdirTemp("", "remint-binary-")
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	defer os.RemoveAll(directory)
	binaryPath = filepath.Join(directory, "remint")
	m.Run()
}

// buildTags and buildFlags select the binary under test. Files with build constraints extend them.
var buildTags, buildFlags []string

var buildBinary = sync.OnceValue(func() error {
	// The test cache depends on the files that the test process inspects, and not on the compiler's.
	for _, directory := range []string{"../api", "../client", "../cmd", "../internal"} {
		if err := filepath.Walk(directory, func(_ string, _ fs.FileInfo, err error) error { return err }); err != nil {
			return err
		}
	}
	return compileBinary(binaryPath)
})

func compileBinary(outputPath string, extraTags ...string) error {
	tags := strings.Join(slices.Concat(buildTags, extraTags), ",")
	build := exec.Command("go", slices.Concat([]string{"build"}, buildFlags, []string{"-tags", tags, "-o", outputPath, "../cmd/remint"})...)
	if output, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("build remint: %w\n%s", err, output)
	}
	return nil
}

// reserveResources makes t parallel, and waits for requestedSlots and a block of ports.
func reserveResources(t *testing.T, requestedSlots int64) (directory string, basePort int) {
	t.Helper()
	return reserveSlots(t, requestedSlots), lockPortBlock(t, firstPort, blockPortCount, portBlockCount)
}

// reserveSlots makes t parallel, waits for requestedSlots and returns a new directory. It skips a long test.
func reserveSlots(t *testing.T, requestedSlots int64) string {
	t.Helper()
	testName, _, _ := strings.Cut(t.Name(), "/")
	if !slices.Contains(defaultScenarios, testName) {
		long.SkipByDefault(t)
	}
	t.Parallel()
	require.NoError(t, buildBinary())
	requestedSlots = min(requestedSlots, slotCount)
	require.NoError(t, slots.Acquire(t.Context(), requestedSlots))
	startTime := time.Now()
	directory, err := os.MkdirTemp("", "remint-test-")
	t.Cleanup(func() {
		slots.Release(requestedSlots)
		if t.Logf("ran for %.1f s", time.Since(startTime).Seconds()); t.Failed() {
			t.Logf("kept %s", directory)
		} else {
			require.NoError(t, os.RemoveAll(directory))
		}
	})
	require.NoError(t, err)
	return directory
}

// lockPortBlock returns the first free port of a block. Listening on the port before it locks the
// block, also against other runs of these tests.
func lockPortBlock(t *testing.T, firstPort, blockPortCount, portBlockCount int) (basePort int) {
	for index := range portBlockCount {
		port := firstPort + index*blockPortCount
		listener, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", port))
		if err != nil {
			continue
		}
		if !hasListener(port+1, blockPortCount-1) {
			t.Cleanup(func() { _ = listener.Close() })
			return port + 1
		}
		require.NoError(t, listener.Close())
	}
	t.Fatalf("all %d blocks of ports from %d are in use", portBlockCount, firstPort)
	return 0
}

// hasListener reports whether one of portCount ports from basePort is in use, for example by a node that is exiting.
func hasListener(basePort, portCount int) bool {
	for port := basePort; port < basePort+portCount; port++ {
		socket, err := net.Dial("tcp", fmt.Sprintf("127.0.0.1:%d", port))
		if err == nil {
			_ = socket.Close()
			return true
		}
	}
	return false
}

// newCommand returns a remint command that cannot outlive ctx or the test process.
func newCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, binaryPath, arguments...)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

// tryCommand runs remint and returns its standard output.
func tryCommand(ctx context.Context, arguments ...string) ([]byte, error) {
	return tryAdaptedCommand(ctx, func(*exec.Cmd) {}, arguments)
}

func tryAdaptedCommand(ctx context.Context, adaptCommand func(*exec.Cmd), arguments []string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*waitTimeout)
	defer cancel()
	var stderr bytes.Buffer
	command := newCommand(ctx, arguments...)
	adaptCommand(command)
	command.Stderr = &stderr
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("remint %s: %w\n%.2000s%s", strings.Join(arguments, " "), err, output, &stderr)
	}
	return output, err
}

func runCommand(t *testing.T, arguments ...string) []byte {
	t.Helper()
	output, err := tryCommand(t.Context(), arguments...)
	require.NoError(t, err)
	return output
}

func decodeJSON[T any](t *testing.T, text []byte) (value T) {
	t.Helper()
	if err := json.Unmarshal(text, &value); err != nil {
		t.Fatalf("decode %.200q: %v", text, err)
	}
	return value
}

func readFile(t *testing.T, path string) []byte {
	t.Helper()
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	return text
}
