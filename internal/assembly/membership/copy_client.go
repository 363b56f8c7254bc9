package membership

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/dkg"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire"
	"github.com/remint/remint/internal/wire/bitmap"
)

const copyRepeatInterval = time.Second

// copyInbox holds each executor's latest messages since the last tick.
type copyInbox struct {
	receipts map[peer.ID]protocol.Hash
	answers  map[peer.ID]*changeCopy
}

func newCopyInbox() copyInbox {
	return copyInbox{receipts: map[peer.ID]protocol.Hash{}, answers: map[peer.ID]*changeCopy{}}
}

// copyDelivery is the progress of one changeCopy to the executors.
type copyDelivery struct {
	message  *changeCopy
	changeID protocol.Hash
	holders  bitmap.Bitmap
	sentAt   time.Time
}

// newCopyDelivery takes a nil outcome for a change without a resharing.
func newCopyDelivery(epoch uint64, changeData []byte, outcome *dkg.Outcome) *copyDelivery {
	message := &changeCopy{epoch: epoch, changeData: changeData}
	if outcome != nil && len(wire.Encode((*encryptedShares)(&outcome.Shares))) <= maxCopiedShareBytes {
		message.shares = outcome.Shares
	}
	return &copyDelivery{message: message, changeID: message.computeID()}
}

// copyClient is the part of a board that uses the executors' CopyServer.
type copyClient struct {
	env         node.Env
	random      *rand.Rand
	shares      *shareKeeper
	executorIDs []peer.ID

	// The Agent sets inbox and decidedID before each tick.
	inbox     copyInbox
	decidedID protocol.Hash

	// sendMessages sends and clears delivery and request.
	delivery *copyDelivery
	request  *copyRequest
}

// deliver reports whether an honest executor has synced the copy, and otherwise sends it again after this tick.
func (c *copyClient) deliver(delivery *copyDelivery) bool {
	for index, id := range c.executorIDs {
		if c.inbox.receipts[id] == delivery.changeID {
			delivery.holders.Set(index)
		}
	}
	if c.countHolders(delivery).IsEnough() {
		return true
	}
	c.delivery = delivery
	return false
}

func (c *copyClient) countHolders(delivery *copyDelivery) Count {
	count := countNodes(len(c.executorIDs), func(index int) string { return peer.ID{Role: peer.Executor, Index: index}.String() },
		delivery.holders.Has)
	count.Required = peer.ComputeFaultBound(len(c.executorIDs)) + 1
	return count
}

// recoverLostFiles gets the node's share, and the change that has ended the epoch, from the executors' copies.
func (c *copyClient) recoverLostFiles() (err error) {
	shares := c.shares
	if reshared := shares.resharedCommittee; shares.lacksOwnShare() && reshared != nil {
		c.request = &copyRequest{reshared.Epoch, protocol.MakeEndDecision(reshared.Transition.ChangeData).ChangeID}
		for _, id := range c.executorIDs {
			if answer := c.inbox.answers[id]; answer != nil && shares.lacksOwnShare() && shares.ownIndex < len(answer.shares) {
				err = errors.Join(err, shares.recoverShare(id, &answer.shares[shares.ownIndex]))
			}
		}
		return err
	}
	isDecided := func(changeData []byte) bool { return protocol.MakeEndDecision(changeData).ChangeID == c.decidedID }
	if c.decidedID == (protocol.Hash{}) || slices.ContainsFunc(shares.directory.ListChanges(), isDecided) {
		return nil
	}
	for _, answer := range c.inbox.answers {
		if isDecided(answer.changeData) {
			return shares.directory.AddChange(shares.committee.Epoch+1, answer.changeData)
		}
	}
	c.request = &copyRequest{shares.committee.Epoch + 1, c.decidedID}
	return nil
}

// sendMessages runs on the loop.
func (c *copyClient) sendMessages() {
	if c.request != nil {
		c.env.Send(c.request, c.executorIDs[c.random.IntN(len(c.executorIDs))])
	}
	if delivery := c.delivery; delivery != nil && c.env.Now().Sub(delivery.sentAt).Abs() >= copyRepeatInterval {
		delivery.sentAt = c.env.Now()
		for index, id := range c.executorIDs {
			if !delivery.holders.Has(index) {
				c.env.Send(delivery.message, id)
			}
		}
	}
	c.request, c.delivery = nil, nil
}
