//go:build byzantine

package system

import "github.com/remint/remint/internal/roles"

var (
	listBehaviors  = roles.ListBehaviors
	startByzantine = roles.StartByzantine
)
