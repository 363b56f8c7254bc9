package upgrade

import (
	"errors"
	"fmt"
	"net"
	"os"
	"strconv"
	"syscall"
)

// listenerVariable names the descriptor of the listener that a process has inherited. Binaries of different
// releases share it, so it never changes.
const listenerVariable = "REMINT_LISTENER_FD"

// ExportListener keeps listener open when the process is replaced. Clients that connect meanwhile wait in
// its accept queue, and are not refused.
func ExportListener(listener net.Listener) error {
	socket, err := listener.(syscall.Conn).SyscallConn()
	if err != nil {
		return err
	}
	var duplicate int
	// Unlike the original, the duplicate does not close on exec.
	controlErr := socket.Control(func(descriptor uintptr) { duplicate, err = syscall.Dup(int(descriptor)) })
	if err := errors.Join(controlErr, err); err != nil {
		return err
	}
	return os.Setenv(listenerVariable, strconv.Itoa(duplicate))
}

// ImportListener returns the listener that the previous binary of this process exported, or nil.
func ImportListener() (net.Listener, error) {
	text, isSet := os.LookupEnv(listenerVariable)
	if !isSet {
		return nil, nil
	}
	descriptor, err := strconv.ParseUint(text, 10, 31)
	if err := errors.Join(err, os.Unsetenv(listenerVariable)); err != nil {
		return nil, fmt.Errorf("%s=%q: %w", listenerVariable, text, err)
	}
	file := os.NewFile(uintptr(descriptor), listenerVariable)
	defer file.Close()
	return net.FileListener(file)
}
