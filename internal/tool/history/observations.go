package history

import (
	"cmp"
	"slices"
	"sort"
	"strings"
)

// observedOutcome is an outcome that a client verified.
type observedOutcome struct {
	position
	height, outcomeDigest uint64
}

type observedRead struct {
	position
	op                            string
	account, drop, serial, height uint64
	atMs                          float64
	value                         []byte
}

type completedWrite struct {
	lineNumber  int
	height      uint64
	completedMs float64
}

// observations is the claims of all histories. The slices are sorted by height.
type observations struct {
	outcomes []observedOutcome
	reads    []observedRead
	// neverExecuted has the transactions that a client was told would never execute.
	neverExecuted map[digest]position
}

func readObservations(paths []string, report *Report) (*observations, error) {
	observed := &observations{neverExecuted: map[digest]position{}}
	for _, path := range paths {
		if err := observed.addHistory(path, report); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(observed.outcomes, func(a, b observedOutcome) int { return cmp.Compare(a.height, b.height) })
	slices.SortFunc(observed.reads, func(a, b observedRead) int { return cmp.Compare(a.height, b.height) })
	report.OutcomeCount, report.ReadCount = len(observed.outcomes), len(observed.reads)
	return observed, nil
}

func (o *observations) addHistory(path string, report *Report) error {
	var writes []completedWrite
	firstReadIndex := len(o.reads)
	err := ReadRecords(path, func(record *Record, lineNumber int) {
		source := position{path, lineNumber}
		switch {
		case record.Status == "refused" || record.Status == "timeout":
			// The client has no answer, so the transaction may or may not execute.
		case record.IsRead() && record.Value != nil:
			o.reads = append(o.reads, observedRead{
				position: source, op: strings.Clone(record.Op), account: record.Account, drop: record.Drop,
				serial: record.Serial, height: record.Height, atMs: record.AtMs, value: record.Value,
			})
		case record.Status == statusSkipped && (record.Code == "expired" || record.Code == "nonce_used"):
			// These answers rest on a proof about the nonce, so the export need not have the transaction.
			o.neverExecuted[record.idDigest] = source
		case !record.IsRead() && (record.IsExecuted() || record.Status == statusSkipped):
			o.outcomes = append(o.outcomes, observedOutcome{source, record.Height, record.outcomeDigest})
			if record.IsExecuted() {
				writes = append(writes, completedWrite{lineNumber, record.Height, record.CompletedMs})
			}
		default:
			report.addViolation(InvalidRecord, source, "op=%q with status=%q is neither an outcome nor an answered read", record.Op, record.Status)
		}
	})
	checkFreshness(o.reads[firstReadIndex:], writes, report)
	return err
}

// checkFreshness checks each read against the highest write that completed before the read was
// due. A read never starts before it is due, so a delayed read cannot cause a false report.
func checkFreshness(reads []observedRead, writes []completedWrite, report *Report) {
	slices.SortFunc(writes, func(a, b completedWrite) int { return cmp.Compare(a.completedMs, b.completedMs) })
	var highest []completedWrite
	for _, write := range writes {
		if len(highest) == 0 || write.height > highest[len(highest)-1].height {
			highest = append(highest, write)
		}
	}
	for _, read := range reads {
		count := sort.Search(len(highest), func(index int) bool { return highest[index].completedMs >= read.atMs })
		if count > 0 && highest[count-1].height > read.height {
			write := highest[count-1]
			report.addViolation(StaleRead, read.position, "read with at_ms=%v has height=%d, but the write on line %d has completed_ms=%v and height=%d",
				read.atMs, read.height, write.lineNumber, write.completedMs, write.height)
		}
	}
}
