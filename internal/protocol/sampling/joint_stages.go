package sampling

import "math/big"

// jointRiskPercents holds, by slack, the share of the remaining risk that a stage may take. The last element applies to
// all later stages. Nearly every chunk passes one of the first three, so those get most.
var jointRiskPercents = []int64{60, 80, 60, 25}

// deriveJointStages returns a stage for each slack from 0 on, and then the last stage.
//
// A draw is a path through the points (faulty verifiers drawn, honest verifiers drawn), and the stage with slack k is a
// barrier in row k. It is charged only the probability of the paths that meet no earlier barrier, rounded up. The
// charges therefore sum to the joint probability of all stages.
func (p parameters) deriveJointStages(faultyCount int) (stages []Stage, base Stage) {
	activeCount := p.verifierCount - p.demotedCount
	last := Stage{SampleSize: p.verifierCount, ApprovalCount: faultyCount + 1}
	// row holds the probability of reaching each point of the current row without meeting a barrier.
	row := make([]big.Int, faultyCount+2)
	row[0].Lsh(big.NewInt(1), uint(p.securityBits+precisionBits))
	remainingRisk := new(big.Int).Lsh(big.NewInt(1), precisionBits)
	var term, maxRisk big.Int
	base, previousCount := last, 1
	for slack := 0; slack < min(fineSlackFactor*base.SampleSize, activeCount-faultyCount, last.getSlack()); slack++ {
		maxRisk.Mul(remainingRisk, big.NewInt(jointRiskPercents[min(slack, len(jointRiskPercents)-1)]))
		maxRisk.Quo(&maxRisk, big.NewInt(100))
		count := 0
		for ; count < previousCount || row[count].Cmp(&maxRisk) > 0; count++ { // row[faultyCount+1] stays 0.
			row[count+1].Add(&row[count+1], scaleRoundingUp(&term, &row[count], faultyCount-count, activeCount-slack-count))
			scaleRoundingUp(&row[count], &row[count], activeCount-faultyCount-slack, activeCount-slack-count)
		}
		remainingRisk.Sub(remainingRisk, &row[count])
		row[count].SetInt64(0)
		stages, previousCount = append(stages, Stage{count + slack, count}), count
		if slack == p.getBaseSlack() {
			base = stages[slack]
		}
	}
	return append(stages, last), base
}
