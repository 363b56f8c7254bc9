package sampling

import (
	"math/big"
	"math/bits"
	"slices"

	"github.com/remint/remint/internal/protocol/peer"
)

const (
	// Every slack below fineSlackFactor times the base sample size has a stage. That covers a silent third.
	fineSlackFactor = 3
	// Each fine stage may take 1/riskDivisor of the risk that remains.
	riskDivisor = 2
	// precisionBits is the number of bits that a probability has below 2^-securityBits.
	precisionBits = 64
)

// refineStages returns coarse with a stage for each slack from 0 on, so that an absent verifier costs
// about two more approvals. Whatever satisfies coarse also satisfies the result.
//
// A draw is a path through the points (faulty verifiers drawn, honest verifiers drawn), and the stage
// with slack k is a barrier in row k. A barrier as high as that of a later coarse stage adds no risk. A
// lower one adds at most the probability of the paths that first meet it. All values are rounded up.
func (p parameters) refineStages(coarse []Stage) []Stage {
	faultyCount, activeCount := peer.ComputeFaultBound(p.verifierCount), p.verifierCount-p.demotedCount
	if activeCount <= faultyCount {
		return coarse
	}
	// row holds the probability of reaching each point of the current row without meeting a barrier.
	row := make([]big.Int, faultyCount+2)
	row[0].Lsh(big.NewInt(1), uint(p.securityBits+precisionBits))
	remainingRisk, distribution := new(big.Int).Lsh(big.NewInt(1), precisionBits), newHypergeometric(activeCount, faultyCount)
	var term, maxRisk big.Int
	for _, stage := range coarse[:len(coarse)-1] {
		remainingRisk.Sub(remainingRisk, multiplyRoundingUp(&row[0], distribution.countSamples(stage), &distribution.active[stage.SampleSize]))
	}
	var stages []Stage
	previousCount := 1
	for slack := range min(fineSlackFactor*coarse[0].SampleSize, activeCount-faultyCount, coarse[len(coarse)-1].getSlack()) {
		approvalCount := coarse[0].ApprovalCount
		for point := range approvalCount {
			row[point+1].Add(&row[point+1], scaleRoundingUp(&term, &row[point], faultyCount-point, activeCount-slack-point))
		}
		maxRisk.Quo(remainingRisk, big.NewInt(riskDivisor))
		for approvalCount > previousCount && row[approvalCount-1].Cmp(&maxRisk) <= 0 {
			approvalCount--
		}
		if approvalCount < coarse[0].ApprovalCount {
			remainingRisk.Sub(remainingRisk, &row[approvalCount])
		}
		if slack == coarse[0].getSlack() {
			coarse = coarse[1:]
		}
		stages, previousCount = append(stages, Stage{approvalCount + slack, approvalCount}), approvalCount
		for point := range approvalCount {
			scaleRoundingUp(&row[point], &row[point], activeCount-faultyCount-slack, activeCount-slack-point)
		}
		for point := approvalCount; point <= coarse[0].ApprovalCount; point++ {
			row[point].SetInt64(0)
		}
	}
	return slices.Concat(stages, coarse)
}

// multiplyRoundingUp returns value times numerator / denominator.
func multiplyRoundingUp(value, numerator, denominator *big.Int) *big.Int {
	product := new(big.Int).Mul(value, numerator)
	product.Add(product, denominator).Sub(product, big.NewInt(1))
	return product.Quo(product, denominator)
}

// scaleRoundingUp is multiplyRoundingUp for a fraction of at most 1, without allocation. It sets and returns
// result, which may be value.
func scaleRoundingUp(result, value *big.Int, numerator, denominator int) *big.Int {
	words, carry := append(result.Bits()[:0], value.Bits()...), uint(denominator-1)
	for index, word := range words {
		high, low := bits.Mul(uint(word), uint(numerator))
		low, overflow := bits.Add(low, carry, 0)
		words[index], carry = big.Word(low), high+overflow
	}
	for index, word := range slices.Backward(words) {
		quotient, remainder := bits.Div(carry, uint(word), uint(denominator))
		words[index], carry = big.Word(quotient), remainder
	}
	return result.SetBits(words)
}

// countSamples returns the number of samples in which the faulty verifiers satisfy stage.
func (h hypergeometric) countSamples(stage Stage) *big.Int {
	var sampleCount, term big.Int
	for faultyCount := stage.ApprovalCount; faultyCount <= min(stage.SampleSize, len(h.faulty)-1); faultyCount++ {
		sampleCount.Add(&sampleCount, term.Mul(&h.faulty[faultyCount], &h.honest[stage.SampleSize-faultyCount]))
	}
	return &sampleCount
}
