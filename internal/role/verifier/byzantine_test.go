//go:build byzantine

package verifier

import (
	"testing"
	"time"

	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/simulation"
)

func TestByzantineAnswersToWrongChunk(t *testing.T) {
	type answers struct{ hasApproved, hasChallenged bool }
	for behavior, expected := range map[string]answers{
		"approve-all": {hasApproved: true}, "approve-wrong": {hasApproved: true}, "false-challenge": {hasChallenged: true}, "silent": {},
	} {
		f, id := newFixture(t, 4, simulation.Options{}), peer.ID{Role: peer.Verifier, Index: 1}
		var actual answers
		f.world.AddObserver(func(_, _ peer.ID, message node.Message) {
			switch message := message.(type) {
			case *protocol.VerifierReport:
				actual.hasApproved = actual.hasApproved || message.Approval != nil
			case *protocol.Challenge:
				actual.hasChallenged = true
			}
		})
		f.world.AddNode(id, func(env node.Env) error {
			return StartByzantine(env, Config{Application: market.Application{}, Committee: f.committee, Identity: f.identities[id]}, behavior)
		})
		push := f.drawResult(1, protocol.Chunk{}, []byte("malformed"))
		push.IsHedge = true
		f.executors[0].Env().Send(push, id)
		if f.runFor(100 * time.Millisecond); actual != expected {
			t.Errorf("%s: answers %+v, expected %+v", behavior, actual, expected)
		}
	}
}
