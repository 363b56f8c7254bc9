package admission

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestFaultyReportsCannotLeaveTheHonestRange(t *testing.T) {
	const executorCount, faultBound = 10, 3
	random := rand.New(rand.NewPCG(1, 0))
	for range 2000 {
		var queueTimes []time.Duration
		for range 1 + random.IntN(executorCount-faultBound) {
			queueTimes = append(queueTimes, time.Duration(1+random.IntN(1000))*time.Millisecond)
		}
		honestCount, lowest, highest := len(queueTimes), slices.Min(queueTimes), slices.Max(queueTimes)
		for range random.IntN(faultBound + 1) {
			queueTimes = append(queueTimes, time.Duration(random.IntN(2))*time.Minute)
		}
		// While honest executors are silent, faulty ones may lower the result, but never raise it.
		if combined := combineReports(queueTimes, faultBound); combined > highest || honestCount > faultBound && combined < lowest {
			t.Fatalf("combineReports(%v)=%s, expected %s to %s", queueTimes, combined, lowest, highest)
		}
	}
}
