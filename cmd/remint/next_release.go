//go:build nextrelease

package main

import "github.com/remint/remint/internal/protocol"

// The tag nextrelease builds the binary to which tests upgrade. It has the next peer protocol, so it
// refuses the connections of an ordinary build, and the next rules version, which that build refuses to run.
func init() {
	protocol.Implemented.PeerProtocol++
	protocol.Implemented.Rules++
}
