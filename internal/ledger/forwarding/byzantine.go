//go:build byzantine

package forwarding

import "github.com/remint/remint/internal/runtime/node"

// EmptyBundle returns a bundle without reports if message is a bundle, and otherwise message. Its sender still looks
// like a working forwarder.
func EmptyBundle(message node.Message) node.Message {
	if _, isBundle := message.(*bundle); isBundle {
		return &bundle{}
	}
	return message
}
