package sealing

import (
	"math"
	"slices"
	"testing"

	"github.com/remint/remint/internal/parallel"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/protocol/sampling"
	"github.com/remint/remint/internal/testing/chaintest"
	"github.com/remint/remint/internal/testing/long"
	"github.com/remint/remint/internal/wire/bitmap"
)

// computeEscapeProbability returns the probability that the faulty verifiers alone satisfy a stage.
// It follows the draws without replacement and shares no code with package sampling.
func computeEscapeProbability(stages []sampling.Stage, verifierCount, faultyCount int) (escape float64) {
	// probabilities is indexed by the number of faulty verifiers drawn, and excludes earlier escapes.
	probabilities, drawnCount := make([]float64, faultyCount+2), 0
	probabilities[0] = 1
	for _, stage := range stages {
		for ; drawnCount < stage.SampleSize; drawnCount++ {
			for count := faultyCount; count >= 0; count-- {
				moved := probabilities[count] * float64(faultyCount-count) / float64(verifierCount-drawnCount)
				probabilities[count] -= moved
				probabilities[count+1] += moved
			}
		}
		for count := stage.ApprovalCount; count <= faultyCount; count++ {
			escape, probabilities[count] = escape+probabilities[count], 0
		}
	}
	return escape
}

// TestEscapeRateMatchesCalculation attacks I9 with a weakened bound. All executors collude, a third
// of the verifiers approve anything and the others never get the data. Each trial is another wrong
// result with a real draw, and it escapes if VerifyApprovedResult, the voters' check, accepts it.
func TestEscapeRateMatchesCalculation(t *testing.T) {
	long.SkipByDefault(t)
	t.Parallel()
	const verifierCount, faultyCount, securityBits, trialCount = 546, 181, 7, 30000
	// The draw of a single consensus node is its share, which saves the interpolation.
	committee, identities := dealCommittee(t, networkOptions{consensusCount: 1, executorCount: 1, verifierCount: verifierCount, securityBits: securityBits})
	var faulty bitmap.Bitmap
	for index := range faultyCount {
		faulty.Set(3 * index)
	}
	parent, block := committee.MakeGenesisResult(), &protocol.Block{Header: protocol.BlockHeader{Height: 1}}
	block.Payload.Batches = []protocol.BatchHeader{makeTestBatch(committee, 1, 0).Header}
	escaped := make([]bool, trialCount)
	parallel.ForEach(trialCount, func(trial int) {
		r := makeScriptedResult(committee, &parent, block, nil, trial+1)
		approved := &protocol.ApprovedResult{Result: r.result}
		approved.Draw = identities[peer.ID{Role: peer.Consensus}].ShareKey.Sign(committee.Statements().EncodeDraw(r.id))
		// Signing is slow, so the voters' check sees the trials that an aggregator passes and every 1000th.
		isPassed := committee.Sampling().AssignVerifiers(&r.result.Header, approved.Draw).IsApproved(0, faulty)
		if !isPassed && trial%1000 != 0 {
			return
		}
		signature := identities[peer.ID{Role: peer.Executor}].NodeKey.Sign(committee.Statements().EncodeResult(r.id))
		approved.Executors = []protocol.NodeSignature{{Signature: signature}}
		approved.Approvals = chaintest.SignApprovals(committee, identities, approved, [][]int{slices.Collect(faulty.All())})
		if escaped[trial] = committee.Signatures().VerifyApprovedResult(approved) == nil; escaped[trial] != isPassed {
			t.Errorf("trial %d: voters accept=%t, expected %t as at the aggregator", trial, escaped[trial], isPassed)
		}
	})
	escapeCount := 0
	for _, isEscaped := range escaped {
		if isEscaped {
			escapeCount++
		}
	}
	stages := sampling.ComputeStages(sampling.Population{VerifierCount: verifierCount}, securityBits, sampling.JointBound)
	probability := computeEscapeProbability(stages, verifierCount, faultyCount)
	expected := probability * trialCount
	t.Logf("stages %v: probability 2^%.2f, %.1f escapes expected, %d measured", stages, math.Log2(probability), expected, escapeCount)
	if probability > math.Exp2(-securityBits) || math.Abs(float64(escapeCount)-expected) > 3*math.Sqrt(expected) {
		t.Errorf("%d escapes in %d trials, expected %.1f within 3 standard deviations and a probability below 2^-%d", escapeCount, trialCount, expected, securityBits)
	}
}
