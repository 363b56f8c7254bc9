package protocol_test

import (
	"errors"
	"testing"

	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/crypto/merkle"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/testing/chaintest"
	"github.com/remint/remint/internal/wire"
)

// The key of the sample block has oldValue from height 2, and newValue from sampleHeight.
const (
	sampleHeight       = 5
	oldValue, newValue = "old", "new"
)

var (
	committee, identities = dealCommittee()
	sampleKey, otherKey   = state.Key{1}, state.Key{2}
	accountKey            = devkeys.DeriveAccountKey(protocol.Hash{}, 0)
)

func dealGenesis() (*protocol.Genesis, map[peer.ID]protocol.Identity) {
	return devkeys.Deal(protocol.Hash{1}, devkeys.Size{Clusters: 2, ClusterSize: 7, Consensus: 4, Executors: 10, Verifiers: 64})
}

func dealCommittee() (*protocol.Committee, map[peer.ID]protocol.Identity) {
	genesis, identities := dealGenesis()
	genesis.Parameters.RulesVersion, genesis.Parameters.ChunkTransactions = protocol.Rules1, 4
	committee, err := protocol.NewCommittee(genesis)
	if err != nil {
		panic(err)
	}
	return committee, identities
}

func signByNodes(role peer.Role, statement []byte, indexes ...int) (signatures []protocol.NodeSignature) {
	for _, index := range indexes {
		signatures = append(signatures, protocol.NodeSignature{Index: index, Signature: identities[peer.ID{Role: role, Index: index}].NodeKey.Sign(statement)})
	}
	return signatures
}

func signByVotes(role peer.Role, statement []byte, indexes ...int) (quorum protocol.QuorumSignature) {
	var shares []bls.Share
	for _, index := range indexes {
		shares = append(shares, bls.Share{Index: index, Signature: identities[peer.ID{Role: role, Index: index}].VoteKey.Sign(statement)})
	}
	quorum.Signature, quorum.Signers = bls.Aggregate(shares)
	return quorum
}

func makeTransaction(kind market.OperationKind) protocol.Transaction {
	operation := market.Operation{Kind: kind}
	operation.VisitFields(func(name string, value *uint64) { *value = uint64(len(name)) << 6 })
	return protocol.Transaction{ChainID: committee.ChainID, Account: 300, Nonce: 7, ExpiryMs: 1 << 40, Payload: operation.Encode()}
}

func makeCertificate(header protocol.BatchHeader, collectors, executors []int) *protocol.Certificate {
	statement := committee.Statements().EncodeAvailability(header.ComputeFingerprint())
	return &protocol.Certificate{
		Header: header, Collectors: signByNodes(peer.Collector, statement, collectors...), Executors: signByNodes(peer.Executor, statement, executors...),
	}
}

// approveResult returns result with the fewest signatures that make it approved.
func approveResult(result protocol.Result) protocol.ApprovedResult {
	resultID := result.Header.ComputeID()
	approved := protocol.ApprovedResult{
		Result: result, Executors: signByNodes(peer.Executor, committee.Statements().EncodeResult(resultID), 0, 2, 4, 9),
		Draw: chaintest.SignByThreshold(committee, identities, committee.Statements().EncodeDraw(resultID)),
	}
	assignment := committee.Sampling().AssignVerifiers(&result.Header, approved.Draw)
	var approvers [][]int
	for index := range result.Chunks {
		approvers = append(approvers, assignment.GetSample(index, len(assignment.Stages())-1)[:assignment.GetBaseStage().ApprovalCount])
	}
	approved.Approvals = chaintest.SignApprovals(committee, identities, &approved, approvers)
	return approved
}

// sample is a consistent sealed height of three chunks, with proofs about its last chunk.
type sample struct {
	protocol.SealedBlock
	parent                 protocol.ResultHeader
	receipt                protocol.Receipt
	stateProof, writeProof protocol.ValueProof
}

func makeSample() *sample {
	s := &sample{parent: protocol.ResultHeader{Height: sampleHeight - 1, StateRoot: protocol.Hash{9}}}
	write := protocol.Write{Key: sampleKey, Old: state.Leaf{Value: []byte(oldValue), Height: 2}, Value: []byte(newValue)}
	trie := state.NewTrie()
	trie.Update([]state.Entry{{Key: sampleKey, Leaf: state.Leaf{Value: write.Value, Height: sampleHeight}}})
	var chunks []protocol.Chunk
	var outcomeTree *merkle.Tree
	startRoot, writeTree := s.parent.StateRoot, merkle.NewTree(protocol.HashWrites([]protocol.Write{write}))
	for chunkIndex, endRoot := range []protocol.Hash{{10}, {11}, trie.Root()} {
		effects := protocol.ChunkEffects{Writes: []protocol.Write{write}}
		var transactions []protocol.RawTransaction
		var leaves []protocol.Hash
		for index := range 3 {
			transaction, outcome := makeTransaction(market.OperationKind(1+3*chunkIndex+index)), protocol.Outcome{Reason: protocol.Code(index)}
			transactions, effects.Outcomes = append(transactions, transaction.Sign(accountKey)), append(effects.Outcomes, outcome)
			leaves = append(leaves, protocol.HashOutcome(transactions[index].ComputeID(), outcome))
		}
		batch := protocol.NewBatch(chunkIndex, 200, transactions)
		effects.Batches, outcomeTree = []protocol.Batch{batch}, merkle.NewTree(leaves)
		chunks = append(chunks, protocol.Chunk{
			BatchesHash: protocol.ChunkRange{Headers: []protocol.BatchHeader{batch.Header}}.ComputeHash(), StartRoot: startRoot, EndRoot: endRoot,
			OutcomesRoot: outcomeTree.Root(), WritesRoot: writeTree.Root(),
		})
		s.Block.Payload.Batches, s.Effects, startRoot = append(s.Block.Payload.Batches, batch.Header), append(s.Effects, effects), endRoot
	}
	s.Block.Header = protocol.BlockHeader{View: 6, Height: sampleHeight, TimeMs: 1000, PayloadHash: s.Block.Payload.ComputeHash()}
	result := protocol.NewResult(&s.parent, &s.Block.Header, nil, chunks)
	s.Record = protocol.SealRecord{Approved: approveResult(result), Signature: chaintest.SignByThreshold(committee, identities, committee.Statements().EncodeSeal(result.Header.ComputeID()))}
	seal, chunkProof, last := s.Record.GetSeal(), result.MakeTickets(bls.Signature{})[2].Proof, s.Effects[2]
	s.receipt = protocol.Receipt{
		Seal: seal, Chunk: chunkProof, TransactionID: last.Batches[0].Transactions[1].ComputeID(), Outcome: last.Outcomes[1], Path: outcomeTree.Prove(1),
	}
	s.stateProof = protocol.ValueProof{Seal: seal, StateProof: trie.Prove([]state.Key{sampleKey})}
	s.writeProof = protocol.ValueProof{Seal: seal, NextWrite: &protocol.WriteProof{Chunk: chunkProof, Write: write, Path: writeTree.Prove(0)}}
	return s
}

// cloneValue returns a deep copy of value.
func cloneValue[T any, P wire.Pointer[T]](t *testing.T, value P) P {
	t.Helper()
	clone := P(new(T))
	if err := wire.Decode(wire.Encode(value), clone); err != nil {
		t.Fatal(err)
	}
	return clone
}

// checkAlterations requires that check accepts valid and rejects each altered copy with ErrInvalid.
func checkAlterations[T any, P wire.Pointer[T]](t *testing.T, valid P, check func(P) error, alterations map[string]func(P)) {
	t.Helper()
	if err := check(valid); err != nil {
		t.Fatalf("valid %T: %v", valid, err)
	}
	for name, alter := range alterations {
		altered := cloneValue(t, valid)
		alter(altered)
		if err := check(altered); !errors.Is(err, protocol.ErrInvalid) {
			t.Errorf("%s: error %v, expected ErrInvalid", name, err)
		}
	}
}
