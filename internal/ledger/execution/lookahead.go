package execution

import (
	"math"
	"slices"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/protocol"
)

// hedgeThreshold is the number of plans that must find a wrongly refused transaction before the
// lookahead assumes a chain of payments or key changes, which may span chunks.
const hedgeThreshold = 4

// wastedRunsPerPosition bounds the runs on guesses. A transition may waste that many for each of its positions, and as many
// for each committed one. Beyond that, only its first uncommitted transaction is run again, which needs no guess.
const wastedRunsPerPosition = 2

// typicalAccessCount covers the journal entries of most transactions.
const typicalAccessCount = 15

// lookahead is the state that planRequests keeps between plans. It never affects a result.
type lookahead struct {
	planID int
	// wastedRunCount counts the requested runs that were repeated or whose transaction was skipped.
	wastedRunCount int
	// refutedPlanCount counts the plans that admitted or reran a transaction with wasRefused.
	refutedPlanCount int
	stalls           stallCounter
	// hasFailedAtomic is set once an atomic transaction has failed. It adds no depth, so congestion does not bound a series of steps
	// that wait for such writers, and a hedge cannot guess what earlier steps write. Steps then assume that unresolved transactions fail.
	hasFailedAtomic bool
	// stepCount counts the operations that plans have admitted, and the runs that they have tested, until the driver resets it.
	stepCount int
}

// conflict describes the unresolved transactions of one plan that may write a slot.
type conflict struct {
	planID int
	// writerCount counts them, and blockedCount counts the transactions that wait for them.
	writerCount, blockedCount int32
	// lastWriterIndex is the plan.index of the last writer, and lastPassedIndex that of the last transaction that did not wait.
	lastWriterIndex, lastPassedIndex int32
}

// strategy trades wasted runs for fewer plans.
type strategy struct {
	// getWriterLimit returns how many unresolved writers of a slot block later transactions, given
	// the slot's unchangedCount. Below the limit, they are assumed to fail. It must be at least 1.
	getWriterLimit func(unchangedCount int) int
	// allowsHedging enables runs on the assumption that a refused transaction will have the funds.
	allowsHedging bool
	// isSerial ends the plan of an atomic transaction at its first request, so that no step runs on a guess.
	isSerial bool
}

// request asks for the signature check of an unchecked transaction, for a run, or for both.
type request struct {
	transaction *transactionState
	needsRun    bool
	inputs      inputValues
}

// countBlocked returns how many transactions of the latest plan wait for the keys that r may write.
func (r *request) countBlocked() (count int) {
	if r.needsRun {
		for written := range r.transaction.selectInputs(contract.AccessWrite) {
			count += int(written.conflict.blockedCount)
		}
	}
	return count
}

// planRequests executes up to horizon uncommitted transactions tentatively, and returns the
// requests that they need and that are not in flight. A transaction without a valid run is assumed
// to only pay its fee. The first transaction has exact inputs, so serving the requests guarantees
// progress. No value changes.
func (t *transition) planRequests(horizon int, strategy strategy) []request {
	t.lookahead.planID++
	p := plan{
		strategy: strategy, hedgeEnd: t.lookahead.stalls.hedgeEnd,
		assumesFunds: strategy.allowsHedging && t.lookahead.refutedPlanCount >= hedgeThreshold,
	}
	if strategy.allowsHedging && t.positions[t.committedCount].section < p.hedgeEnd {
		p.written = writtenValues{}
	}
	positions := t.positions[t.committedCount:min(t.committedCount+horizon, len(t.positions))]
	t.journal = slices.Grow(t.journal, typicalAccessCount*len(positions))
	for index, at := range positions {
		code := t.admitTransaction(at)
		if p.index = int32(index); at.transaction.steps == nil {
			t.planOperation(&p, at, code)
		} else {
			t.planSteps(&p, at, code)
		}
	}
	if p.isRefuted {
		t.lookahead.refutedPlanCount++
	}
	t.rollBack(0)
	return p.requests
}

// plan is the state of one call of planRequests.
type plan struct {
	strategy
	// index is that of the current transaction among the uncommitted ones.
	index, hedgeEnd         int32
	assumesFunds, isRefuted bool
	requests                []request
	// written is nil unless the plan hedges.
	written writtenValues
}

// planOperation adds the request of an operation whose transaction has the admission code. fails is set if its valid run fails.
func (t *transition) planOperation(p *plan, at position, code protocol.Code) (_ forecast, fails bool) {
	tx, forecast := at.transaction, forecastSettled
	t.lookahead.stepCount += 1 + len(tx.runs)
	if code == protocol.CodeNone {
		forecast, fails = t.forecastOperation(p, at)
	} else if code.IsConditional() {
		forecast = forecastRefused
	}
	next := request{transaction: tx}
	mayGuess := !tx.isInFlight && t.lookahead.wastedRunCount < wastedRunsPerPosition*(len(t.positions)+t.committedCount)
	switch {
	case tx.isInFlight:
	case forecast == forecastUnresolved && (mayGuess || p.index == 0 || tx.requestedRunCount == 0):
		next.needsRun, next.inputs = true, t.getInputs(tx)
		p.isRefuted = p.isRefuted || tx.wasRefused
		if p.index == 0 {
			t.lookahead.stalls.recordStall(at, t.parameters.CongestionLimit)
		}
	case forecast == forecastRefused:
		tx.wasRefused = true
		if p.assumesFunds && !tx.isHedged && mayGuess {
			next.needsRun, next.inputs, tx.isHedged = true, t.getInputs(tx), true
			next.inputs[0] = t.arena.replaceCounter(next.inputs[0], math.MaxUint64)
		}
	}
	if p.written != nil && at.section < p.hedgeEnd && tx.Code == protocol.CodeNone {
		if mayGuess && !next.needsRun {
			next.inputs, next.needsRun = t.planHedge(tx, p.written)
		}
		p.written.addWrites(tx)
	}
	t.addRequest(p, next)
	if forecast == forecastUnresolved {
		t.assumeAllocation(tx)
	}
	return forecast, fails
}

// planSteps is planOperation for an atomic transaction, whose steps run only after its signature check. One with a chain of
// steps is unresolved as a whole until the last has a run, because that may fail and undo the others.
func (t *transition) planSteps(p *plan, at position, code protocol.Code) {
	tx, mark, fails, isUnresolved := at.transaction, len(t.journal), false, false
	t.addRequest(p, request{transaction: tx})
	if !tx.isChecked || code != protocol.CodeNone && !code.IsConditional() {
		return
	}
	for step := range tx.visitOperations {
		forecast, stepFails := t.planOperation(p, at.withStep(step), code)
		fails, isUnresolved = fails || stepFails, isUnresolved || forecast == forecastUnresolved || forecast == forecastBlocked
		if p.isSerial && len(p.requests) > 0 {
			break
		}
	}
	if fails {
		t.revertSteps(tx, mark)
	} else if isUnresolved && tx.ChainLength > 1 {
		t.revertValues(mark)
		for step := range tx.visitOperations {
			t.addWriter(p, step)
		}
	}
}

// addRequest adds next to p, unless it asks for nothing or its transaction has a request in flight.
func (t *transition) addRequest(p *plan, next request) {
	if !next.transaction.isInFlight && (next.needsRun || !next.transaction.isChecked) {
		p.requests = append(p.requests, next)
		t.recordRequest(next)
	}
}

// forecast is the predicted outcome of a transaction.
type forecast uint8

const (
	// forecastSettled needs no run: it has a valid one or is skipped.
	forecastSettled forecast = iota
	// forecastBlocked waits for a writer.
	forecastBlocked
	// forecastRefused is settled for lack of an account, key or funds that an unresolved
	// transaction may still provide.
	forecastRefused
	// forecastUnresolved needs a run on the current values.
	forecastUnresolved
)

// forecastOperation applies what is known about an admitted operation to the working set.
func (t *transition) forecastOperation(p *plan, at position) (_ forecast, fails bool) {
	tx := at.transaction
	result := forecastBlocked
	if !t.waitForWriters(p, tx, contract.AccessRead) && !t.waitForWriters(p, tx, contract.AccessWrite) {
		if run, _ := t.applyValidRun(at); run != nil && run.lacksFunds() {
			return forecastRefused, true
		} else if run != nil {
			return forecastSettled, run.code != protocol.CodeNone
		}
		result = forecastUnresolved
	}
	t.addWriter(p, tx)
	return result, false
}

// addWriter counts the current transaction of p, once, as an unresolved writer of each slot that its operation tx may write.
func (t *transition) addWriter(p *plan, tx *transactionState) {
	for written := range tx.selectInputs(contract.AccessWrite) {
		if current := t.getConflict(written); current.lastWriterIndex != p.index {
			current.writerCount++
			current.lastWriterIndex = p.index
		}
	}
}

// waitForWriters reports whether one of the inputs of tx with access blocks it. An unresolved step of its own transaction
// always does. Other writers block only the first step that has the slot, because a write of that step resets unchangedCount.
func (t *transition) waitForWriters(p *plan, tx *transactionState, access contract.Access) bool {
	assumesFailures := tx.isStep && p.allowsHedging && t.lookahead.hasFailedAtomic
	for target := range tx.selectInputs(access) {
		current := t.getConflict(target)
		if current.lastWriterIndex == p.index ||
			current.writerCount > 0 && !assumesFailures && current.lastPassedIndex != p.index && int(current.writerCount) >= p.getWriterLimit(int(target.unchangedCount)) {
			current.blockedCount++
			return true
		}
		current.lastPassedIndex = p.index
	}
	return false
}

// countOmittedWrites raises the unchangedCount of the keys that the committed run of tx has declared and left alone, where
// applyValidRun has not: it succeeded without the write, or failed before the access. Such runs add no depth, so a series of them
// would run one at a time. The journal is bypassed, because it would add the key to the proof.
func (t *transition) countOmittedWrites(tx *transactionState, run *contractRun) {
	if t.lookahead.planID == 0 {
		return
	}
	for written := range tx.selectInputs(contract.AccessWrite) {
		if !run.hasAccessed(&written.key) || run.code == protocol.CodeNone && run.findWrite(&written.key) == nil {
			written.unchangedCount++
		}
	}
}

func (t *transition) getConflict(target *slot) *conflict {
	if target.conflict.planID != t.lookahead.planID {
		target.conflict = conflict{planID: t.lookahead.planID, lastWriterIndex: -1, lastPassedIndex: -1}
	}
	return &target.conflict
}

func (t *transition) recordRequest(next request) {
	tx := next.transaction
	tx.isInFlight = true
	if next.needsRun {
		if tx.requestedRunCount++; tx.requestedRunCount > 1 {
			t.lookahead.wastedRunCount++
		}
	}
}

// assumeAllocation assumes that the first run of tx allocates its index, so that the transactions after
// the allocator's limit run once. A rerun assumes nothing: if most allocations fail, the guess would reveal
// only one index per plan.
func (t *transition) assumeAllocation(tx *transactionState) {
	if tx.allocator != nil && len(tx.runs) == 0 {
		counter := t.access(tx.allocator)
		counter.value = t.arena.replaceCounter(counter.value, contract.GetCounter(counter.value)+1)
	}
}

func (t *transition) getInputs(tx *transactionState) (inputs inputValues) {
	for index, input := range tx.inputs {
		if input != nil {
			inputs[index] = input.value
		}
	}
	for index, reference := range tx.GetReferences(t.parameters.RulesVersion) {
		inputs[contract.MaxInputs+index] = t.getSlot(reference.MakeKey(inputs[reference.InputIndex])).value
	}
	return inputs
}
