package simplex

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/ledger/chaincopy"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/consensus/chain"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/storage"
	"github.com/remint/remint/internal/testing/simulation"
	"github.com/remint/remint/internal/wire"
)

// fixture runs one engine among three scripted peers. It is also the engine's Application, which
// accepts every block.
type fixture struct {
	*simulation.World
	committee  *protocol.Committee
	identities map[peer.ID]protocol.Identity
	subject    *simulation.Node
	peers      map[int]node.Env
	engine     *Engine
	// reply is the peers' answer to a rejoin request.
	reply             rejoinReply
	sentVotes         []Vote
	lateness          time.Duration
	lacksCertificates bool
	// sealedHeights is indexed by peer.
	sealedHeights [4]uint64
	// claims is part of the votes of all peers.
	claims          [2]TermClaim
	verifiedViews   []protocol.View
	intactNodeCount *int
	pollsCopies     bool
	// cloneBallots holds the only ballots that the peers do not support.
	cloneBallots []Ballot
}

const testRetainedHeights = 1000

// newFixture makes the leader of term 2 the subject, so that peers lead terms 0 and 1.
func newFixture(t testing.TB) *fixture {
	genesis, identities := devkeys.Deal(protocol.Hash{1}, devkeys.Size{Clusters: 1, ClusterSize: 1, Consensus: 4, Executors: 1, Verifiers: 1})
	committee, err := protocol.NewCommittee(genesis)
	if err != nil {
		t.Fatal(err)
	}
	f := &fixture{World: simulation.NewWorld(1, simulation.Options{}), committee: committee, identities: identities, peers: map[int]node.Env{}}
	f.reply.Informed = true
	for _, id := range committee.ListIDs(peer.Consensus) {
		if id.Index == NewLeaderSchedule(committee).listCandidates(0)[2] {
			f.subject = f.AddNode(id, f.startEngine)
			continue
		}
		env := f.AddNode(id, nil).Env()
		f.peers[id.Index] = env
		node.Handle(env, func(sender peer.ID, request *rejoinRequest) {
			f.reply.Nonce = request.Nonce
			env.Send(&f.reply, sender)
		}, peer.Consensus)
		node.Handle(env, func(sender peer.ID, request *supportRequest) {
			if f.intactNodeCount != nil && f.engine.phase != phaseReady {
				return // In a recovery, the peers have forgotten their votes.
			}
			reply := &supportReply{}
			for _, claim := range request.Claims {
				if !slices.Contains(f.cloneBallots, claim.Ballot) {
					reply.Held = append(reply.Held, claim.Ballot)
				}
			}
			env.Send(reply, sender)
		}, peer.Consensus)
		node.Handle(env, func(_ peer.ID, message *Votes) { f.sentVotes = append(f.sentVotes, message.Votes...) }, peer.Consensus)
	}
	f.RunFor(50 * time.Millisecond)
	return f
}

func (f *fixture) startEngine(env node.Env) error {
	store, err := env.OpenStore("chain", storage.Small)
	if err != nil {
		return err
	}
	blocks, err := chain.Open(env, store, f.committee)
	if err != nil {
		return err
	}
	var copies *chaincopy.Poll
	if f.pollsCopies {
		copies = chaincopy.NewPoll(env, f.committee)
	}
	f.engine, err = Start(env, Config{
		Committee: f.committee, VoteKey: f.identities[env.Self()].VoteKey, Store: store, Chain: blocks, Application: f,
		OnFinalized: func([]*protocol.Block) {}, OnReady: func(uint64) {}, IntactNodeCount: f.intactNodeCount, Copies: copies,
		RetainedHeights: testRetainedHeights,
	})
	return err
}

func (f *fixture) BuildBlock([]*protocol.Block) (*protocol.Block, protocol.Attachments, bool) {
	return &protocol.Block{}, protocol.Attachments{}, false
}

func (f *fixture) VerifyBlock(
	_ []*protocol.Block, block *protocol.Block, _ protocol.Attachments, onWaiting func(), done func(error),
) {
	f.verifiedViews = append(f.verifiedViews, block.Header.View)
	if f.lacksCertificates {
		f.subject.Env().After(0, onWaiting)
		return
	}
	f.subject.Env().After(0, func() { done(nil) })
}

func (f *fixture) GetSealedHeight() uint64 { return 0 }

func (f *fixture) HasPendingWork() bool { return f.lateness > 0 }

func (f *fixture) MeasureLateness([]*protocol.Block, peer.ID, time.Duration) time.Duration {
	return f.lateness
}

func (f *fixture) makeProposal(parent *protocol.BlockHeader) *Proposal {
	proposal := &Proposal{ParentView: parent.View}
	proposal.Block.Header = protocol.BlockHeader{
		View: parent.View + 1, Height: parent.Height + 1, Parent: parent.ComputeID(),
		TimeMs:      max(parent.TimeMs+f.engine.Committee.Parameters.BlockIntervalMs, uint64(f.Now().UnixMilli())),
		PayloadHash: proposal.Block.Payload.ComputeHash(),
	}
	return proposal
}

func (f *fixture) sendProposal(proposal *Proposal) {
	f.peers[f.engine.elector.getLeader(proposal.Block.Header.View)].Send(proposal, f.subject.ID())
	f.RunFor(50 * time.Millisecond)
}

// signBallot returns the shares of the three peers.
func (f *fixture) signBallot(ballot Ballot) (shares []bls.Share) {
	for _, id := range f.engine.others {
		shares = append(shares, bls.Share{Index: id.Index, Signature: f.identities[id].VoteKey.Sign(ballot.MakeStatement(f.committee))})
	}
	return shares
}

func (f *fixture) makeCertificate(ballot Ballot) Certificate {
	certificate := Certificate{Ballot: ballot}
	certificate.Quorum.Signature, certificate.Quorum.Signers = bls.Aggregate(f.signBallot(ballot))
	return certificate
}

func (f *fixture) sendQuorum(ballot Ballot) { f.sendVotes(ballot, -1) }

// sendVotes sends the votes of the peers other than the one with silentIndex.
func (f *fixture) sendVotes(ballot Ballot, silentIndex int) {
	view := ballot.View
	if ballot.Kind == Finalize {
		view++
	}
	for _, share := range f.signBallot(ballot) {
		if share.Index != silentIndex {
			f.peers[share.Index].Send(&Votes{View: view, SealedHeight: f.sealedHeights[share.Index], Claims: f.claims, Votes: []Vote{{ballot, share.Signature}}}, f.subject.ID())
		}
	}
	f.RunFor(50 * time.Millisecond)
}

func (f *fixture) hasSent(kind Kind, view protocol.View) bool {
	return slices.ContainsFunc(f.sentVotes, func(vote Vote) bool { return vote.Kind == kind && vote.View == view })
}

func TestChildOfInvalidBlockIsNotVerified(t *testing.T) {
	f := newFixture(t)
	invalid := f.makeProposal(f.engine.Chain.GetTip())
	invalid.Block.Header.Height = 1 << 40
	f.sendProposal(invalid)
	f.sendProposal(f.makeProposal(&invalid.Block.Header))
	if len(f.verifiedViews) > 0 || !f.hasSent(Nullify, 1) {
		t.Fatalf("verifiedViews=%v and sentVotes=%v, expected none and Nullify in view 1", f.verifiedViews, f.sentVotes)
	}
}

func TestNoFinalizeAfterNullifyAndRestart(t *testing.T) {
	f := newFixture(t)
	f.RunFor(time.Second)
	f.subject.Restart()
	f.RunFor(50 * time.Millisecond)
	// The subject signs Finalize only for a block that it has.
	proposal := f.makeProposal(f.engine.Chain.GetTip())
	f.sendProposal(proposal)
	f.sendQuorum(makeNotarizeBallot(proposal))
	if f.engine.views.current != 2 || !f.hasSent(Nullify, 1) || f.hasSent(Finalize, 1) {
		t.Fatalf("view=%d and sentVotes=%v, expected view 2 and only Nullify in view 1", f.engine.views.current, f.sentVotes)
	}
}

// A crash keeps a random prefix of the unsynced writes, so the test repeats it.
func TestRejoinRecordSurvivesPowerLossBeforeFirstVote(t *testing.T) {
	f := newFixture(t)
	for crashIndex := range 64 {
		f.subject.RestartWithEmptyDisk()
		f.RunFor(50 * time.Millisecond)
		f.subject.Restart()
		if f.engine.rejoin.record == nil || len(f.sentVotes) > 0 {
			t.Fatalf("record=%v and sentVotes=%v after crash %d, expected a record and no votes", f.engine.rejoin.record, f.sentVotes, crashIndex)
		}
	}
}

// The subject finalizes view 2 and loses that vote. Its peers know only the certificate of view 1.
func TestLostFinalizeVoteExcludesNullify(t *testing.T) {
	for _, diskKind := range []string{"empty", "old"} {
		t.Run(diskKind, func(t *testing.T) {
			f := newFixture(t)
			nullification := f.makeCertificate(Ballot{Kind: Nullify, View: 1})
			f.sendQuorum(nullification.Ballot)
			disk := f.subject.SaveDisk()
			proposal := f.makeProposal(f.engine.Chain.GetTip())
			proposal.Block.Header.View = 2
			f.sendProposal(proposal)
			f.sendQuorum(makeNotarizeBallot(proposal))
			if !f.hasSent(Finalize, 2) {
				t.Fatalf("sentVotes=%v, expected Finalize in view 2", f.sentVotes)
			}
			f.reply = rejoinReply{Informed: true, Certificates: []Certificate{nullification}, Votes: f.sentVotes[len(f.sentVotes)-1:]}
			if diskKind == "empty" {
				disk, f.reply.Votes = nil, nil
			}
			f.subject.RestoreDisk(disk)
			for range 2 {
				f.subject.Restart()
				f.RunFor(time.Second)
				// The peers serve no certificate, and the rejoin has kept that of view 1 only as a bound.
				f.sendQuorum(nullification.Ballot)
				f.RunFor(5 * time.Second)
			}
			if f.engine.views.current != 2 || f.hasSent(Nullify, 2) {
				t.Fatalf("view=%d and sentVotes=%v, expected view 2 without Nullify", f.engine.views.current, f.sentVotes)
			}
		})
	}
}

// FuzzMessages checks that each decoder is canonical and that no decoded message stops the engine.
func FuzzMessages(fuzzer *testing.F) {
	f := newFixture(fuzzer)
	proposal, ballot := f.makeProposal(f.engine.Chain.GetTip()), Ballot{Kind: Finalize, View: 1}
	votes, certificates := []Vote{{Ballot: ballot}}, []Certificate{{Ballot: ballot}}
	for _, message := range []node.Message{
		proposal, &Votes{View: 9, Votes: votes, Claims: [2]TermClaim{{1, 2}}}, &certificateRequest{},
		&certificateReply{certificates}, &fetchRequest{},
		&fetchReply{proposal.Block}, &rejoinRequest{LaunchSignature: new(bls.Signature)}, &rejoinReply{Certificates: certificates, Votes: votes},
		&supportRequest{[]ballotClaim{{ballot, 1}}}, &supportReply{[]Ballot{ballot}, []Ballot{ballot}},
		&protocol.BlockRequest{}, &protocol.FinalizedBlocks{Blocks: []protocol.Block{proposal.Block}},
	} {
		fuzzer.Add(uint8(message.Spec().Type), wire.Encode(message))
	}
	fuzzer.Fuzz(func(t *testing.T, messageType uint8, data []byte) {
		f := newFixture(t)
		route, err := f.subject.Env().(interface {
			Admit(peer.Role, wire.MessageType, int) (*node.Route, error)
		}).Admit(peer.Consensus, wire.MessageType(messageType), len(data))
		if err != nil {
			return
		}
		message, err := route.Decode(data)
		if err != nil {
			return
		}
		if encoded := wire.Encode(message); !bytes.Equal(encoded, data) {
			t.Fatalf("encoding=%x, expected %x", encoded, data)
		}
		f.peers[f.engine.elector.getLeader(1)].Send(message, f.subject.ID())
		if f.RunFor(time.Second); f.Err() != nil {
			t.Fatal(f.Err())
		}
	})
}
