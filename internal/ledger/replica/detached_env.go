package replica

import "github.com/remint/remint/internal/runtime/node"

// detachedEnv is the Env of an epoch whose end does not wait for its work, which may block on the external archive.
type detachedEnv struct {
	node.Env
	// workEnv outlives the epoch.
	workEnv node.Env
}

// Go implements node.Env. done does not run after the epoch has ended.
func (e detachedEnv) Go(work, done func()) {
	e.workEnv.Go(work, func() { e.After(0, done) })
}
