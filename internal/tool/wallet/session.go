// Package wallet implements the commands of `remint wallet`: it keeps key files, drafts and receipts, sends transactions,
// and prints verified outcomes. Package main only parses the flags, whose names the errors of this package use.
package wallet

import (
	"fmt"
	"io"

	"github.com/remint/remint/client"
)

// Session is what a command needs to reach the network and the user.
type Session struct {
	Ledger         *client.Client
	Stdin          io.Reader
	Stdout, Stderr io.Writer
	// IsJSON selects JSON Lines for Stdout.
	IsJSON bool
	// Exit ends the process. It is nil if the command does not own that.
	Exit func(code int)
}

func (s *Session) printLine(line string) error {
	_, err := fmt.Fprintln(s.Stdout, line)
	return err
}
