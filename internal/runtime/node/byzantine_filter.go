//go:build byzantine

package node

import (
	"slices"
	"sync"
	"time"

	"github.com/remint/remint/internal/protocol/peer"
)

// releaseInterval is the resolution of DelayMessages.
const releaseInterval = 10 * time.Millisecond

type filteredEnv struct {
	Env
	filter func(message Message, recipients []peer.ID) Message
}

// FilterMessages returns an Env that sends the result of filter instead of each message, or nothing if
// that is nil. filter must be safe for concurrent use.
func FilterMessages(env Env, filter func(message Message, recipients []peer.ID) Message) Env {
	return &filteredEnv{env, filter}
}

func (e *filteredEnv) Send(message Message, recipients ...peer.ID) {
	if message = e.filter(message, recipients); message != nil {
		e.Env.Send(message, recipients...)
	}
}

// DelayMessages returns an Env that holds back each message of type M for the result of getDelay,
// which runs on the loop.
func DelayMessages[M Message](env Env, getDelay func() time.Duration, reportFault func()) Env {
	type heldMessage struct {
		message    Message
		recipients []peer.ID
		sentAt     time.Time
	}
	// Send may run off the loop, where it cannot start a timer.
	var mutex sync.Mutex
	var queue []heldMessage
	Repeat(env, releaseInterval, func() {
		mutex.Lock()
		defer mutex.Unlock()
		for ; len(queue) > 0 && env.Now().Sub(queue[0].sentAt).Abs() >= getDelay(); queue = queue[1:] {
			env.Send(queue[0].message, queue[0].recipients...)
			reportFault()
		}
	})
	return FilterMessages(env, func(message Message, recipients []peer.ID) Message {
		if _, isDelayed := message.(M); !isDelayed {
			return message
		}
		mutex.Lock()
		defer mutex.Unlock()
		queue = append(queue, heldMessage{message, slices.Clone(recipients), env.Now()})
		return nil
	})
}
