//go:build !linux

package launch

import (
	"context"

	"github.com/remint/remint/internal/protocol/peer"
)

// ApplyTimerSlack has no portable equivalent.
func ApplyTimerSlack(context.Context, peer.Role) {}
