//go:build byzantine

package roles

import (
	"math/rand/v2"
	"reflect"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire/mutation"
)

// fieldMutation is a behaviour of every role: a copy with arbitrary fields precedes a quarter of the node's messages.
const fieldMutation = "mutate-fields"

func startFieldMutation(env node.Env) node.Env {
	reportFault := node.NewFaultReporter(env, fieldMutation)
	return node.FilterMessages(env, func(message node.Message, recipients []peer.ID) node.Message {
		// A worker belongs to the faulty node's operator.
		if len(recipients) == 0 || recipients[0].Role == peer.Worker || rand.IntN(4) > 0 {
			return message
		}
		newMessage := func() node.Message {
			return reflect.New(reflect.TypeOf(message).Elem()).Interface().(node.Message)
		}
		random := rand.New(rand.NewPCG(rand.Uint64(), 0))
		mutated, ok := mutation.MutateCopy(message, newMessage, random, func(draft node.Message) {
			for block := range mutation.FindFields[protocol.Block](draft) {
				block.Header.PayloadHash = block.Payload.ComputeHash()
			}
		})
		if ok {
			env.Send(mutated, recipients...)
			reportFault()
		}
		return message
	})
}
