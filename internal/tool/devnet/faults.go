package devnet

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"syscall"

	"github.com/remint/remint/internal/assembly/nodedir"
)

// SignalNodes sends signal to those of names that Start started.
func (n *Network) SignalNodes(names []string, signal syscall.Signal) {
	for _, started := range n.listProcesses(names) {
		_ = started.command.Process.Signal(signal) // It fails only for a process that has exited.
	}
}

// RestartNodes kills those of names that Start started, and starts them again with the same flags. The
// nodes in emptiedNames lose their data first. Concurrent calls must name different nodes.
func (n *Network) RestartNodes(names, emptiedNames []string) error {
	n.SignalNodes(names, syscall.SIGKILL)
	for _, killed := range n.listProcesses(names) {
		<-killed.exited
		if slices.Contains(emptiedNames, killed.entry.Name) {
			if err := os.RemoveAll((&nodedir.Directory{Path: killed.entry.Dir}).GetDataPath()); err != nil {
				return err
			}
		}
		command := exec.Command(killed.command.Path, killed.command.Args[1:]...)
		command.Env = killed.command.Env
		started, err := startProcess(killed.entry, command)
		if err != nil {
			return fmt.Errorf("restart %s: %w", killed.entry.Name, err)
		}
		killed.command, killed.exited = started.command, started.exited
	}
	return nil
}

func (n *Network) listProcesses(names []string) (selected []*process) {
	for _, started := range n.processes {
		if slices.Contains(names, started.entry.Name) {
			selected = append(selected, started)
		}
	}
	return selected
}
