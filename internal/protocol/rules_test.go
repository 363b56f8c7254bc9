package protocol_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	. "github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/testing/chaintest"
	"github.com/remint/remint/internal/wire"
	"github.com/remint/remint/internal/wire/bitmap"
)

func checkCertificate(certificate *Certificate) error {
	return cmp.Or(committee.Batches().CheckHolders(certificate, &ChainState{}), committee.Signatures().VerifyCertificates(certificate))
}

func TestCertificateRules(t *testing.T) {
	header, majority, quorum := makeSample().Block.Payload.Batches[0], []int{0, 1, 2, 6}, []int{0, 1, 2, 3, 9}
	replaceSigners := func(collectors, executors []int) func(*Certificate) {
		return func(c *Certificate) { *c = *makeCertificate(header, collectors, executors) }
	}
	checkAlterations(t, makeCertificate(header, majority, quorum), checkCertificate, map[string]func(*Certificate){
		"no cluster majority": replaceSigners(majority[1:], quorum),
		"other cluster":       replaceSigners([]int{0, 1, 2, 7}, quorum),
		"repeated collector":  replaceSigners([]int{0, 1, 2, 2}, quorum),
		"f+1 executors":       replaceSigners(majority, quorum[1:]),
		"repeated executor":   replaceSigners(majority, []int{0, 1, 2, 3, 3}),
		"unknown executor":    func(c *Certificate) { c.Executors[4].Index = 10 },
		"unknown author":      func(c *Certificate) { c.Header.Author = 14 },
		"oversized batch": func(c *Certificate) {
			*c = *makeCertificate(BatchHeader{TransactionCount: committee.Parameters.ChunkTransactions + 1}, majority, quorum)
		},
	})
}

func TestConvictionsLowerExecutorQuorumToTwo(t *testing.T) {
	header := makeSample().Block.Payload.Batches[0]
	for _, test := range []struct {
		convicted, signers []int
		isValid            bool
	}{
		{[]int{9}, []int{0, 1, 2, 3}, true},
		{[]int{3}, []int{0, 1, 2, 3}, false},
		{[]int{4, 5, 6, 7, 8}, []int{0, 1}, true},
		{[]int{4, 5, 6, 7, 8}, []int{0, 4}, false},
	} {
		err := committee.Batches().CheckHolders(makeCertificate(header, []int{0, 1, 2, 3}, test.signers), &ChainState{ConvictedExecutors: bitmap.New(test.convicted...)})
		if (err == nil) != test.isValid {
			t.Errorf("%+v: error %v", test, err)
		}
	}
}

func TestApprovedResultNeedsBothDefences(t *testing.T) {
	valid := makeSample().Record.Approved
	resultID, assignment := valid.Result.Header.ComputeID(), committee.Sampling().AssignVerifiers(&valid.Result.Header, valid.Draw)
	sample, approvalCount := assignment.GetSample(0, 0), assignment.Stages()[0].ApprovalCount
	replaceApprovers := func(chunkIndex int, approvers ...int) func(*ApprovedResult) {
		return func(a *ApprovedResult) {
			a.Approvals[0] = signByVotes(peer.Verifier, committee.Statements().Encode(DomainApproval, resultID, uint64(chunkIndex)), approvers...)
		}
	}
	checkAlterations(t, &valid, committee.Signatures().VerifyApprovedResult, map[string]func(*ApprovedResult){
		"f executors":       func(a *ApprovedResult) { a.Executors = a.Executors[1:] },
		"repeated executor": func(a *ApprovedResult) { a.Executors[1] = a.Executors[0] },
		"unapproved chunk":  func(a *ApprovedResult) { a.Approvals = a.Approvals[:2] },
		"omitted chunk":     func(a *ApprovedResult) { a.Approvals, a.Result.Chunks = a.Approvals[:2], a.Result.Chunks[:2] },
		"seal as draw": func(a *ApprovedResult) {
			a.Draw = chaintest.SignByThreshold(committee, identities, committee.Statements().EncodeSeal(resultID))
		},
		"too few approvals":       replaceApprovers(0, sample[:approvalCount-1]...),
		"unsampled approver":      replaceApprovers(0, append(slices.Clone(sample[:approvalCount-1]), assignment.GetSample(0, 1)[len(sample)])...),
		"approval of other chunk": replaceApprovers(1, sample...),
		"unknown verifier":        func(a *ApprovedResult) { a.Approvals[0].Signers.Set(len(committee.Verifiers)) },
		"unknown demoted verifier": func(a *ApprovedResult) {
			a.Result.Header.Demoted = bitmap.New(len(committee.Verifiers))
			*a = approveResult(a.Result)
		},
	})
}

func TestResultMustCoverBlockAndChainRoots(t *testing.T) {
	s := makeSample()
	rebuild := func(voided bitmap.Bitmap, alter func([]Chunk) []Chunk) func(*Result) {
		return func(r *Result) { *r = NewResult(&s.parent, &s.Block.Header, voided, alter(r.Chunks)) }
	}
	checkAlterations(t, &s.Record.Approved.Result, func(r *Result) error { return committee.Results().CheckResult(r, &s.parent, &s.Block) }, map[string]func(*Result){
		"other state root": func(r *Result) { r.Header.StateRoot[0]++ },
		"other parent":     func(r *Result) { r.Header.Parent[0]++ },
		"other time":       func(r *Result) { r.Header.TimeMs++ },
		"other demoted":    func(r *Result) { r.Header.Demoted.Set(1) },
		"omitted chunk":    rebuild(nil, func(chunks []Chunk) []Chunk { return chunks[:2] }),
		"voided batch run": rebuild(bitmap.New(2), slices.Clone),
		"root gap":         rebuild(nil, func(chunks []Chunk) []Chunk { chunks[1].StartRoot[0]++; return chunks }),
		"repeated batch":   rebuild(nil, func(chunks []Chunk) []Chunk { chunks[1].BatchesHash = chunks[0].BatchesHash; return chunks }),
	})
}

func TestRules1ChunksAreLongestRunsOfLiveBatches(t *testing.T) {
	var block Block
	for _, count := range []int{1, 3, 2, 4, 2, 1} {
		block.Payload.Batches = append(block.Payload.Batches, BatchHeader{TransactionCount: count})
	}
	var counts [][]int
	for _, chunkRange := range committee.Results().SplitChunks(&block, bitmap.New(3)) {
		counts = append(counts, nil)
		for _, header := range chunkRange.Headers {
			counts[len(counts)-1] = append(counts[len(counts)-1], header.TransactionCount)
		}
	}
	if actual, expected := fmt.Sprint(counts), "[[1 3] [2 2] [1]]"; actual != expected {
		t.Fatalf("chunks %s, expected %s", actual, expected)
	}
}

func certifyDecision(kind DecisionKind, height uint64, index int) CertifiedDecision {
	decision := Decision{Kind: kind, Height: height, Index: index}
	return CertifiedDecision{Decision: decision, Quorum: signByVotes(peer.Consensus, committee.Statements().EncodeDecision(decision), 0, 1, 2)}
}

func makeReport(signer int, height uint64, flagged ...int) DemotionReport {
	report := DemotionReport{Height: height, Flagged: bitmap.New(flagged...)}
	report.Signer = signByNodes(peer.Executor, committee.Statements().EncodeDemotion(&report), signer)[0]
	return report
}

func TestPayloadRules(t *testing.T) {
	parent := &BlockHeader{Height: 300, ChainState: ChainState{SealedHeight: 10, KeptHeight: 10, Voids: []Void{{Height: 11}, {Height: 13}}}}
	parentEncoding := wire.Encode(parent)
	valid := &Payload{
		Seal: &Seal{Header: ResultHeader{Height: 12}},
		Decisions: []CertifiedDecision{
			certifyDecision(VoidBatch, 13, 1), certifyDecision(KeepHeight, 13, 2), certifyDecision(ConvictWrongResult, 0, 4), certifyDecision(ConvictWrongApproval, 0, 9),
		},
		DemotionReports: []DemotionReport{
			makeReport(0, 300, 1, 2), makeReport(1, 300-MaxReportAge, 1, 2), makeReport(3, 300, 1, 2),
			makeReport(4, 300, 2),
			makeReport(5, 300), makeReport(6, 300), makeReport(9, 300),
		},
	}
	expected := ChainState{
		SealedHeight: 12, KeptHeight: 13, Voids: []Void{{Height: 13}, {Height: 13, BatchIndex: 1}},
		Demoted: bitmap.New(2, 9), ConvictedExecutors: bitmap.New(4), ConvictedVerifiers: bitmap.New(9),
	}
	if actual, err := committee.Chain().ComputeChainState(parent, valid); err != nil || !slices.Equal(wire.Encode(&actual), wire.Encode(&expected)) {
		t.Fatalf("chainState %+v with error %v, expected %+v", actual, err, expected)
	}
	addDecision := func(kind DecisionKind, height uint64, index int) func(*Payload) {
		return func(p *Payload) { p.Decisions = append(p.Decisions, certifyDecision(kind, height, index)) }
	}
	checkAlterations(t, valid, func(payload *Payload) error {
		_, err := committee.Chain().ComputeChainState(parent, payload)
		return cmp.Or(err, committee.Signatures().VerifyPayload(payload))
	}, map[string]func(*Payload){
		"old seal":            func(p *Payload) { p.Seal.Header.Height = 10 },
		"seal above parent":   func(p *Payload) { p.Seal.Header.Height, p.Decisions = 301, nil },
		"void after seal":     func(p *Payload) { p.Decisions = []CertifiedDecision{certifyDecision(VoidBatch, 12, 0)} },
		"repeated void":       func(p *Payload) { p.Decisions = []CertifiedDecision{certifyDecision(VoidBatch, 13, 0)} },
		"void after keep":     addDecision(VoidBatch, 13, 2),
		"void above parent":   addDecision(VoidBatch, 301, 0),
		"keep after void":     func(p *Payload) { p.Decisions[1] = certifyDecision(KeepHeight, 13, 1) },
		"repeated conviction": addDecision(ConvictFalseChallenge, 0, 9),
		"unsigned decision":   func(p *Payload) { p.Decisions[2].Decision.Index++ },
		"decision without quorum": func(p *Payload) {
			p.Decisions[0].Quorum = signByVotes(peer.Consensus, committee.Statements().EncodeDecision(p.Decisions[0].Decision), 0, 1)
		},
		"too few reports": func(p *Payload) { p.DemotionReports = p.DemotionReports[1:] },
		"repeated report": func(p *Payload) { p.DemotionReports[1] = p.DemotionReports[0] },
		"old report":      func(p *Payload) { p.DemotionReports[1] = makeReport(1, 299-MaxReportAge) },
		"future report":   func(p *Payload) { p.DemotionReports[1] = makeReport(1, 301) },
		"altered report":  func(p *Payload) { p.DemotionReports[2].Flagged.Set(3) },
	})
	if !slices.Equal(wire.Encode(parent), parentEncoding) {
		t.Fatal("ComputeChainState modified the parent")
	}
}

func TestAtMostFVerifiersAreDemoted(t *testing.T) {
	all := make([]int, len(committee.Verifiers))
	for index := range all {
		all[index] = index
	}
	demoted := committee.Chain().ComputeDemoted([]DemotionReport{
		makeReport(0, 0, all...), makeReport(1, 0, all...), makeReport(2, 0, all...), makeReport(3, 0, all...),
		makeReport(4, 0, 62),
	}, bitmap.New(63), 1)
	if demoted.Count() != committee.GetFaultBound(peer.Verifier) || !demoted.Has(62) || !demoted.Has(63) {
		t.Fatalf("demoted %v, expected f verifiers that include the convicted and the most reported", slices.Collect(demoted.All()))
	}
}

func TestOnlyGenesisResultNeedsNoSealSignature(t *testing.T) {
	checkAlterations(t, &Seal{Header: committee.MakeGenesisResult()}, committee.Signatures().VerifySeal, map[string]func(*Seal){
		"other root":   func(s *Seal) { s.Header.StateRoot[0]++ },
		"other height": func(s *Seal) { s.Header.Height++ },
		"draw as seal": func(s *Seal) {
			s.Signature = chaintest.SignByThreshold(committee, identities, committee.Statements().EncodeDraw(s.Header.ComputeID()))
		},
	})
}

func TestInvalidGenesisIsRejected(t *testing.T) {
	for name, alter := range map[string]func(*Genesis){
		"version":            func(g *Genesis) { g.Version++ },
		"no seal key":        func(g *Genesis) { g.SealKey = nil },
		"no executors":       func(g *Genesis) { g.Executors = nil },
		"shared node key":    func(g *Genesis) { g.Executors[0].NodeKey = g.Verifiers[0].NodeKey },
		"no vote key":        func(g *Genesis) { g.Verifiers[1].VoteKey = nil },
		"cluster gap":        func(g *Genesis) { g.Collectors[0].Cluster = 1 },
		"chunk size":         func(g *Genesis) { g.Parameters.ChunkTransactions = MaxBatchTransactions + 1 },
		"window":             func(g *Genesis) { g.Parameters.WindowBytes = 1 },
		"foreign possession": func(g *Genesis) { g.Consensus[0].Possession = g.Consensus[1].Possession },
	} {
		genesis, _ := dealGenesis()
		alter(genesis)
		if parsed, err := NewCommittee(genesis); err == nil && parsed.Signatures().VerifyPossessions() == nil {
			t.Errorf("%s: the genesis is accepted", name)
		}
	}
	data, err := json.Marshal(&committee.Genesis)
	if err != nil {
		t.Fatal(err)
	}
	if parsed, err := ParseGenesis(append(data, '\n')); err != nil || parsed.GenesisHash != committee.GenesisHash || parsed.Signatures().VerifyPossessions() != nil {
		t.Fatalf("the valid genesis is rejected or changed: %v", err)
	}
	if _, err := ParseGenesis(append(data, "{}"...)); err == nil {
		t.Error("a genesis with trailing data is accepted")
	}
}

// These hashes cover the encodings of the genesis, transactions, batches, blocks, results and
// statements. A change breaks existing networks and needs a new Version.
func TestFormatsArePinned(t *testing.T) {
	actual := fmt.Sprint(committee.GenesisHash, " ", HashValue(DomainChunkData, &makeSample().SealedBlock))
	if expected := "b74638597788e685098ad74e8db1fa7e737df1af10fe8eacaa15c3890c46dff3 b7d1df62ebb0329588aae1e6f1d426520bbfa4fd5c61383728fecee5e6c54e30"; actual != expected {
		t.Fatalf("hashes %s, expected %s", actual, expected)
	}
}
