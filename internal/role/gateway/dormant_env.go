package gateway

import (
	"time"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// collectorIdleTimeout is the time without a submission after which a follower leaves the collectors.
const collectorIdleTimeout = time.Minute

// dormantEnv is the Env of a gateway's router. It reports every link as down and keeps no connection while
// nothing needs a collector, so that gateways which only serve reads cost the collectors nothing.
type dormantEnv struct {
	node.Env
	isNeeded func() bool
	// peers holds the arguments of Connect, which take effect while isConnected.
	peers       []peer.ID
	isConnected bool
	neededAt    time.Time
}

func newDormantEnv(env node.Env, g *Gateway) *dormantEnv {
	return &dormantEnv{Env: env, isNeeded: func() bool { return len(g.pending.transactions) > 0 || len(g.replica.ListUpstreams()) == 0 }}
}

// Connect implements node.Env.
func (e *dormantEnv) Connect(peers ...peer.ID) {
	if e.peers = append(e.peers, peers...); e.isConnected {
		e.Env.Connect(peers...)
	}
}

// GetLink implements node.Env. The router calls it many times a second, also without transactions.
func (e *dormantEnv) GetLink(id peer.ID) node.Link {
	switch now := e.Now(); {
	case e.isNeeded():
		if e.neededAt = now; !e.isConnected {
			e.isConnected = true
			e.Env.Connect(e.peers...)
		}
	case e.isConnected && now.Sub(e.neededAt).Abs() > collectorIdleTimeout:
		e.isConnected = false
		e.Disconnect(e.peers...)
	}
	if !e.isConnected {
		return node.Link{}
	}
	return e.Env.GetLink(id)
}
