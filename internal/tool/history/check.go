package history

import (
	"errors"
	"hash/maphash"
	"os"
)

// Check replays the largest of the exports, and compares the histories and the other exports with
// it. Every export must start at genesis, and the largest must be taken after the histories end.
// The error is for an unreadable input; violations are in the report.
func Check(genesis Genesis, exportPaths, historyPaths []string) (*Report, error) {
	largestIndex, err := findLargestFile(exportPaths)
	if err != nil {
		return nil, err
	}
	report := new(Report)
	observed, err := readObservations(historyPaths, report)
	if err != nil {
		return nil, err
	}
	replayed := newReplay(exportPaths[largestIndex], genesis, observed, report)
	var reference blockSummaries
	if err := ReadRecords(replayed.path, func(record *Record, lineNumber int) {
		reference.addRecord(record, lineNumber)
		replayed.addRecord(record, lineNumber)
	}); err != nil {
		return nil, err
	}
	replayed.checkRemainder()
	for index, path := range exportPaths {
		if index == largestIndex {
			continue
		}
		if err := compareExport(path, replayed.path, reference, report); err != nil {
			return nil, err
		}
	}
	return report, nil
}

func findLargestFile(paths []string) (int, error) {
	if len(paths) == 0 {
		return 0, errors.New("found 0 exports, expected at least 1")
	}
	largestIndex, largestBytes := 0, int64(0)
	for index, path := range paths {
		info, err := os.Stat(path)
		if err != nil {
			return 0, err
		}
		if info.Size() > largestBytes {
			largestIndex, largestBytes = index, info.Size()
		}
	}
	return largestIndex, nil
}

type blockSummary struct {
	height, digest  uint64
	firstLineNumber int
}

// blockSummaries has an entry for each height of an export that has transactions.
type blockSummaries []blockSummary

func (s *blockSummaries) addRecord(record *Record, lineNumber int) {
	if len(*s) == 0 || (*s)[len(*s)-1].height != record.Height {
		*s = append(*s, blockSummary{height: record.Height, firstLineNumber: lineNumber})
	}
	last := &(*s)[len(*s)-1]
	last.digest = maphash.Comparable(digestSeeds[0], [3]uint64{last.digest, record.outcomeDigest, record.TimeMs})
}

// compareExport reports the first height at which the export at path differs from reference.
func compareExport(path, referencePath string, reference blockSummaries, report *Report) error {
	var summaries blockSummaries
	if err := ReadRecords(path, summaries.addRecord); err != nil {
		return err
	}
	for index, summary := range summaries[:min(len(summaries), len(reference))] {
		if summary != reference[index] {
			report.addViolation(DivergentExport, position{path, summary.firstLineNumber}, "the transactions of height=%d differ from those in %s",
				min(summary.height, reference[index].height), referencePath)
			break
		}
	}
	return nil
}
