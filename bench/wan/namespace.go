//go:build linux

package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

const deviceName = "wan0"

// runInNamespace runs arguments, with {host} replaced by address, in a new network namespace that is attached to r.
func runInNamespace(ctx context.Context, r *router, address string, arguments []string) error {
	// A namespace belongs to a thread, which ends with this goroutine because it stays locked.
	runtime.LockOSThread()
	err := unix.Unshare(unix.CLONE_NEWNET)
	if err != nil {
		return fmt.Errorf("create a network namespace: %w", err)
	}
	device, err := createDevice(address)
	if err != nil {
		return fmt.Errorf("create the device of %s: %w", address, err)
	}
	r.attachDevice(address, device)
	var expanded []string
	for _, argument := range arguments {
		expanded = append(expanded, strings.ReplaceAll(argument, "{host}", address))
	}
	command := exec.CommandContext(ctx, expanded[0], expanded[1:]...)
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	err = command.Run()
	if err != nil && ctx.Err() == nil {
		return fmt.Errorf("host %s: %w", address, err)
	}
	return nil
}

// createDevice returns a TUN device with address and an MTU of 1,500 in the current thread's namespace.
func createDevice(address string) (*os.File, error) {
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	request, err := unix.NewIfreq(deviceName)
	if err != nil {
		return nil, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	err = unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request)
	if err != nil {
		return nil, err
	}
	setup := exec.Command("ip", "-batch", "-")
	setup.Stdin = strings.NewReader(fmt.Sprintf(
		"link set lo up\naddress add %s/8 dev %s\nlink set %[2]s mtu %d txqueuelen 10000 up\n",
		address, deviceName, mtu))
	output, err := setup.CombinedOutput()
	if err != nil {
		return nil, fmt.Errorf("%w: %s", err, output)
	}
	return os.NewFile(uintptr(descriptor), deviceName), nil
}
