//go:build byzantine

package consensus

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/consensus/relay"
	"github.com/remint/remint/internal/role/consensus/simplex"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire"
)

// CorruptBundles is an argument of StartByzantine that has an effect only in a site of relay.MinSiteSize nodes or more.
const CorruptBundles = "corrupt-bundles"

// bundleFault is what a corruptingEnv does to the bundles of one second, so that all such nodes do the same.
type bundleFault int64

const (
	dropAll bundleFault = iota
	dropSenders
	dropSequences
	dropSubscribers
	forgeVotes
	swapSenders
	delayBundles
	bundleFaultCount
)

// corruptingEnv is a faulty combiner that is otherwise honest.
type corruptingEnv struct {
	node.Env
	reportFault func()
}

func (e *corruptingEnv) Send(message node.Message, recipients ...peer.ID) {
	original, isBundle := message.(*relay.Bundle)
	if !isBundle {
		e.Env.Send(message, recipients...)
		return
	}
	e.reportFault()
	bundle := &relay.Bundle{Entries: slices.Clone(original.Entries)}
	switch fault := bundleFault(e.Now().Unix()) % bundleFaultCount; {
	case fault == dropAll, fault == dropSubscribers && recipients[0].Index%2 == 0:
		return
	case fault == dropSenders:
		bundle.Entries = slices.DeleteFunc(bundle.Entries, func(entry relay.Entry) bool { return entry.Sender%4 == 0 })
	case fault == dropSequences:
		bundle.Entries = slices.DeleteFunc(bundle.Entries, func(entry relay.Entry) bool { return entry.Sequence%2 == 0 })
	case fault == forgeVotes:
		for index := range bundle.Entries {
			bundle.Entries[index].Payload = forgeBallots(bundle.Entries[index].Payload)
		}
	case fault == swapSenders:
		for index := range bundle.Entries {
			bundle.Entries[index].Sender ^= 1
		}
	case fault == delayBundles:
		e.After(300*time.Millisecond, func() { e.Env.Send(bundle, recipients...) })
		return
	}
	e.Env.Send(bundle, recipients...)
}

// forgeBallots returns the encoded simplex.Votes in payload with other block IDs.
func forgeBallots(payload []byte) []byte {
	var message simplex.Votes
	if wire.Decode(payload, &message) != nil {
		return payload
	}
	for index := range message.Votes {
		message.Votes[index].BlockID[0]++
	}
	return wire.Encode(&message)
}
