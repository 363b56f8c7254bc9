package verifier

import (
	"encoding/binary"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/chaintest"
	"github.com/remint/remint/internal/testing/simulation"
)

var verifierID = peer.ID{Role: peer.Verifier}

// scriptedExecutor serves the fixture's chunks, unless a field says otherwise.
type scriptedExecutor struct {
	*simulation.Node
	replyDelay          time.Duration
	withholds, corrupts bool
}

type sentMessage struct {
	to      peer.ID
	message node.Message
}

// fixture has real verifiers with a stand-in for execution, and scripted executors and consensus.
type fixture struct {
	// namedSuppliers holds the supplier that the requests of each executor name.
	namedSuppliers map[int]int

	*testing.T
	world      *simulation.World
	committee  *protocol.Committee
	identities map[peer.ID]protocol.Identity
	executors  []*scriptedExecutor
	consensus  []*simulation.Node

	// The remaining fields describe the verifier with verifierID.
	verifierNode    *simulation.Node
	verifier        *Verifier
	sent            []sentMessage
	report          protocol.VerifierReport
	verifiedHeights []uint64
	chunkData       map[protocol.Hash][]byte
}

// newFixture registers verifierCount verifiers and starts the first.
func newFixture(t *testing.T, verifierCount int, options simulation.Options) *fixture {
	genesis, identities := devkeys.Deal(protocol.Hash{1},
		devkeys.Size{Clusters: 1, ClusterSize: 1, Consensus: 10, Executors: 10, Verifiers: verifierCount})
	committee, err := protocol.NewCommittee(genesis)
	if err != nil {
		t.Fatal(err)
	}
	f := &fixture{T: t, world: simulation.NewWorld(1, options), committee: committee, identities: identities, chunkData: map[protocol.Hash][]byte{}}
	for _, id := range committee.ListIDs(peer.Consensus) {
		f.consensus = append(f.consensus, f.world.AddNode(id, nil))
	}
	for _, id := range committee.ListIDs(peer.Executor) {
		f.addExecutor(id)
	}
	f.world.AddObserver(func(from, to peer.ID, message node.Message) {
		if report, isReport := message.(*protocol.VerifierReport); isReport && from == verifierID {
			f.report = *report
		}
		if from == verifierID {
			f.sent = append(f.sent, sentMessage{to, message})
		}
	})
	f.verifierNode = f.world.AddNode(verifierID, func(env node.Env) (err error) {
		if f.verifier, err = Start(env, Config{Application: market.Application{}, Committee: committee, Identity: identities[verifierID]}); err == nil {
			f.verifier.verifyChunk = f.verifyChunk
		}
		return err
	})
	f.runFor(400 * time.Millisecond)
	return f
}

// verifyChunk accepts a chunk unless it has a WorkHash. Its work digest is the DataHash.
func (f *fixture) verifyChunk(_ execution.Application, _ *protocol.Committee, header *protocol.ResultHeader, chunk *protocol.Chunk, data []byte) (protocol.Hash, error) {
	if protocol.HashChunkData(data) != chunk.DataHash {
		f.Errorf("height %d: verifying data without the committed DataHash", header.Height)
	}
	if f.verifiedHeights = append(f.verifiedHeights, header.Height); chunk.WorkHash != (protocol.Hash{}) {
		return protocol.Hash{}, errors.New("wrong WorkHash")
	}
	return chunk.DataHash, nil
}

func (f *fixture) addExecutor(id peer.ID) {
	e := &scriptedExecutor{Node: f.world.AddNode(id, nil)}
	f.executors = append(f.executors, e)
	node.Handle(e.Env(), func(sender peer.ID, request *protocol.ChunkRequest) {
		reply := &protocol.ChunkReply{ResultID: request.ResultID, ChunkIndex: request.ChunkIndex, Data: f.chunkData[request.ResultID]}
		if e.corrupts && reply.Data != nil {
			reply.Data = []byte("corrupt")
		}
		if !e.withholds {
			e.Env().After(e.replyDelay, func() { e.Env().Send(reply, sender) })
		}
	}, peer.Verifier)
}

func (f *fixture) runFor(duration time.Duration) {
	f.Helper()
	f.world.RunFor(duration)
	require.NoError(f, f.world.Err())
}

// drawResult draws a result of one chunk that commits to data, and gives data to the executors.
func (f *fixture) drawResult(height uint64, chunk protocol.Chunk, data []byte) *protocol.ChunkPush {
	chunk.DataHash = protocol.HashChunkData(data)
	block := &protocol.BlockHeader{Height: height, TimeMs: uint64(f.world.Now().UnixMilli())}
	result := protocol.NewResult(&protocol.ResultHeader{}, block, nil, []protocol.Chunk{chunk})
	resultID := result.Header.ComputeID()
	f.chunkData[resultID] = data
	return &protocol.ChunkPush{Ticket: result.MakeTickets(chaintest.SignByThreshold(f.committee, f.identities, f.committee.Statements().EncodeDraw(resultID)))[0], Data: data}
}

// makePush returns a correct chunk at height, whose sample holds the verifier at position.
func (f *fixture) makePush(height uint64, position samplePosition) *protocol.ChunkPush {
	for attempt := range uint64(1000) {
		push := f.drawResult(height, protocol.Chunk{}, binary.BigEndian.AppendUint64(nil, attempt))
		assignment := f.committee.Sampling().AssignVerifiers(&push.Ticket.Header, push.Ticket.Draw)
		if findPosition(assignment, 0, verifierID.Index) == position {
			return push
		}
	}
	f.Fatalf("no draw has position=%d", position)
	return nil
}

// getExecutor returns the executor at rank in the verifier's latest report.
func (f *fixture) getExecutor(rank int) *scriptedExecutor {
	return f.executors[f.report.Routes[rank].Executor]
}

func (f *fixture) getSupplier() *scriptedExecutor { return f.getExecutor(0) }

func (f *fixture) pushChunk(push *protocol.ChunkPush) { f.getSupplier().Env().Send(push, verifierID) }

// requestChunk sends a request from each of executors.
func (f *fixture) requestChunk(push *protocol.ChunkPush, executors ...int) {
	for _, executor := range executors {
		request := &protocol.VerifyRequest{Ticket: push.Ticket, Supplier: f.namedSuppliers[executor]}
		f.executors[executor].Env().Send(request, verifierID)
	}
}

func (f *fixture) repeatRequest(push *protocol.ChunkPush, executor int) {
	f.executors[executor].Env().Send(&protocol.VerifyRequest{Ticket: push.Ticket, IsRepeated: true}, verifierID)
}

// listApprovalRecipients returns the recipient of each approval of push, after checking the approval.
func (f *fixture) listApprovalRecipients(push *protocol.ChunkPush) (recipients []peer.ID) {
	f.Helper()
	resultID := push.Ticket.Header.ComputeID()
	for _, sent := range f.sent {
		report, isReport := sent.message.(*protocol.VerifierReport)
		if !isReport || report.Approval == nil || report.Approval.ResultID != resultID {
			continue
		}
		approval := report.Approval
		if !bls.Verify(f.committee.VerifierKeys[verifierID.Index], f.committee.Sampling().MakeApprovalStatement(&push.Ticket, verifierID.Index), approval.Signature) ||
			!f.committee.Signatures().VerifyNodeSignature(verifierID, f.committee.Statements().EncodeTag(resultID, 0, approval.Tag), approval.TagSignature) ||
			approval.Tag != protocol.ComputeTag(push.Ticket.Proof.Chunk.DataHash, verifierID.Index) || approval.Height != push.Ticket.Header.Height {
			f.Fatalf("invalid approval %+v", approval)
		}
		recipients = append(recipients, sent.to)
	}
	return recipients
}

func (f *fixture) requireVerified(expectedHeights ...uint64) {
	f.Helper()
	if !slices.Equal(f.verifiedHeights, expectedHeights) {
		f.Fatalf("verified heights %v, expected %v", f.verifiedHeights, expectedHeights)
	}
}

// holdVerification keeps tasks waiting until release is called, as a long verification does.
func (f *fixture) holdVerification() (release func()) {
	f.verifier.runningCount += 2
	return func() {
		f.verifier.runningCount -= 2
		f.verifier.scheduleTasks()
	}
}

func listSent[M node.Message](f *fixture) (messages []M) {
	for _, sent := range f.sent {
		if message, isMatch := sent.message.(M); isMatch {
			messages = append(messages, message)
		}
	}
	return messages
}
