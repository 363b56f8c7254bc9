package history

import "testing"

func TestFullReportKeepsFirstViolationOfEachKind(t *testing.T) {
	var report Report
	for _, kind := range []Kind{WrongRead, LostOutcome} {
		for range 2 * maxViolationCount {
			report.addViolation(kind, position{}, "planted")
		}
	}
	if count := len(report.Violations); count != maxViolationCount+1 || report.Violations[count-1].Kind != LostOutcome {
		t.Fatalf("violations %v, expected %d of kind %s and one of kind %s", report.Violations, maxViolationCount, WrongRead, LostOutcome)
	}
}
