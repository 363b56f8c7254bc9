package sealing

import (
	"bytes"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/consensus/safety"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire"
	"github.com/remint/remint/internal/wire/bitmap"
)

// listHandledMessages returns a zero value of each message that a Sealer handles.
func listHandledMessages() []node.Message {
	return []node.Message{
		&approvedNotice{}, &sealVote{}, &sealNotice{}, &sealStatus{}, &decisionVotes{}, &protocol.DemotionReport{},
		&protocol.TagAccusation{},
		&protocol.SignedResult{}, &protocol.ApprovalSums{}, &protocol.VerifierReport{}, &protocol.Challenge{},
		&protocol.MissingBatch{}, &protocol.BatchReply{}, &protocol.SealRequest{}, &protocol.SealRecords{},
	}
}

// addMessageSeeds adds the first message of each type from a run with faults, or its zero value.
func addMessageSeeds(f *testing.F) {
	n, seeds := newTestNetwork(f, networkOptions{}), listHandledMessages()
	n.world.AddObserver(func(_, _ peer.ID, message node.Message) {
		index := slices.IndexFunc(seeds, func(seed node.Message) bool { return seed.Spec() == message.Spec() })
		if index >= 0 && reflect.ValueOf(seeds[index]).Elem().IsZero() {
			seeds[index] = message
		}
	})
	n.verifiers.setBehavior(wrongTagVerifier, 0)
	n.verifiers.setBehavior(falseChallengeVerifier, 1)
	n.finalizeBlock(2)
	n.runBlocksUntil("2 convictions", 2, func(chainState *protocol.ChainState) bool {
		return chainState.ConvictedVerifiers.Count() == 2
	})
	for index, seed := range seeds {
		f.Add(uint8(index), wire.Encode(seed))
	}
}

// FuzzMessages checks that decoding is canonical, and that no decoded message from one faulty node
// of each role stops a node or prevents a seal.
func FuzzMessages(f *testing.F) {
	addMessageSeeds(f)
	f.Fuzz(func(t *testing.T, typeIndex uint8, data []byte) {
		messages := listHandledMessages()
		message := messages[int(typeIndex)%len(messages)]
		if wire.Decode(data, message) != nil {
			return
		}
		if encoded := wire.Encode(message); !bytes.Equal(encoded, data) {
			t.Fatalf("%T: encoded %x, expected %x", message, encoded, data)
		}
		n := newTestNetwork(t, networkOptions{})
		n.finalizeBlock(2)
		for range 3 {
			for _, sender := range []node.Env{n.nodes[0].Env(), n.executors.nodes[0].Env(), n.verifiers.nodes[1].Env()} {
				sender.Send(message, append(n.committee.ListIDs(peer.Executor), n.sealers[0].peers...)...)
			}
			n.world.RunFor(150 * time.Millisecond)
		}
		n.waitUntilSealed()
	})
}

// FuzzStoredValue checks that a corrupt stored value is an error or is loaded, without a panic.
func FuzzStoredValue(f *testing.F) {
	for kind, value := range []wire.Coder{&safety.AttemptRecord{}, &protocol.ApprovedResult{}, new(bitmap.New(1)), &protocol.Hash{}} {
		f.Add(uint64(kind), wire.Encode(addVersion(value)))
	}
	f.Fuzz(func(t *testing.T, kind uint64, value []byte) {
		table := &heightTable{heights: map[uint64]*heightState{}, commitments: safety.New(&protocol.Committee{}, 0)}
		err := table.loadHeightValue(makeHeightKey(1, kind, protocol.Hash{}), value)
		if err == nil && (kind > kindRefutation || value[0] != storeVersion) {
			t.Fatalf("kind %d with value %x was loaded, expected an error", kind, value)
		}
	})
}
