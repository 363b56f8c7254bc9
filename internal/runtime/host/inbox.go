package host

import (
	"sync"

	"github.com/remint/remint/internal/protocol/peer"
)

// maxQueuedPerSender bounds the messages of one sender in one queue of the event loop.
const maxQueuedPerSender = 16

type inboxKey struct {
	sender peer.ID
	class  priority
}

// senderBacklog counts the messages of an inboxKey in the loop's queue, and holds the later ones.
type senderBacklog struct {
	queuedCount int
	waiting     []func()
}

// inbox passes messages to the event loop, so that the backlog of a sender delays only that sender (I14).
type inbox struct {
	loop     *eventLoop
	mutex    sync.Mutex
	backlogs map[inboxKey]senderBacklog
}

func newInbox(loop *eventLoop) *inbox {
	return &inbox{loop: loop, backlogs: map[inboxKey]senderBacklog{}}
}

// addMessage calls deliver on the loop, after the earlier messages with key. It is safe for concurrent use.
func (i *inbox) addMessage(key inboxKey, deliver func()) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	backlog := i.backlogs[key]
	if backlog.queuedCount < maxQueuedPerSender {
		backlog.queuedCount++
		i.queueMessage(key, deliver)
	} else {
		backlog.waiting = append(backlog.waiting, deliver)
	}
	i.backlogs[key] = backlog
}

func (i *inbox) queueMessage(key inboxKey, deliver func()) {
	i.loop.push(key.class, func() {
		deliver()
		i.finishMessage(key)
	})
}

func (i *inbox) finishMessage(key inboxKey) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	backlog := i.backlogs[key]
	if len(backlog.waiting) > 0 {
		i.queueMessage(key, backlog.waiting[0])
		backlog.waiting[0], backlog.waiting = nil, backlog.waiting[1:]
	} else if backlog.queuedCount--; backlog.queuedCount == 0 {
		delete(i.backlogs, key)
		return
	}
	i.backlogs[key] = backlog
}
