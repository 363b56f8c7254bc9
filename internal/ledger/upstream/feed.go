package upstream

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

const (
	// maxFollowers bounds the subscriptions, of which addresses get equal shares (I14).
	maxFollowers = 64
	// maxRecentRuns covers the heights below the tip that a gateway asks for.
	maxRecentRuns = 128
	// maxRunBlocks excludes the replies of a catch-up, which no follower needs.
	maxRunBlocks = 64
	// maxReplyRuns bounds the answer to a BlockRequest.
	maxReplyRuns = 16
	// replyInterval is the least time between two replies to one follower.
	replyInterval = 25 * time.Millisecond
)

// FeedConfig holds the data that a Feed serves.
type FeedConfig struct {
	// GetStatus returns the tip, and a seal whose height the gateway can serve.
	GetStatus func() *protocol.ChainStatus
	// ReadRecords returns stored records from fromHeight on, or nil. It runs off the loop.
	ReadRecords func(fromHeight uint64) *protocol.SealRecords
}

// Feed is an upstream's side of package follower, for one epoch. It may be used only from the loop.
type Feed struct {
	env           node.Env
	subscriptions *node.Leases[struct{}]
	// recentRuns is in order of arrival. It is replaced and never modified, because replies read it off the loop.
	recentRuns   []*protocol.FinalizedBlocks
	sealedHeight uint64
}

// blockReply is a BlockRequest with the runs from which it is answered.
type blockReply struct {
	fromHeight uint64
	runs       []*protocol.FinalizedBlocks
}

// StartFeed registers the handlers of followers' requests.
func StartFeed(env node.Env, config FeedConfig) *Feed {
	f := &Feed{env: env, subscriptions: node.NewLeases[struct{}](env, protocol.SubscriptionLease, maxFollowers)}
	node.Handle(env, func(sender peer.ID, topics *protocol.Subscribe) {
		if !topics.Status {
			f.subscriptions.CancelLease(sender)
		} else if f.subscriptions.RenewLease(sender, struct{}{}) {
			env.Send(config.GetStatus(), sender)
		}
	}, peer.Gateway)
	node.Repeat(env, protocol.StatusInterval, func() { f.Broadcast(config.GetStatus()) })
	blockReplies := node.NewRequestQueue(env, f.sendRuns)
	node.Handle(env, func(sender peer.ID, request *protocol.BlockRequest) {
		blockReplies.AddRequest(sender, &blockReply{request.FromHeight, f.recentRuns})
	}, peer.Gateway)
	node.Handle(env, node.NewRequestQueue(env, func(sender peer.ID, request *protocol.SealRequest) time.Duration {
		if reply := config.ReadRecords(request.FromHeight); reply != nil {
			env.Send(reply, sender)
		}
		return replyInterval
	}).AddRequest, peer.Gateway)
	return f
}

// Broadcast sends message to all followers.
func (f *Feed) Broadcast(message node.Message) {
	if followers := f.subscriptions.ListHolders(nil); len(followers) > 0 {
		f.env.Send(message, followers...)
	}
}

// PushRun passes on verified blocks that were new to the gateway.
func (f *Feed) PushRun(run *protocol.FinalizedBlocks) {
	if len(run.Blocks) <= maxRunBlocks {
		f.recentRuns = append(slices.Clone(f.recentRuns[max(0, len(f.recentRuns)+1-maxRecentRuns):]), run)
		f.Broadcast(run)
	}
}

// PushSeal passes on record once, after the gateway has pushed the parts of its height.
func (f *Feed) PushSeal(record *protocol.SealRecord) {
	if height := record.Approved.Result.Header.Height; height > f.sealedHeight {
		f.sealedHeight = height
		f.Broadcast(&protocol.SealRecords{Records: []protocol.SealRecord{*record}})
	}
}

// sendRuns sends the runs that continue each other from the requested height on. It runs off the loop.
func (f *Feed) sendRuns(recipient peer.ID, reply *blockReply) time.Duration {
	height := reply.fromHeight
	for range maxReplyRuns {
		index := slices.IndexFunc(reply.runs, func(run *protocol.FinalizedBlocks) bool {
			return run.Blocks[0].Header.Height <= height && height <= run.Blocks[len(run.Blocks)-1].Header.Height
		})
		if index < 0 {
			break
		}
		run := reply.runs[index]
		f.env.Send(run, recipient)
		height = run.Blocks[len(run.Blocks)-1].Header.Height + 1
	}
	return replyInterval
}
