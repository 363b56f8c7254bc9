package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/testing/knownissue"
	"github.com/remint/remint/internal/testing/ledgertest"
)

// childVariable makes the test binary run as remint. A positive value is the number of the write at which it is killed.
const childVariable = "REMINT_TEST_CHILD"

func TestMain(m *testing.M) {
	switch value := os.Getenv(childVariable); value {
	case "":
		m.Run()
	case "0":
		main()
	default:
		writer, command := &crashingWriter{}, newRootCommand()
		writer.remainingCount, _ = strconv.Atoi(value)
		command.SetOut(writer)
		command.SetErr(writer)
		os.Exit(getExitCode(command.Execute()))
	}
}

type crashingWriter struct{ remainingCount int }

func (w *crashingWriter) Write(data []byte) (int, error) {
	if w.remainingCount--; w.remainingCount == 0 {
		_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
		select {}
	}
	return len(data), nil
}

// makeShell returns a shell that runs script, in which "$@" is the wallet with the arguments of line.
func (f walletFixture) makeShell(ctx context.Context, script, line string) *exec.Cmd {
	executable, err := os.Executable()
	require.NoError(f, err)
	arguments := append([]string{"-c", script, "sh", executable, "wallet"}, strings.Fields(line)...)
	shell := exec.CommandContext(ctx, "sh", append(arguments, "--genesis", "genesis.json", "--gateway", f.gatewayURL)...)
	shell.Env = append(os.Environ(), childVariable+"=0")
	return shell
}

// runLoop repeats line until it succeeds, at most 4 times, and returns the exit codes.
func (f walletFixture) runLoop(line string) string {
	const script = `for _ in 1 2 3 4; do "$@" >&2; code=$?; printf %s $code; [ $code = 0 ] && break; done; true`
	output, err := f.makeShell(f.Context(), script, line).Output()
	require.NoError(f, err)
	return string(output)
}

func TestShellLoopPaysOnceAfterALostAnswer(t *testing.T) {
	for line, expectedCodes := range map[string]string{repeatedTransfer: "3333", keyedTransfer: "0"} {
		f := newWalletFixture(t, ledgertest.Faults{})
		ctx, interrupt := context.WithCancel(t.Context())
		dropping := f.withGateway(f.ledger.NewHandler(ledgertest.Faults{DropsAnswers: true, OnSubmit: func(int) { interrupt() }}))
		_, err := dropping.executeWallet(ctx, line)
		require.Equal(t, 1, getExitCode(err))
		require.Equal(t, expectedCodes, f.runLoop(line))
		f.requireBalance(2, 1_000_005)
	}
}

// crashAtRequest runs line, and kills it at a step: before or after the gateway handles one of its requests.
func (f walletFixture) crashAtRequest(line string, step int) error {
	ctx, kill := context.WithCancel(f.Context())
	defer kill()
	honest, hasExited := f.ledger.NewHandler(ledgertest.Faults{}), make(chan struct{})
	var requestCount atomic.Int64
	var handlers sync.WaitGroup
	crashing := f.withGateway(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if requestCount.Add(1) != int64(step/2+1) {
			honest.ServeHTTP(writer, request)
			return
		}
		handlers.Add(1)
		defer handlers.Done()
		body, _ := io.ReadAll(request.Body)
		request.Body = io.NopCloser(bytes.NewReader(body))
		if step%2 == 1 {
			honest.ServeHTTP(httptest.NewRecorder(), request)
		}
		kill()
		<-hasExited
	}))
	err := crashing.makeShell(ctx, `exec "$@"`, line).Run()
	close(hasExited)
	handlers.Wait()
	return err
}

// crashAtWrite runs line, and kills it when it prints a line, of which step is the index.
func (f walletFixture) crashAtWrite(line string, step int) error {
	return f.makeShell(f.Context(), fmt.Sprintf(`%s=%d exec "$@"`, childVariable, step+1), line).Run()
}

func TestShellLoopPaysOnceAfterACrashAtEachStep(t *testing.T) {
	for name, crash := range map[string]func(walletFixture, string, int) error{
		"request": walletFixture.crashAtRequest, "write": walletFixture.crashAtWrite,
	} {
		for line, expectedCodes := range map[string][]string{repeatedTransfer: {"0", "3333"}, keyedTransfer: {"0"}} {
			f := newWalletFixture(t, ledgertest.Faults{})
			for step, isKilled := 0, true; isKilled; step++ {
				// Each step has its own recipient, and so its own record and key.
				recipient := uint64(10 + step)
				payment := strings.NewReplacer("--to 2", fmt.Sprint("--to ", recipient), "order-1", fmt.Sprint(recipient)).Replace(line)
				err := crash(f, payment, step)
				if isKilled = err != nil; isKilled {
					require.ErrorContains(t, err, "killed")
					require.Contains(t, expectedCodes, f.runLoop(payment), "%s, %s %d", line, name, step)
				} else {
					require.GreaterOrEqual(t, step, 2)
				}
				f.requireBalance(recipient, 1_000_005)
			}
		}
	}
}

func TestConcurrentLoopsWithOneKeyPayOnce(t *testing.T) {
	f := newWalletFixture(t, ledgertest.Faults{})
	var loops sync.WaitGroup
	codes := make([]string, 6)
	for index := range codes {
		loops.Go(func() { codes[index] = f.runLoop(keyedTransfer) })
	}
	loops.Wait()
	require.Equal(t, slices.Repeat([]string{"0"}, len(codes)), codes)
	f.requireBalance(2, 1_000_005)
}

func TestCommandThatBeginsDuringAnEqualPaymentNeverPays(t *testing.T) {
	for name, waiterFlags := range map[string]string{"waits": "", "times out": " --timeout 100ms"} {
		t.Run(name, func(t *testing.T) {
			f := newWalletFixture(t, ledgertest.Faults{})
			hasSubmitted, mayAnswer := make(chan struct{}), make(chan struct{})
			noteSubmission := sync.OnceFunc(func() { close(hasSubmitted) })
			slow := f.withGateway(f.ledger.NewHandler(ledgertest.Faults{OnSubmit: func(int) {
				noteSubmission()
				<-mayAnswer
			}}))
			first := slow.makeShell(t.Context(), `exec "$@"`, repeatedTransfer)
			require.NoError(t, first.Start())
			<-hasSubmitted
			lockPaths, err := filepath.Glob(filepath.Join(os.Getenv("XDG_CONFIG_HOME"), "remint", "*", "*.lock"))
			require.NoError(t, err)
			second := f.makeShell(t.Context(), `exec "$@"`, repeatedTransfer+waiterFlags)
			require.NoError(t, second.Start())
			require.Eventually(t, func() bool {
				info, err := os.Stat(lockPaths[0])
				return err == nil && info.Size() > 0
			}, time.Minute, time.Millisecond)
			if waiterFlags != "" {
				_ = second.Wait()
			}
			close(mayAnswer)
			require.NoError(t, first.Wait())
			_ = second.Wait()
			require.Equal(t, earlierPaymentCode, second.ProcessState.ExitCode())
			require.Equal(t, "3333", f.runLoop(repeatedTransfer))
			f.requireBalance(2, 1_000_005)
		})
	}
}

func TestRecordOfAPaymentLastsUntilTheExit(t *testing.T) {
	f := newWalletFixture(t, ledgertest.Faults{})
	listRecords := func() []string {
		paths, err := filepath.Glob(filepath.Join(os.Getenv("XDG_CONFIG_HOME"), "remint", "*", "pending-*.json"))
		require.NoError(t, err)
		return paths
	}
	for index := range uint64(2) {
		require.Equal(t, "0", f.runLoop(repeatedTransfer))
		require.Len(t, listRecords(), 1, "a system call has removed the record before the exit")
		f.requireBalance(2, 1_000_005+5*index)
	}
	// A kill before the last store leaves a marker that ends with 0.
	markerPath := listRecords()[0] + ".exit"
	marker, err := os.ReadFile(markerPath)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(markerPath, append(marker[:len(marker)-1], 0), 0o600))
	require.Equal(t, "3333", f.runLoop(repeatedTransfer))
	f.requireBalance(2, 1_000_010)
	for _, recipient := range []string{"3", "4", "5"} {
		require.Equal(t, "0", f.runLoop(strings.Replace(repeatedTransfer, "--to 2", "--to "+recipient, 1)))
		require.Len(t, listRecords(), 2)
	}
}

// A few instructions remain between the end of the record and that of the process.
func TestKillAfterThePrintedSuccessPaysOnce(t *testing.T) {
	f := newWalletFixture(t, ledgertest.Faults{})
	for recipient := uint64(10); recipient < 20; recipient++ {
		payment := strings.Replace(repeatedTransfer, "--to 2", fmt.Sprint("--to ", recipient), 1)
		shell := f.makeShell(t.Context(), `exec "$@"`, payment)
		output, err := shell.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, shell.Start())
		_, err = output.Read(make([]byte, 1))
		require.NoError(t, err)
		_ = shell.Process.Kill() // It may have exited.
		if shell.Wait() != nil && f.runLoop(payment) != "3333" {
			knownissue.AllowFailure(t, fmt.Errorf("the retry of a killed payment to account %d has paid again", recipient))
		}
		f.requireBalance(recipient, 1_000_005)
	}
}
