package follower

import (
	"slices"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

func (f *Follower) handleStatus(sender peer.ID, status *protocol.ChainStatus) {
	if f.poll != nil && sender.Role == peer.Consensus {
		f.poll.handleStatus(sender, status)
	}
	index := f.findSource(sender)
	if index < 0 || f.isBanned(sender) {
		return
	}
	s := f.sources[index]
	s.status, s.heardTick, s.links = status, f.tickCount, extendLinks(s.links, status, f.tip.Height)
	if f.config.OnBlock == nil {
		s.height = status.Tip.Height
	}
	if status.Tip.Height <= f.tip.Height && status.Tip.Height >= f.recentTipHeights[0] {
		f.recordContact()
	}
	if !f.isStatusOnly() || !f.IsCurrent() {
		f.verifyStatus(sender, status, s.links)
	}
}

// extendLinks returns the chain that ends at the tip of status, as far as its ancestors and the links of
// earlier statuses reach down to the child of tipHeight. It does not modify links.
func extendLinks(links []link, status *protocol.ChainStatus, tipHeight uint64) []link {
	chain := []link{makeBlockLink(&status.Tip)}
	addParent := func(item link) {
		if child := chain[len(chain)-1]; item.id == child.parent && item.height > tipHeight && len(chain) < maxBufferedHeights {
			chain = append(chain, item)
		}
	}
	for _, header := range slices.Backward(status.Ancestors) {
		if header.Height > tipHeight {
			addParent(makeBlockLink(&header))
		}
	}
	for _, item := range slices.Backward(links) {
		addParent(item)
	}
	slices.Reverse(chain)
	return chain
}

// verifyHighestStatus verifies only the highest admissible tip of a source, so that a source which sends old
// tips or those of a clone cannot use up the one pairing of this tick. Without one, it tries all sources.
func (f *Follower) verifyHighestStatus() {
	var claims []*claim
	var highest *claim
	for _, s := range f.sources {
		if s.status != nil && s.status.Tip.Height > f.tip.Height {
			c := f.makeTipClaim(s.id, s.status, s.links)
			if claims = append(claims, c); f.isAdmissible(c) && (highest == nil || c.key.height > highest.key.height) {
				highest = c
			}
		}
	}
	if highest != nil {
		claims = []*claim{highest}
	}
	for _, c := range claims {
		f.submitClaim(c)
	}
}

func (f *Follower) makeTipClaim(sender peer.ID, status *protocol.ChainStatus, links []link) *claim {
	return &claim{
		sender: sender, key: claimKey{blockKind, status.Tip.Height}, itemCount: 1, links: links,
		isNeeded: func() bool { return status.Tip.Height > f.tip.Height || status.Tip.TimeMs > f.tip.TimeMs },
		check: func() error {
			return f.config.Committee.Signatures().VerifyFinalization(&status.Tip, status.Finalization)
		},
		apply: func() {
			// Times rise along a chain, so this also reveals a fork below the adopted IDs.
			if status.Tip.Height <= f.tip.Height && status.Tip.TimeMs > f.tip.TimeMs {
				f.abandonFork(blockKind, f.lineages[blockKind].ids[f.tip.Height])
			}
			f.advance(&status.Tip, status.Finalization, nil)
		},
	}
}

// verifyStatus submits the tip and the seal of status. tipLinks is a result of extendLinks.
func (f *Follower) verifyStatus(sender peer.ID, status *protocol.ChainStatus, tipLinks []link) {
	f.recordNamedID(blockKind, sender, tipLinks[len(tipLinks)-1])
	f.submitClaim(f.makeTipClaim(sender, status, tipLinks))
	if f.isStatusOnly() {
		return
	}
	sealLink := makeResultLink(&status.Seal.Header)
	f.recordNamedID(sealKind, sender, sealLink)
	f.submitClaim(&claim{
		sender: sender, key: claimKey{sealKind, sealLink.height}, itemCount: 1, links: []link{sealLink},
		isNeeded: func() bool { return sealLink.height > f.seal.Header.Height },
		check:    func() error { return f.config.Committee.Signatures().VerifySeal(&status.Seal) },
		apply:    func() { f.advance(nil, protocol.QuorumSignature{}, &status.Seal) },
	})
}
