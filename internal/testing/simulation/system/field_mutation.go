package system

import (
	"fmt"
	"reflect"

	"github.com/remint/remint/internal/assembly/roles"
	"github.com/remint/remint/internal/crypto/eddsa"
	executionengine "github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/epoch"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/mutator"
	"github.com/remint/remint/internal/testing/simulation"
	"github.com/remint/remint/internal/wire"
	"github.com/remint/remint/internal/wire/mutation"
)

// fieldMutation is the behaviour of a member that runs its honest role, and is Byzantine only through run.mutator.
const fieldMutation = "mutate-fields"

// enableFieldMutation gives one member of each role the behaviour fieldMutation. Until the faults end, the messages of
// all Byzantine members are mutated and forged.
func enableFieldMutation(r *run) { r.startMutator() }

// enableReplays is enableFieldMutation with replays of genuine messages instead. The replaying members fall silent
// when the faults end, so that their honest roles cannot make up for the damage.
func enableReplays(r *run) {
	r.isReplaying = true
	r.startMutator()
}

func (r *run) pauseReplayingMembers() {
	for _, m := range r.members {
		if r.isReplaying && m.behavior == fieldMutation && m.ID().Role != peer.Gateway {
			m.Pause()
		}
	}
}

func (r *run) startMutator() {
	r.workers = map[peer.ID]*simulation.Node{}
	r.mutator = mutator.New(mutator.Config{
		Random: r.random, IsReplaying: r.isReplaying, ListFaulty: r.listByzantineSenders,
		Repair: r.repairMessage, AdmitMessage: r.admitMutation,
	})
}

func nameMutationCount(messageType wire.MessageType) string {
	return fmt.Sprintf("mutated type %d", messageType)
}

// prepareMutation returns the Env of a new process of m. It gives an executor with fieldMutation a worker, which only
// a faulty executor can have, because a worker's wrong answer makes it sign a wrong result.
func (r *run) prepareMutation(env node.Env, m *member, config *roles.Config) node.Env {
	id := env.Self()
	if id.Role != peer.Executor || m.behavior != fieldMutation {
		return r.mutator.WrapEnv(env)
	}
	// Verifiers derive the executor from this index.
	workerID := peer.ID{Role: peer.Worker, Index: id.Index * protocol.MaxRelayWorkers}
	config.Workers = []peer.ID{workerID}
	config.WorkerKeys = []eddsa.PublicKey{devkeys.DeriveNodeKey(r.secret, workerID).Public()}
	if r.workers[id] == nil {
		r.workers[id] = r.world.AddNode(workerID, func(workerEnv node.Env) error {
			_, err := roles.Start(r.mutator.WrapEnv(workerEnv), roles.Config{Committee: r.committee})
			return err
		})
	}
	return r.mutator.WrapEnv(env)
}

func (r *run) listByzantineSenders(receiver peer.ID) (senders []peer.ID) {
	if r.isHealed {
		return nil
	}
	for _, m := range r.members {
		if m.behavior == "" {
			continue
		}
		worker := r.workers[m.ID()]
		if m.ID() != receiver && (receiver.Role != peer.Worker || worker != nil) {
			senders = append(senders, m.ID())
		}
		if worker != nil {
			senders = append(senders, worker.ID())
		}
	}
	return senders
}

// repairMessage gives a mutated message the hashes and signatures that a Byzantine sender could compute.
func (r *run) repairMessage(senderID peer.ID, message node.Message) {
	if senderID.Role == peer.Worker {
		return
	}
	sender := r.findMemberByID(senderID)
	envelope, isEnvelope := message.(*epoch.Envelope)
	if isEnvelope && envelope.Epoch == 0 {
		envelope.Epoch = sender.committee.Epoch
	}
	message = unwrapMessage(message)
	for block := range mutation.FindFields[protocol.Block](message) {
		block.Header.PayloadHash = block.Payload.ComputeHash()
	}
	switch m := message.(type) {
	case *protocol.SignedResult:
		m.Result.Header.ChunksRoot = m.Result.BuildChunkTree().Root()
		m.Signature = sender.identity.NodeKey.Sign(sender.committee.Statements().EncodeResult(m.Result.Header.ComputeID()))
	case *protocol.BatchOffer:
		if r.random.IntN(2) == 0 {
			m.Batch = protocol.NewBatch(m.Batch.Header.Author, m.Batch.Header.ExpiryHeight, m.Batch.Transactions)
		}
	}
}

// admitMutation records message, unless it is a job that would run for hours: an executor may give its own worker
// any amount of work.
func (r *run) admitMutation(sender peer.ID, message node.Message) bool {
	const maxWork = 4096
	message = unwrapMessage(message)
	job, isJob := message.(*executionengine.Job)
	if isJob && reflect.ValueOf(job).Elem().FieldByName("environment").FieldByName("Work").Uint() > maxWork {
		return false
	}
	r.logger.Debug("delivering a mutation", "sender", sender, "message", message)
	r.report.Counts[nameMutationCount(message.Spec().Type)]++
	r.checker.retainProposed(message)
	return true
}
