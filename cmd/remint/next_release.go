//go:build nextrelease

package main

import (
	"os"

	"github.com/remint/remint/internal/protocol"
)

// The tag nextrelease builds the binary to which tests upgrade. It has the next rules version, which an ordinary
// build refuses to run. Unless REMINT_TEST_RULES_ONLY is set, it also has the next peer protocol.
func init() {
	protocol.Implemented.Rules++
	if os.Getenv("REMINT_TEST_RULES_ONLY") == "" {
		protocol.Implemented.PeerProtocol++
	}
}
