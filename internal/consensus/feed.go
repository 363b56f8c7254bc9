package consensus

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/node"
	"github.com/remint/remint/internal/peer"
	"github.com/remint/remint/internal/protocol"
)

// maxGatewaySubscribers bounds the anonymous subscribers. The registry bounds the others.
const maxGatewaySubscribers = 256

type subscription struct {
	subscriber peer.ID
	topics     protocol.Subscribe
	expiresAt  time.Time
}

// feed pushes blocks, seals and status to subscribers.
type feed struct {
	env       node.Env
	getStatus func() *protocol.ChainStatus
	started   bool
	// subscriptions has executors first, because their copy of a block is on the critical path.
	subscriptions []subscription
}

func newFeed(env node.Env, getStatus func() *protocol.ChainStatus) *feed {
	f := &feed{env: env, getStatus: getStatus}
	node.Handle(env, f.handleSubscribe, peer.Collector, peer.Executor, peer.Verifier, peer.Gateway)
	return f
}

// start answers the subscriptions that arrived while the node was catching up.
func (f *feed) start() {
	f.started = true
	f.pushStatus(func(protocol.Subscribe) bool { return true })
	node.Repeat(f.env, protocol.StatusInterval, func() {
		f.pushStatus(func(topics protocol.Subscribe) bool { return topics.Status })
	})
}

func (f *feed) handleSubscribe(sender peer.ID, topics *protocol.Subscribe) {
	now, gatewayCount := f.env.Now(), 0
	f.subscriptions = slices.DeleteFunc(f.subscriptions, func(s subscription) bool {
		isObsolete := s.subscriber == sender || now.After(s.expiresAt)
		if !isObsolete && s.subscriber.Role == peer.Gateway {
			gatewayCount++
		}
		return isObsolete
	})
	if sender.Role == peer.Gateway && gatewayCount >= maxGatewaySubscribers {
		return
	}
	index := len(f.subscriptions)
	if sender.Role == peer.Executor {
		index = 0
	}
	f.subscriptions = slices.Insert(f.subscriptions, index, subscription{sender, *topics, now.Add(protocol.SubscriptionLease)})
	if f.started {
		f.env.Send(f.getStatus(), sender)
	}
}

func (f *feed) listSubscribers(isSelected func(topics protocol.Subscribe) bool) (subscribers []peer.ID) {
	now := f.env.Now()
	for _, s := range f.subscriptions {
		if f.started && isSelected(s.topics) && !now.After(s.expiresAt) {
			subscribers = append(subscribers, s.subscriber)
		}
	}
	return subscribers
}

func (f *feed) pushStatus(isSelected func(topics protocol.Subscribe) bool) {
	if subscribers := f.listSubscribers(isSelected); len(subscribers) > 0 {
		f.env.Send(f.getStatus(), subscribers...)
	}
}

func (f *feed) pushBlocks(blocks []*protocol.Block, finalization protocol.QuorumSignature) {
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
	if subscribers := f.listSubscribers(func(topics protocol.Subscribe) bool { return topics.Seals }); len(subscribers) > 0 {
		f.env.Send(&protocol.SealRecords{Records: []protocol.SealRecord{*record}}, subscribers...)
	}
}
