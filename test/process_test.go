//go:build linux

package test

import (
	"context"
	"io"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// process is a child that runs in the background until the end of its test, at most.
type process struct {
	command *exec.Cmd
	exited  chan struct{}
}

// startProcess starts command in a process group of its own. Output that command does not redirect
// is appended to logPath.
func startProcess(t *testing.T, command *exec.Cmd, logPath string) *process {
	t.Helper()
	logFile, err := os.OpenFile(logPath, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	require.NoError(t, err)
	t.Cleanup(func() { _ = logFile.Close() })
	// The wrapper makes the output a pipe, which a limit on the child's file sizes does not affect.
	if command.Stderr = (struct{ io.Writer }{logFile}); command.Stdout == nil {
		command.Stdout = command.Stderr
	}
	command.SysProcAttr.Setpgid = true
	require.NoError(t, command.Start())
	p := &process{command: command, exited: make(chan struct{})}
	go func() {
		_ = command.Wait() // Callers read the result from ProcessState.
		close(p.exited)
	}()
	t.Cleanup(p.kill)
	return p
}

// newSupervisorCommand returns a command that starts nodes. If the test process dies, the command
// gets SIGTERM, on which it stops them.
func newSupervisorCommand(arguments ...string) *exec.Cmd {
	command := newCommand(context.Background(), arguments...)
	command.SysProcAttr.Pdeathsig = syscall.SIGTERM
	return command
}

func (p *process) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// sendSignal signals the process and its children.
func (p *process) sendSignal(signal syscall.Signal) {
	if !p.hasExited() {
		_ = syscall.Kill(-p.command.Process.Pid, signal) // It fails only if the group has just exited.
	}
}

func (p *process) kill() {
	p.sendSignal(syscall.SIGKILL)
	<-p.exited
}

// waitForExit returns the exit code.
func (p *process) waitForExit(t *testing.T) int {
	t.Helper()
	select {
	case <-p.exited:
	case <-time.After(2 * waitTimeout):
		t.Fatalf("%v did not exit within %s", p.command.Args, 2*waitTimeout)
	}
	return p.command.ProcessState.ExitCode()
}
