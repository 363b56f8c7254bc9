package follower

import (
	"slices"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// SetUpstreams makes the gateways with ids, which are some of Config.Upstreams, the only sources. Without any, the sources are consensus nodes.
func (f *Follower) SetUpstreams(ids []peer.ID) {
	if len(ids) > 0 && len(f.upstreams) == 0 {
		f.env.Disconnect(f.config.Committee.ListIDs(peer.Consensus)...)
	}
	f.upstreams = ids
	f.sources = slices.DeleteFunc(f.sources, func(s *source) bool {
		isObsolete := !slices.Contains(f.listCandidates(), s.id)
		if isObsolete {
			f.env.Send(&protocol.Subscribe{}, s.id)
		}
		return isObsolete
	})
	f.addSources()
}

// listCandidates returns the peers that may be sources now.
func (f *Follower) listCandidates() []peer.ID {
	if len(f.upstreams) > 0 {
		return f.upstreams
	}
	return f.config.Committee.ListIDs(peer.Consensus)
}

// SelectRandomSource returns a random peer that may be a source now.
func (f *Follower) SelectRandomSource() peer.ID {
	candidates := f.listCandidates()
	return candidates[f.env.Random().IntN(len(candidates))]
}

// countSenders returns the number of peers whose messages may be handled.
func (c *Config) countSenders() int { return len(c.Committee.Consensus) + len(c.Upstreams) }

// getSenderIndex returns a number below Config.countSenders for a consensus node or one of Config.Upstreams.
func (f *Follower) getSenderIndex(id peer.ID) int {
	if id.Role == peer.Consensus {
		return id.Index
	}
	return len(f.config.Committee.Consensus) + slices.Index(f.config.Upstreams, id)
}

// HandleFeed routes the messages of type M from the consensus nodes and the upstreams of f to handler.
func HandleFeed[M any, P interface {
	*M
	node.Message
}](f *Follower, handler func(sender peer.ID, message *M)) {
	node.Handle[M, P](f.env, handler, peer.Consensus)
	if len(f.config.Upstreams) > 0 {
		node.Handle[M, P](f.env, func(sender peer.ID, message *M) {
			if slices.Contains(f.upstreams, sender) {
				handler(sender, message)
			}
		}, peer.Gateway)
	}
}
