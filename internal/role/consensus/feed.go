package consensus

import (
	"slices"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire"
)

// maxGatewaySubscribers bounds the anonymous subscribers. The registry bounds the others.
const maxGatewaySubscribers = 256

// feed pushes blocks, seals and status to subscribers.
type feed struct {
	env           node.Env
	committee     *protocol.Committee
	getStatus     func() *protocol.ChainStatus
	started       bool
	subscriptions *node.Leases[protocol.Subscribe]
	// combinedSealSubscriptions has its own bound, so that it displaces no subscription that a node depends on.
	combinedSealSubscriptions *node.Leases[struct{}]
	// recentHeaders holds the latest headers since the last periodic status, which have recentByteCount encoded bytes.
	recentHeaders   []protocol.BlockHeader
	recentByteCount int
}

func newFeed(env node.Env, committee *protocol.Committee, getStatus func() *protocol.ChainStatus) *feed {
	f := &feed{env: env, committee: committee, getStatus: getStatus}
	f.subscriptions = node.NewLeases[protocol.Subscribe](env, protocol.SubscriptionLease, maxGatewaySubscribers)
	f.combinedSealSubscriptions = node.NewLeases[struct{}](env, protocol.SubscriptionLease, maxGatewaySubscribers)
	node.Handle(env, f.handleSubscribe, peer.Collector, peer.Consensus, peer.Executor, peer.Verifier, peer.Gateway)
	return f
}

// start answers the subscriptions that arrived while the node was catching up.
func (f *feed) start() {
	f.started = true
	f.pushStatus(func(protocol.Subscribe) bool { return true })
	node.Repeat(f.env, protocol.StatusInterval, func() {
		f.pushStatus(func(topics protocol.Subscribe) bool { return topics.Status })
		f.recentHeaders, f.recentByteCount = nil, 0
	})
}

func (f *feed) handleSubscribe(sender peer.ID, topics *protocol.Subscribe) {
	// The faulty nodes of the large roles could otherwise fill this node's link with blocks and seals (I14).
	if !sender.Role.HasState() {
		topics = &protocol.Subscribe{Status: topics.Status}
	}
	if topics.CombinedSeals {
		f.combinedSealSubscriptions.RenewLease(sender, struct{}{})
	} else if f.subscriptions.RenewLease(sender, *topics) && f.started {
		f.env.Send(f.makeStatus(needsAncestors(*topics)), sender)
	}
}

func (f *feed) listSubscribers(isSelected func(topics protocol.Subscribe) bool) []peer.ID {
	if !f.started {
		return nil
	}
	return f.subscriptions.ListHolders(isSelected)
}

func needsAncestors(topics protocol.Subscribe) bool { return topics.Status && !topics.Blocks }

func (f *feed) makeStatus(hasAncestors bool) *protocol.ChainStatus {
	status := f.getStatus()
	if hasAncestors && len(f.recentHeaders) > 0 {
		status.Ancestors = f.recentHeaders[:len(f.recentHeaders)-1]
	}
	return status
}

func (f *feed) pushStatus(isSelected func(topics protocol.Subscribe) bool) {
	for _, hasAncestors := range []bool{false, true} {
		subscribers := f.listSubscribers(func(topics protocol.Subscribe) bool {
			return isSelected(topics) && needsAncestors(topics) == hasAncestors
		})
		if len(subscribers) > 0 {
			f.env.Send(f.makeStatus(hasAncestors), subscribers...)
		}
	}
}

func (f *feed) addRecentHeader(header *protocol.BlockHeader) {
	f.recentHeaders, f.recentByteCount = append(f.recentHeaders, *header), f.recentByteCount+len(wire.Encode(header))
	for len(f.recentHeaders) > protocol.MaxStatusAncestors || f.recentByteCount > protocol.MaxStatusAncestorBytes {
		f.recentHeaders, f.recentByteCount = f.recentHeaders[1:], f.recentByteCount-len(wire.Encode(&f.recentHeaders[0]))
	}
}

func (f *feed) pushBlocks(blocks []*protocol.Block, finalization protocol.QuorumSignature) {
	for _, block := range blocks {
		f.addRecentHeader(&block.Header)
	}
	if subscribers := f.listSubscribers(func(topics protocol.Subscribe) bool { return topics.Blocks }); len(subscribers) > 0 {
		message := &protocol.FinalizedBlocks{Finalization: finalization}
		for _, block := range blocks {
			message.Blocks = append(message.Blocks, *block)
		}
		f.env.Send(message, subscribers...)
	}
}

// pushVotedBlock lets the subscribed executors execute block while it is being finalized.
func (f *feed) pushVotedBlock(block *protocol.Block) {
	subscribers := f.listSubscribers(func(topics protocol.Subscribe) bool { return topics.Blocks })
	if executors := slices.DeleteFunc(subscribers, func(id peer.ID) bool { return id.Role != peer.Executor }); len(executors) > 0 {
		f.env.Send(&protocol.VotedBlock{Block: *block}, executors...)
	}
}

func (f *feed) pushSeal(record *protocol.SealRecord) {
	subscribers := f.listSubscribers(func(topics protocol.Subscribe) bool { return topics.Seals })
	combiners := f.committee.Combiners().ListCombiners(record.Approved.Result.Header.Height)
	if f.started && slices.Contains(combiners, f.env.Self()) {
		subscribers = append(f.combinedSealSubscriptions.ListHolders(nil), subscribers...)
	}
	if len(subscribers) > 0 {
		f.env.Send(&protocol.SealRecords{Records: []protocol.SealRecord{*record}}, subscribers...)
	}
}
