package consensus

import (
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire/bitmap"
)

const sealedHeightInterval = 100 * time.Millisecond

// checkEpochUnsealed polls the executors, and calls done once: with true when all but f hold no seal of
// the epoch, or with false when more than f hold one. f faulty executors can force or delay neither.
func checkEpochUnsealed(env node.Env, committee *protocol.Committee, done func(isUnsealed bool)) {
	executors, faultBound := committee.ListIDs(peer.Executor), committee.GetFaultBound(peer.Executor)
	var withSeal, withoutSeal bitmap.Bitmap
	isDecided := func() bool { return withSeal.Count() > faultBound || withoutSeal.Count() >= len(executors)-faultBound }
	node.Handle(env, func(sender peer.ID, reply *protocol.SealedHeightReply) {
		if isDecided() {
			return
		}
		if reply.Height > committee.GetBaseHeight() {
			withSeal.Set(sender.Index)
		} else {
			withoutSeal.Set(sender.Index)
		}
		if isDecided() {
			done(withSeal.Count() <= faultBound)
		}
	}, peer.Executor)
	var sendRequests func()
	sendRequests = func() {
		if !isDecided() {
			env.Send(&protocol.SealedHeightRequest{}, executors...)
			env.After(sealedHeightInterval, sendRequests)
		}
	}
	sendRequests()
}
