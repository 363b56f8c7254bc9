package wallet

import (
	"fmt"
	"regexp"
	"slices"
)

const (
	// rowsPerLowAccount limits the accounts below a count that has rows on both sides to one in this many, rounded up.
	rowsPerLowAccount = 50
	// sortedPrefixDivisor selects the first tenth of an ascending file, where an account is often the sum of the lower ones.
	sortedPrefixDivisor = 10
)

var (
	summaryWordPattern = regexp.MustCompile(`(?i)\b((sub)?totals?|sum|count|average)\b`)
	commentPattern     = regexp.MustCompile(`^(#|//|/\*|;|--.*[^-])`)
	rankPattern        = regexp.MustCompile(`^#\d+$`)
)

// checkRowsAreClear returns an error for a row of t that has a second reading, as a comment or a summary. players has the account of
// each row. A player's row can look the same, so such a row is neither dropped nor accepted.
func (t playerTable) checkRowsAreClear(players []uint64) error {
	makeError := func(index int, reason string) error {
		return fmt.Errorf("line %d looks like %s: delete it, or pass the number of players as --player-count if every row is one",
			t.rows[index].lineNumber, reason)
	}
	// #1 may be a commented row number, unless the whole column has that form.
	hasRanks := !slices.ContainsFunc(t.rows, func(row playerRow) bool { return !rankPattern.MatchString(row.cells[0]) })
	for index, row := range t.rows {
		if !hasRanks && commentPattern.MatchString(row.cells[0]) {
			return makeError(index, "a comment")
		} else if slices.ContainsFunc(row.cells, summaryWordPattern.MatchString) {
			return makeError(index, "a total")
		}
	}
	if isRange(players) {
		return nil
	}
	makeSummaryError := func(index int, side string) error {
		return makeError(index, fmt.Sprintf("a total, because %d is the count, sum or average of the rows %s it", players[index], side))
	}
	if index := findSummary(players, t.header.lineNumber > 0); index >= 0 {
		return makeSummaryError(index, "above")
	}
	reversed := slices.Clone(players)
	slices.Reverse(reversed)
	if index := findSummary(reversed, false); index >= 0 {
		return makeSummaryError(len(players)-1-index, "below")
	}
	if hasSummaryAtBothEnds(players) {
		return makeSummaryError(0, "below")
	}
	return nil
}

// isRange reports whether the distinct accounts are consecutive. Those are each other's counts and sums by chance.
func isRange(accounts []uint64) bool {
	distinct := sortDistinct(accounts)
	return distinct[len(distinct)-1]-distinct[0] == uint64(len(distinct)-1)
}

// rowStatistics describes the rows that a summary may cover.
type rowStatistics struct {
	rowCount, sum uint64
	accounts      map[uint64]bool
	// lowAccountCount is the number of accounts below rowCount.
	lowAccountCount uint64
	// A row that repeats an account may itself be a summary, such as a maximum. So a later summary may omit all such rows,
	// which gives distinctSum, or any number of those after the last new account. minRowCount is the rowCount at that account,
	// and trailingSummaries holds each sum and average from there on.
	distinctSum, minRowCount uint64
	trailingSummaries        map[uint64]bool
}

func makeRowStatistics(values []uint64) rowStatistics {
	statistics := rowStatistics{accounts: map[uint64]bool{}}
	for _, value := range values {
		statistics.addRow(value)
	}
	return statistics
}

func (s *rowStatistics) addRow(value uint64) {
	if value < s.rowCount && !s.accounts[value] {
		s.lowAccountCount++
	}
	if !s.accounts[value] {
		s.distinctSum, s.minRowCount, s.trailingSummaries = s.distinctSum+value, s.rowCount+1, map[uint64]bool{}
	}
	s.accounts[value] = true
	if s.accounts[s.rowCount] {
		s.lowAccountCount++
	}
	s.rowCount, s.sum = s.rowCount+1, s.sum+value
	if s.trailingSummaries[s.sum] = true; s.sum%s.rowCount == 0 {
		s.trailingSummaries[s.sum/s.rowCount] = true
	}
}

func (s *rowStatistics) isCount(value uint64) bool {
	return s.minRowCount <= value && value <= s.rowCount || value == uint64(len(s.accounts))
}

func (s *rowStatistics) isSumOrAverage(value uint64) bool {
	accountCount := uint64(len(s.accounts))
	return s.trailingSummaries[value] || value == s.distinctSum || s.distinctSum%accountCount == 0 && value == s.distinctSum/accountCount
}

// findSummary returns the index of the first of values that summarizes all earlier ones, or -1. However a table is grouped and
// labelled, the summary nearest to one of its ends does that. followsHeader is set if a count in the last row may include a header.
func findSummary(values []uint64, followsHeader bool) int {
	earlier, isSorted := makeRowStatistics(values[:1]), slices.IsSorted(values)
	for index := 1; index < len(values); index++ {
		value, previous := values[index], values[index-1]
		isCount := earlier.isCount(value)
		if index == len(values)-1 {
			isCount = isCount || followsHeader && value == earlier.rowCount+1
		} else {
			// If many accounts are as low as the row numbers, or descend through them, some row has its own number by chance.
			isCount = isCount && earlier.lowAccountCount <= (earlier.rowCount+rowsPerLowAccount-2)/rowsPerLowAccount && value <= values[index+1]
		}
		isInSequence := index > 1 && value-previous == previous-values[index-2] || isSorted && index < len(values)/sortedPrefixDivisor
		// A value that repeats an account gives nobody an item.
		if (isCount && len(values) > 2 || earlier.isSumOrAverage(value)) && !isInSequence && !earlier.accounts[value] {
			return index
		}
		earlier.addRow(value)
	}
	return -1
}

// hasSummaryAtBothEnds reports whether the first and the last of values summarize the others. Each hides the other from findSummary.
func hasSummaryAtBothEnds(values []uint64) bool {
	if len(values) < 4 {
		return false
	}
	inner := makeRowStatistics(values[1 : len(values)-1])
	isSummary := func(value uint64) bool { return inner.isCount(value) || inner.isSumOrAverage(value) }
	first, last := values[0], values[len(values)-1]
	return isSummary(first) && isSummary(last) && (!inner.accounts[first] || !inner.accounts[last])
}
