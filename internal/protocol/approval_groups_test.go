package protocol_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/crypto/bls"
	. "github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/testing/chaintest"
	"github.com/remint/remint/internal/wire"
	"github.com/remint/remint/internal/wire/bitmap"
)

// drawnResult is a result of a committee of 546 verifiers, with the base sample of each chunk.
type drawnResult struct {
	committee  *Committee
	identities map[peer.ID]Identity
	drawn      ApprovedResult
	samples    [][]int
}

func drawResult(t testing.TB, rules RulesVersion, chunkCount int) *drawnResult {
	genesis, identities := devkeys.Deal(Hash{2}, devkeys.Size{Clusters: 1, ClusterSize: 4, Consensus: 4, Executors: 1, Verifiers: 546})
	genesis.Parameters.RulesVersion = rules
	committee, err := NewCommittee(genesis)
	require.NoError(t, err)
	result := NewResult(&ResultHeader{}, &BlockHeader{Height: 1}, nil, make([]Chunk, chunkCount))
	resultID := result.Header.ComputeID()
	r := &drawnResult{committee: committee, identities: identities, drawn: ApprovedResult{
		Result: result, Draw: chaintest.SignByThreshold(committee, identities, committee.Statements().EncodeDraw(resultID)),
		Executors: []NodeSignature{{Signature: identities[peer.ID{Role: peer.Executor}].NodeKey.Sign(committee.Statements().EncodeResult(resultID))}},
	}}
	assignment := committee.Sampling().AssignVerifiers(&result.Header, r.drawn.Draw)
	for chunkIndex := range chunkCount {
		r.samples = append(r.samples, assignment.GetSample(chunkIndex, slices.Index(assignment.Stages(), assignment.GetBaseStage())))
	}
	return r
}

func (r *drawnResult) signApprovals(approvers [][]int) *ApprovedResult {
	approved := r.drawn
	approved.Approvals = chaintest.SignApprovals(r.committee, r.identities, &approved, approvers)
	return &approved
}

func TestGroupedApprovalsCountOnlyForTheirChunks(t *testing.T) {
	r := drawResult(t, Rules2, 3)
	valid := r.signApprovals(r.samples)
	require.Len(t, valid.Approvals, 1)
	approvers, err := r.committee.Sampling().ListApprovers(valid)
	require.NoError(t, err)
	require.Equal(t, []bitmap.Bitmap{bitmap.New(r.samples[0]...), bitmap.New(r.samples[1]...), bitmap.New(r.samples[2]...)}, approvers)
	// The sample of chunk 1 approves only chunk 0, as after a widening.
	widened := r.signApprovals([][]int{slices.Concat(r.samples[0], r.samples[1]), nil, r.samples[2]}).Approvals
	checkAlterations(t, valid, r.committee.Signatures().VerifyApprovedResult, map[string]func(*ApprovedResult){
		"sample approved another chunk": func(a *ApprovedResult) { a.Approvals = widened },
		"approvals moved to another group": func(a *ApprovedResult) {
			a.Approvals[0].Signature, _ = bls.Aggregate([]bls.Share{{Signature: widened[0].Signature}, {Index: 1, Signature: widened[1].Signature}})
		},
		"too few approvals of one chunk": func(a *ApprovedResult) { *a = *r.signApprovals([][]int{r.samples[0], r.samples[1][3:], r.samples[2]}) },
		"approval of an absent chunk":    func(a *ApprovedResult) { a.Approvals = append(a.Approvals, a.Approvals[0]) },
		"signature without signers":      func(a *ApprovedResult) { a.Approvals = append(a.Approvals, QuorumSignature{Signature: a.Draw}) },
		"empty last group":               func(a *ApprovedResult) { a.Approvals = append(a.Approvals, QuorumSignature{}) },
		"no approvals":                   func(a *ApprovedResult) { a.Approvals = nil },
	})
}

func BenchmarkVerifyApprovedResult(b *testing.B) {
	for _, rules := range []RulesVersion{Rules1, Rules2} {
		for _, chunkCount := range []int{2, 15, 21, 42} {
			b.Run(fmt.Sprintf("rules=%d/chunks=%d", rules, chunkCount), func(b *testing.B) {
				r := drawResult(b, rules, chunkCount)
				approved := r.signApprovals(r.samples)
				for b.Loop() {
					require.NoError(b, r.committee.Signatures().VerifyApprovedResult(approved))
				}
				b.ReportMetric(float64(len(wire.Encode(approved))), "bytes")
			})
		}
	}
}

// signShares returns the approval of each verifier in r.samples, indexed like it.
func (r *drawnResult) signShares() [][]bls.Share {
	shares := make([][]bls.Share, len(r.samples))
	for chunkIndex, ticket := range r.drawn.Result.MakeTickets(r.drawn.Draw) {
		for _, verifier := range r.samples[chunkIndex] {
			key := r.identities[peer.ID{Role: peer.Verifier, Index: verifier}].VoteKey
			signature := key.Sign(r.committee.Sampling().MakeApprovalStatement(&ticket, verifier))
			share := bls.Share{Index: verifier, Signature: signature, Hint: signature.ComputeHint()}
			shares[chunkIndex] = append(shares[chunkIndex], share)
		}
	}
	return shares
}

func TestSumApprovalsOmitsInvalidShare(t *testing.T) {
	r := drawResult(t, LatestRules, 25)
	header, shares := &r.drawn.Result.Header, r.signShares()
	assignment, corrupted := r.committee.Sampling().AssignVerifiers(header, r.drawn.Draw), &shares[24][0]
	for name, signature := range map[string]bls.Signature{"wrong signer": shares[24][1].Signature, "no point": {1}} {
		corrupted.Signature = signature
		sums, invalid := r.committee.Sampling().SumApprovals(header.ComputeID(), assignment, shares)
		require.Greater(t, len(sums), 1, name)
		require.Equal(t, []int{corrupted.Index}, invalid, name)
		r.drawn.Approvals = sums
		require.NoError(t, r.committee.Signatures().VerifyApprovedResult(&r.drawn), name)
	}
}

// BenchmarkSumApprovals sums a block at 100,000 tx/s. Rules1 has a group for each chunk, as small networks do.
func BenchmarkSumApprovals(b *testing.B) {
	for _, rules := range []RulesVersion{Rules1, LatestRules} {
		r := drawResult(b, rules, 40)
		header, shares := &r.drawn.Result.Header, r.signShares()
		assignment := r.committee.Sampling().AssignVerifiers(header, r.drawn.Draw)
		b.Run(fmt.Sprintf("rules=%d", rules), func(b *testing.B) {
			for b.Loop() {
				r.committee.Sampling().SumApprovals(header.ComputeID(), assignment, shares)
			}
		})
	}
}
