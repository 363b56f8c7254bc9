package epoch

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/simulation"
	"github.com/remint/remint/internal/wire"
)

const sendInterval = 100 * time.Millisecond

var (
	genesis, identities = devkeys.Deal(protocol.Hash{}, devkeys.Size{Clusters: 1, ClusterSize: 1, Consensus: 1, Executors: 1, Verifiers: 1})
	consensusID         = peer.ID{Role: peer.Consensus}
	verifierID          = peer.ID{Role: peer.Verifier}
	executorID          = peer.ID{Role: peer.Executor}
)

// makeRecord seals the empty block with header in the epoch of committee.
func makeRecord(committee *protocol.Committee, header *protocol.BlockHeader) protocol.SealRecord {
	result := protocol.NewResult(&protocol.ResultHeader{}, header, nil, nil)
	resultID := result.Header.ComputeID()
	signature := protocol.NodeSignature{Signature: identities[executorID].NodeKey.Sign(committee.Statements().EncodeResult(resultID))}
	return protocol.SealRecord{
		Approved:  protocol.ApprovedResult{Result: result, Executors: []protocol.NodeSignature{signature}},
		Signature: identities[consensusID].ShareKey.Sign(committee.Statements().EncodeSeal(resultID)),
	}
}

// makeTransition approves and seals changeData in the epoch of committee.
func makeTransition(committee *protocol.Committee, changeData []byte) *protocol.Transition {
	certified := protocol.CertifiedDecision{Decision: protocol.MakeEndDecision(changeData)}
	vote := identities[consensusID].VoteKey.Sign(committee.Statements().EncodeDecision(certified.Decision))
	certified.Quorum.Signature, certified.Quorum.Signers = bls.Aggregate([]bls.Share{{Signature: vote}})
	block := protocol.Block{Payload: protocol.Payload{Decisions: []protocol.CertifiedDecision{certified}}}
	block.Header = protocol.BlockHeader{Height: committee.GetBaseHeight() + 2, PayloadHash: block.Payload.ComputeHash()}
	return &protocol.Transition{ChangeData: changeData, Block: block, Record: makeRecord(committee, &block.Header)}
}

func encodeEmptyChange(committee *protocol.Committee, peerProtocol uint64) []byte {
	changeData, _ := json.Marshal(protocol.Change{
		Version: protocol.Version, GenesisHash: committee.GenesisHash, Epoch: committee.Epoch + 1, ClusterSize: 1, PeerProtocol: peerProtocol,
	})
	return changeData
}

// endEpoch returns the epoch after committee, with the same members.
func endEpoch(t *testing.T, committee *protocol.Committee) *protocol.Committee {
	next, err := committee.Changes().ApplyTransition(makeTransition(committee, encodeEmptyChange(committee, 0)))
	if err != nil {
		t.Fatal(err)
	}
	return next
}

// testNode runs a role that keeps sending its epoch, as FromHeight, to one peer.
type testNode struct {
	*Supervisor
	startedEpochs, receivedEpochs []uint64
	unsupportedVersions           []protocol.Versions
}

func (*testNode) AddMembers(committee *protocol.Committee) (ids [peer.Gateway][]peer.ID) {
	for role := range peer.Gateway {
		ids[role] = committee.ListIDs(role)
	}
	return ids
}

func (*testNode) GetRetainedEpochs() (uint64, RetainedEpochs) { return 0, nil }

func (*testNode) QueryTransition(protocol.Member, uint64, func(*protocol.Transition)) {}

func (*testNode) SaveCommittee(*protocol.Committee) error { return nil }

func (*testNode) LoadIdentity(*protocol.Committee) (protocol.Identity, error) {
	return protocol.Identity{}, nil
}

func startNode(t *testing.T, world *simulation.World, id, target peer.ID, committee *protocol.Committee) *testNode {
	n := &testNode{}
	startRole := func(env node.Env, committee *protocol.Committee, _ protocol.Identity) error {
		n.startedEpochs = append(n.startedEpochs, committee.Epoch)
		sentMessages := node.NewCounter(env, "sent_total", "Each epoch registers this name again.")
		node.Handle(env, func(_ peer.ID, message *protocol.BlockRequest) {
			if n.receivedEpochs = append(n.receivedEpochs, message.FromHeight); message.FromHeight != committee.Epoch {
				t.Errorf("%s received a message of epoch %d, expected %d", id, message.FromHeight, committee.Epoch)
			}
		}, target.Role)
		node.Repeat(env, sendInterval, func() {
			if sentMessages.Inc(); committee != n.Committee {
				t.Errorf("%s ran a timer of epoch %d in epoch %d", id, committee.Epoch, n.Committee.Epoch)
			}
			env.Send(&protocol.BlockRequest{FromHeight: committee.Epoch}, target)
		})
		return nil
	}
	world.AddNode(id, func(env node.Env) error {
		n.Supervisor = NewSupervisor(env, Config{
			Committee: committee, NodeKey: identities[id].NodeKey.Public(), Host: n, StartRole: startRole,
			OnUnsupported: func(_ uint64, required protocol.Versions, _ *protocol.Transition) {
				n.unsupportedVersions = append(n.unsupportedVersions, required)
			},
		})
		return n.Start()
	})
	return n
}

func makeFirstEpoch(t testing.TB) *protocol.Committee {
	committee, err := protocol.NewCommittee(genesis)
	if err != nil {
		t.Fatal(err)
	}
	return committee
}

func TestLateNodeLearnsEpochsInEitherDirection(t *testing.T) {
	first := makeFirstEpoch(t)
	latest := endEpoch(t, endEpoch(t, endEpoch(t, first)))
	for _, silentID := range []peer.ID{consensusID, verifierID} {
		world := simulation.NewWorld(1, simulation.Options{})
		world.SetFilter(func(from, _ peer.ID, message node.Message) bool {
			return from != silentID || message.Spec().Type != new(protocol.BlockRequest).Spec().Type
		})
		informed, late := startNode(t, world, consensusID, verifierID, latest), startNode(t, world, verifierID, consensusID, first)
		world.RunFor(time.Second)
		if received := slices.Concat(informed.receivedEpochs, late.receivedEpochs); world.Err() != nil || late.CheckRunning() != nil || late.Committee.Epoch != 3 || len(received) == 0 {
			t.Errorf("%s silent: error=%v, startedEpochs=%v and received=%v, expected messages in epoch 3", silentID, world.Err(), late.startedEpochs, received)
		}
	}
}

// firstEpochKeylessHost has keys from after a resharing, which are of no use in epoch 0.
type firstEpochKeylessHost struct{ *testNode }

func (firstEpochKeylessHost) LoadIdentity(committee *protocol.Committee) (protocol.Identity, error) {
	if committee.Epoch == 0 {
		return protocol.Identity{}, errors.New("no share_key in epoch 0")
	}
	return protocol.Identity{}, nil
}

func TestNodeWithoutARoleLearnsTheEpochFromAnExecutor(t *testing.T) {
	first, world := makeFirstEpoch(t), simulation.NewWorld(1, simulation.Options{})
	startNode(t, world, executorID, consensusID, endEpoch(t, first))
	var supervisor *Supervisor
	world.AddNode(consensusID, func(env node.Env) error {
		supervisor = NewSupervisor(env, Config{
			Committee: first, NodeKey: identities[consensusID].NodeKey.Public(),
			Host:      firstEpochKeylessHost{&testNode{}},
			StartRole: func(node.Env, *protocol.Committee, protocol.Identity) error { return nil },
		})
		return supervisor.Start()
	})
	world.RunFor(time.Minute)
	require.NoError(t, world.Err())
	require.NoError(t, supervisor.CheckRunning())
	require.EqualValues(t, 1, supervisor.Committee.Epoch)
}

func TestForgedTransitionDelaysNoOther(t *testing.T) {
	first, world := makeFirstEpoch(t), simulation.NewWorld(1, simulation.Options{})
	genuine := endEpoch(t, first).Transition
	forged := *genuine
	forged.Record.Signature = bls.Signature{}
	n := startNode(t, world, verifierID, consensusID, first)
	world.AddNode(executorID, nil).Env().Send(&transitionNotice{Transition: forged}, verifierID)
	world.RunFor(time.Second)
	if !slices.Equal(n.startedEpochs, []uint64{0}) {
		t.Fatalf("startedEpochs=%v after a forgery, expected [0]", n.startedEpochs)
	}
	world.AddNode(consensusID, nil).Env().Send(&transitionNotice{Transition: *genuine}, verifierID)
	if world.RunFor(time.Second); !slices.Equal(n.startedEpochs, []uint64{0, 1}) {
		t.Fatalf("startedEpochs=%v, expected [0 1]", n.startedEpochs)
	}
}

// countingEnv counts the work that leaves the loop.
type countingEnv struct {
	node.Env
	workCount int
}

func (e *countingEnv) Go(work, done func()) {
	e.workCount++
	e.Env.Go(work, done)
}

func TestCopiesOfATransitionAreVerifiedOnce(t *testing.T) {
	first, world := makeFirstEpoch(t), simulation.NewWorld(1, simulation.Options{})
	n, transition := startNode(t, world, verifierID, consensusID, first), endEpoch(t, first).Transition
	env := &countingEnv{Env: n.env}
	n.env = env
	for _, source := range peer.ListIDs(peer.Consensus, 64) {
		n.SubmitTransition(source, 0, transition)
	}
	require.Equal(t, 1, env.workCount)
	world.RunFor(time.Second)
	require.Equal(t, []uint64{0, 1}, n.startedEpochs)
}

func TestNodeWithoutTheNextVersionsSendsNothing(t *testing.T) {
	first, laterProtocol := makeFirstEpoch(t), protocol.Implemented.PeerProtocol+1
	for expected, changeData := range map[protocol.Versions][]byte{
		{Rules: protocol.LatestRules + 1}:                                   fmt.Appendf(nil, `{"version":9,"parameters":{"new_parameter":1,"rules_version":%d}}`, protocol.LatestRules+1),
		{PeerProtocol: laterProtocol, Rules: first.Parameters.RulesVersion}: encodeEmptyChange(first, laterProtocol),
	} {
		world, genuine := simulation.NewWorld(1, simulation.Options{}), makeTransition(first, changeData)
		forged := *genuine
		forged.Record.Signature = bls.Signature{}
		n := startNode(t, world, verifierID, consensusID, first)
		world.AddNode(executorID, nil).Env().Send(&transitionNotice{Transition: forged}, verifierID)
		if world.RunFor(time.Second); n.CheckRunning() != nil {
			t.Fatal("a forged transition stopped the role")
		}
		world.AddNode(peer.ID{Role: peer.Collector}, nil).Env().Send(&transitionNotice{Transition: *genuine}, verifierID)
		world.RunFor(time.Second)
		world.SetFilter(func(sender, _ peer.ID, message node.Message) bool {
			t.Errorf("%s sent %T, expected no message", sender, message)
			return false
		})
		if world.RunFor(3 * waitLogInterval); world.Err() != nil || !slices.Equal(n.startedEpochs, []uint64{0}) {
			t.Errorf("error=%v and startedEpochs=%v, expected a live process without a role", world.Err(), n.startedEpochs)
		}
		require.ErrorContains(t, n.CheckRunning(), "requires "+expected.String())
		require.Equal(t, []protocol.Versions{expected}, n.unsupportedVersions)
	}
}

func TestUnsupportedTransitionIsPassedOnBeforeTheSwitch(t *testing.T) {
	first, world := makeFirstEpoch(t), simulation.NewWorld(1, simulation.Options{})
	executor, verifier := startNode(t, world, executorID, consensusID, first), startNode(t, world, verifierID, consensusID, first)
	executor.SubmitTransition(consensusID, 0, makeTransition(first, encodeEmptyChange(first, protocol.Implemented.PeerProtocol+1)))
	require.True(t, world.RunUntil(func() bool { return len(executor.unsupportedVersions) > 0 }, time.Second))
	require.Equal(t, executor.unsupportedVersions, verifier.unsupportedVersions)
}

// The link to the only executor replaces the verifier's poll.
func TestExecutorThatWaitsForABinaryAnswersALateNode(t *testing.T) {
	first, world := makeFirstEpoch(t), simulation.NewWorld(1, simulation.Options{})
	second := endEpoch(t, first)
	executor := startNode(t, world, executorID, consensusID, second)
	executor.SubmitTransition(consensusID, 1, makeTransition(second, encodeEmptyChange(second, protocol.Implemented.PeerProtocol+1)))
	world.RunFor(time.Second)
	verifier := startNode(t, world, verifierID, executorID, first)
	require.True(t, world.RunUntil(func() bool { return len(verifier.unsupportedVersions) > 0 }, time.Minute))
	require.Equal(t, executor.unsupportedVersions, verifier.unsupportedVersions)
}

func TestFaultyThirdDoesNotExcludeTransitionRequests(t *testing.T) {
	const faultyCount, epochCount = 181, 6
	committee, world := makeFirstEpoch(t), simulation.NewWorld(1, simulation.Options{})
	for range epochCount {
		committee = endEpoch(t, committee)
	}
	startNode(t, world, consensusID, executorID, committee)
	noticeCounts := map[peer.ID]int{}
	world.SetFilter(func(_, recipient peer.ID, message node.Message) bool {
		_, isNotice := message.(*transitionNotice)
		if isNotice {
			noticeCounts[recipient]++
		}
		return !isNotice
	})
	honest := world.AddNode(verifierID, nil)
	for index := 1; index <= faultyCount; index++ {
		faulty := world.AddNode(peer.ID{Role: peer.Verifier, Index: index}, nil)
		for epoch := range uint64(epochCount) {
			faulty.Env().Send(&transitionRequest{Epoch: epoch}, consensusID)
		}
	}
	world.RunFor(repeatInterval / 2)
	honest.Env().Send(&transitionRequest{Epoch: epochCount - 1}, consensusID)
	if world.RunFor(time.Second); len(noticeCounts) != faultyCount+1 || noticeCounts[verifierID] != 1 {
		t.Errorf("%d verifiers received a notice and %s received %d, expected %d and 1", len(noticeCounts), verifierID, noticeCounts[verifierID], faultyCount+1)
	}
}

func TestTransitionSignedInEarlierEpochIsInvalid(t *testing.T) {
	first := makeFirstEpoch(t)
	second := endEpoch(t, first)
	// The decision is genuine. The block is not, and only the executor of epoch 0 has signed its result.
	forged := *endEpoch(t, second).Transition
	forged.Block.Header.Height = second.GetBaseHeight()
	forged.Record = makeRecord(first, &forged.Block.Header)
	if _, err := second.Changes().ApplyTransition(&forged); !errors.Is(err, protocol.ErrInvalid) {
		t.Errorf("error=%v for a transition at the base height, expected ErrInvalid", err)
	}
}

func FuzzEnvelope(f *testing.F) {
	for _, data := range [][]byte{{7}, {7, 0}, {7, 1}, {7, 1, 1}} {
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		envelope := &Envelope{Message: &protocol.BlockRequest{}}
		if wire.Decode(data, envelope) == nil && !slices.Equal(wire.Encode(envelope), data) {
			t.Fatalf("%x decodes to an envelope with the encoding %x", data, wire.Encode(envelope))
		}
	})
}

// The role sends only to an executor, which has left. The one member that still runs sends nothing to the late node.
func TestRunningNodeLearnsTheEpochFromAnyMember(t *testing.T) {
	first := makeFirstEpoch(t)
	for _, informedID := range []peer.ID{consensusID, {Role: peer.Collector}} {
		world := simulation.NewWorld(1, simulation.Options{})
		startNode(t, world, informedID, executorID, endEpoch(t, endEpoch(t, first)))
		late := startNode(t, world, verifierID, executorID, first)
		require.True(t, world.RunUntil(func() bool { return late.Committee.Epoch == 2 }, time.Minute), informedID)
	}
}

// linkedEnv has a link to every executor.
type linkedEnv struct{ node.Env }

func (linkedEnv) GetLink(id peer.ID) node.Link { return node.Link{Up: id.Role == peer.Executor} }

func TestIdleNodeWithALinkDoesNotPoll(t *testing.T) {
	world := simulation.NewWorld(1, simulation.Options{})
	n := startNode(t, world, verifierID, executorID, makeFirstEpoch(t))
	n.env = linkedEnv{n.env}
	world.SetFilter(func(_, _ peer.ID, message node.Message) bool {
		require.NotEqual(t, new(transitionRequest).Spec().Type, message.Spec().Type)
		return true
	})
	world.AddNode(executorID, nil)
	world.AddNode(consensusID, nil)
	world.RunFor(3 * silenceTimeout)
}

// oneLinkEnv has a link only to executorID.
type oneLinkEnv struct{ node.Env }

func (oneLinkEnv) GetLink(id peer.ID) node.Link { return node.Link{Up: id == executorID} }

// The linked executor answers nothing, like one that waits for a binary.
func TestNodeLinkedToOneOfFourExecutorsPolls(t *testing.T) {
	largeGenesis, _ := devkeys.Deal(protocol.Hash{}, devkeys.Size{Clusters: 1, ClusterSize: 1, Consensus: 1, Executors: 4, Verifiers: 1})
	committee, err := protocol.NewCommittee(largeGenesis)
	require.NoError(t, err)
	world, hasPolled := simulation.NewWorld(1, simulation.Options{}), false
	n := startNode(t, world, verifierID, executorID, committee)
	n.env = oneLinkEnv{n.env}
	world.SetFilter(func(_, recipient peer.ID, message node.Message) bool {
		_, isRequest := message.(*transitionRequest)
		hasPolled = hasPolled || isRequest && recipient == consensusID
		return true
	})
	world.AddNode(executorID, nil)
	world.AddNode(consensusID, nil)
	require.NoError(t, n.CheckRunning())
	require.True(t, world.RunUntil(func() bool { return hasPolled }, time.Minute))
}

func TestNodeFetchesMoreTransitionsThanTheSendLimit(t *testing.T) {
	first, world := makeFirstEpoch(t), simulation.NewWorld(1, simulation.Options{})
	latest := first
	for range 3 * maxPeerSends {
		latest = endEpoch(t, latest)
	}
	startNode(t, world, consensusID, executorID, latest)
	late := startNode(t, world, verifierID, executorID, first)
	late.SubmitTransition(consensusID, 0, latest.FindByEpoch(1).Transition)
	require.True(t, world.RunUntil(func() bool { return late.Committee.Epoch == latest.Epoch }, silenceTimeout/2))
}

// unknownMemberEnv belongs to a consensus node that its peers admit as a gateway, because they do not know its key.
type unknownMemberEnv struct{ node.Env }

func (unknownMemberEnv) Self() peer.ID { return consensusID }

// The known collector sends nothing to the restored node unless it is asked.
func TestRestoredNodeLearnsTheEpochFromAMemberThatItDoesNotKnow(t *testing.T) {
	first, world := makeFirstEpoch(t), simulation.NewWorld(1, simulation.Options{})
	latest := endEpoch(t, endEpoch(t, first))
	world.AddNode(peer.ID{Role: peer.Gateway}, func(env node.Env) error {
		return NewSupervisor(unknownMemberEnv{env}, Config{
			Committee: latest, NodeKey: identities[consensusID].NodeKey.Public(), Host: &testNode{},
			StartRole: func(node.Env, *protocol.Committee, protocol.Identity) error { return nil },
		}).Start()
	})
	restored := startNode(t, world, executorID, verifierID, first)
	var unconfirmed protocol.Seal
	restored.OnUnconfirmed = func(_ peer.ID, seal protocol.Seal) { unconfirmed = seal }
	// The role counts as current, so that only the unknown member causes a request.
	restored.IsCurrent = func() bool { return true }
	world.RunFor(3 * queryTimeout)
	require.Zero(t, restored.Committee.Epoch)
	require.Equal(t, latest.FindByEpoch(1).GetBaseSeal(), unconfirmed)
	startNode(t, world, peer.ID{Role: peer.Collector}, verifierID, latest)
	require.True(t, world.RunUntil(func() bool { return restored.Committee.Epoch == latest.Epoch }, silenceTimeout))
	require.NoError(t, world.Err())
}

func TestAnonymousSendersShareOneVerification(t *testing.T) {
	first, world := makeFirstEpoch(t), simulation.NewWorld(1, simulation.Options{})
	n, genuine := startNode(t, world, executorID, consensusID, first), endEpoch(t, first).Transition
	env := &countingEnv{Env: n.env}
	n.env = env
	for index := range 50 {
		forged := *genuine
		forged.Block.Header.View = protocol.View(index + 1)
		n.SubmitTransition(peer.ID{Role: peer.Gateway, Index: index}, 0, &forged)
	}
	require.Equal(t, 1, env.workCount)
	n.SubmitTransition(consensusID, 0, genuine)
	require.True(t, world.RunUntil(func() bool { return n.Committee.Epoch == 1 }, repeatInterval))
}
