package history

import (
	"maps"
	"math"
	"slices"
)

// replay runs one export through the model, and consumes the observations of each height it passes.
type replay struct {
	path        string
	model       *model
	observed    *observations
	report      *Report
	executedIDs map[digest]struct{}
	height      uint64
	// unmatched has the observed outcomes up to height that the export has not shown, by outcome digest.
	unmatched map[uint64]observedOutcome
}

func newReplay(path string, genesis Genesis, observed *observations, report *Report) *replay {
	return &replay{
		path: path, model: newModel(genesis), observed: observed, report: report,
		executedIDs: map[digest]struct{}{}, unmatched: map[uint64]observedOutcome{},
	}
}

func (r *replay) addRecord(record *Record, lineNumber int) {
	source := position{r.path, lineNumber}
	if record.Height < r.height {
		r.report.addViolation(InvalidRecord, source, "height=%d follows height=%d", record.Height, r.height)
	} else if record.Height > r.height {
		r.advanceTo(record.Height, record.TimeMs)
		r.model.startBlock(record)
	}
	if record.Payout != nil {
		r.model.payOperators(record.Payout)
	}
	r.report.TransactionCount++
	delete(r.unmatched, record.outcomeDigest)

	stateCode := r.model.findSkipCode(record)
	switch {
	case record.IsExecuted():
		r.checkExecuted(record, stateCode, source)
	case record.Status != statusSkipped:
		r.report.addViolation(InvalidRecord, source, "status=%q, expected ok, failed or skipped", record.Status)
	case !r.model.isSkipPossible(record, stateCode):
		r.report.addViolation(WrongOutcome, source, "transaction %s cannot be skipped with code=%q: the model's skip code is %q", record.ID, record.Code, stateCode)
	default:
		r.model.recordSkip(record)
	}
}

func (r *replay) checkExecuted(record *Record, stateCode string, source position) {
	if claim, exists := r.observed.neverExecuted[record.idDigest]; exists {
		r.report.addViolation(FalseRejection, claim, "transaction %s was reported as never executing, but executed at height=%d", record.ID, record.Height)
	}
	previousCount := len(r.executedIDs)
	r.executedIDs[record.idDigest] = struct{}{}
	switch {
	case len(r.executedIDs) == previousCount:
		r.report.addViolation(RepeatedEffect, source, "transaction %s executed twice", record.ID)
	case stateCode == "nonce_used":
		r.report.addViolation(RepeatedEffect, source, "account=%d used nonce=%d twice", record.Account, record.Nonce)
	case stateCode != "":
		r.report.addViolation(WrongOutcome, source, "transaction %s has status=%s, expected a skip with code=%q", record.ID, record.Status, stateCode)
	default:
		r.report.ExecutedCount++
		code, failedIndex := r.model.executeTransaction(record)
		r.compareCode(record, code, source)
		for _, operation := range record.listOperations() {
			if expected := operation.expectedSale; operation.Sale != nil && expected != nil && *operation.Sale != *expected {
				r.report.addViolation(WrongOutcome, source, "transaction %s has sale=%+v, expected %+v", record.ID, *operation.Sale, *expected)
			}
			if owner := operation.ItemOwner; owner.IsSet && owner.Value != operation.expectedOwner {
				r.report.addViolation(WrongOutcome, source, "transaction %s has item_owner=%d, expected %d", record.ID, owner.Value, operation.expectedOwner)
			}
		}
		if failedIndex != record.FailedOperation {
			r.report.addViolation(WrongOutcome, source, "transaction %s has failed_operation=%d, expected %d",
				record.ID, record.FailedOperation, failedIndex)
		}
	}
}

func (r *replay) compareCode(record *Record, expectedCode string, source position) {
	expectedStatus, kind := statusOK, WrongOutcome
	if expectedCode != "" {
		expectedStatus = statusFailed
	}
	if record.Status == expectedStatus && record.Code == expectedCode {
		return
	}
	if record.Status == statusOK && (expectedCode == "sold_out" || expectedCode == "over_limit") {
		kind = Oversell
	}
	r.report.addViolation(kind, source, "%s %s at height=%d has status=%s and code=%q, expected %s and %q",
		record.Op, record.ID, record.Height, record.Status, record.Code, expectedStatus, expectedCode)
}

// advanceTo checks the reads below height, and starts to expect the outcomes up to height, whose block has timeMs.
func (r *replay) advanceTo(height, timeMs uint64) {
	observed := r.observed
	for ; len(observed.reads) > 0 && observed.reads[0].height < height; observed.reads = observed.reads[1:] {
		r.checkRead(&observed.reads[0], timeMs)
	}
	r.height = height
	for ; len(observed.outcomes) > 0 && observed.outcomes[0].height <= height; observed.outcomes = observed.outcomes[1:] {
		r.unmatched[observed.outcomes[0].outcomeDigest] = observed.outcomes[0]
	}
}

// checkRead checks a read at the current height or at a later one without transactions, whose time the export does not
// show: it is at most nextTimeMs.
func (r *replay) checkRead(read *observedRead, nextTimeMs uint64) {
	expected := r.model.getValue(read, r.model.minTimeMs)
	if !expected.isEncodedBy(read.value) && (read.height == r.height || !r.model.getValue(read, nextTimeMs).isEncodedBy(read.value)) {
		r.report.addViolation(WrongRead, read.position, "%s at height=%d has value=%s, expected %s", read.op, read.height, read.value, expected)
	}
}

// checkRemainder checks the final state and the observations that the export did not account for.
func (r *replay) checkRemainder() {
	r.report.LastHeight, r.report.FeePool = r.height, r.model.feePool
	r.advanceTo(math.MaxUint64, math.MaxUint64)
	for index := range r.observed.reads {
		r.checkRead(&r.observed.reads[index], math.MaxUint64)
	}
	for _, lost := range slices.SortedFunc(maps.Values(r.unmatched), func(a, b observedOutcome) int { return a.lineNumber - b.lineNumber }) {
		r.report.addViolation(LostOutcome, lost.position, "%s (last height=%d) has no transaction at height=%d with this ID, nonce, operation, status and code",
			r.path, r.report.LastHeight, lost.height)
	}
	if total, expected := r.model.sumFunds(), r.model.supply; total != expected {
		r.report.addViolation(FundsChanged, position{r.path, r.report.TransactionCount}, "balances, escrow and fee pool sum to %d, expected %d", total, expected)
	}
}
