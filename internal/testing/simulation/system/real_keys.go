//go:build !fakecrypto

package system

import "github.com/remint/remint/internal/protocol"

// setWildcardKeys needs the fakecrypto build tag. Without it, a mutation invalidates the signatures that cover it.
func setWildcardKeys([]protocol.Identity) {}
