//go:build byzantine

package node

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/wire"
)

// replayInterval is the time between two bursts of a ReplayingEnv.
const replayInterval = 10 * time.Millisecond

// recordedMessage is the latest message of one type.
type recordedMessage struct {
	messageType reflect.Type
	encoding    []byte
	recipients  []peer.ID
}

// ReplayingEnv sends what its role sends. It also repeats the latest message of every type, half of
// the time with a mutation, so it covers new types of messages without a change.
type ReplayingEnv struct {
	Env
	mutex    sync.Mutex
	recorded []recordedMessage
}

// StartReplay returns an Env that adds messagesPerSecond, a multiple of 100, and calls reportFault for each burst.
func StartReplay(env Env, messagesPerSecond int, reportFault func()) *ReplayingEnv {
	e := &ReplayingEnv{Env: env}
	Repeat(env, replayInterval, func() {
		e.mutex.Lock()
		recorded := slices.Clone(e.recorded)
		e.mutex.Unlock()
		if len(recorded) > 0 {
			e.sendBurst(recorded[env.Random().IntN(len(recorded))], messagesPerSecond/int(time.Second/replayInterval))
			reportFault()
		}
	})
	return e
}

// Send implements Env.
func (e *ReplayingEnv) Send(message Message, recipients ...peer.ID) {
	e.Env.Send(message, recipients...)
	e.RecordMessage(message, recipients...)
}

// RecordMessage makes message the one of its type that is repeated. It is safe for concurrent use.
func (e *ReplayingEnv) RecordMessage(message Message, recipients ...peer.ID) {
	// A worker belongs to the faulty node's operator.
	recipients = slices.DeleteFunc(slices.Clone(recipients), func(id peer.ID) bool { return id == e.Self() || id.Role == peer.Worker })
	if len(recipients) == 0 {
		return
	}
	added := recordedMessage{reflect.TypeOf(message).Elem(), wire.Encode(message), recipients}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.recorded = append(slices.DeleteFunc(e.recorded, func(other recordedMessage) bool { return other.messageType == added.messageType }), added)
}

// sendBurst sends messageCount copies of original to one of its recipients. It omits a mutation that
// does not decode, which no handler would see.
func (e *ReplayingEnv) sendBurst(original recordedMessage, messageCount int) {
	random := e.Random()
	recipient, isMutated := original.recipients[random.IntN(len(original.recipients))], random.IntN(2) == 0
	for range messageCount {
		encoding, message := original.encoding, reflect.New(original.messageType).Interface().(Message)
		if isMutated && len(encoding) > 0 {
			encoding = mutateEncoding(encoding, random)
		}
		if wire.Decode(encoding, message) == nil {
			e.Env.Send(message, recipient)
		}
	}
}

// mutateEncoding returns a copy of encoding in which one byte is changed or replaced by an extreme
// integer. It prefers the first bytes, which hold the heights, views and indexes.
func mutateEncoding(encoding []byte, random *rand.Rand) []byte {
	index := random.IntN(min(len(encoding), 1<<random.IntN(12)))
	replacements := [...][]byte{
		{encoding[index] + 1}, {encoding[index] - 1}, {byte(random.Uint32())}, {0},
		binary.AppendUvarint(nil, math.MaxInt64), binary.AppendUvarint(nil, math.MaxUint64),
	}
	return slices.Concat(encoding[:index], replacements[random.IntN(len(replacements))], encoding[index+1:])
}
