package wallet

import (
	"fmt"
	"regexp"
	"slices"
)

var (
	summaryWordPattern = regexp.MustCompile(`(?i)\b((sub)?totals?|sum|count|average)\b`)
	// commentPattern excludes a rank such as #1.
	commentPattern = regexp.MustCompile(`^(#(\D|$)|//)`)
)

// checkRowsAreClear returns an error for a row of t that has a second reading, as a comment or a summary. players has the account of
// each row. A player's row can look the same, so such a row is neither dropped nor accepted.
func (t playerTable) checkRowsAreClear(players []uint64) error {
	makeError := func(index int, reason string) error {
		return fmt.Errorf("line %d looks like %s: delete it, or pass the number of players as --player-count if every row is one",
			t.rows[index].lineNumber, reason)
	}
	for index, row := range t.rows {
		if commentPattern.MatchString(row.cells[0]) {
			return makeError(index, "a comment")
		} else if slices.ContainsFunc(row.cells, summaryWordPattern.MatchString) {
			return makeError(index, "a total")
		}
	}
	if isRange(players) {
		return nil
	}
	// A list has no labels, so it has no groups, and a summary only at its end.
	isList := len(t.header.cells) == 1
	if index := findSummary(players, isList, true); index >= 0 {
		return makeError(index, fmt.Sprintf("a total, because %d is the count, sum or average of the rows above it", players[index]))
	}
	reversed := slices.Clone(players)
	slices.Reverse(reversed)
	if index := findSummary(reversed, false, false); index >= 0 && !isList {
		return makeError(len(players)-1-index, fmt.Sprintf("a total, because %d is the count, sum or average of the rows below it", reversed[index]))
	}
	return nil
}

// isRange reports whether the distinct accounts are consecutive. Those are each other's counts and sums by chance.
func isRange(accounts []uint64) bool {
	distinct := sortDistinct(accounts)
	return distinct[len(distinct)-1]-distinct[0] == uint64(len(distinct)-1)
}

// findSummary returns the index of the first of values that summarizes all earlier ones, or -1. However a table is grouped and
// labelled, the summary nearest to one of its ends does that. isDownward is set if values are in the order of the file.
func findSummary(values []uint64, isLastOnly, isDownward bool) int {
	sum, lowest, seen := values[0], values[0], map[uint64]bool{values[0]: true}
	for index := 1; index < len(values); index++ {
		value, previous, rowCount, isLast := values[index], values[index-1], uint64(index), index == len(values)-1
		isCount := value == rowCount || value == uint64(len(seen))
		if isLast && isDownward {
			// A count of the whole column includes the header.
			isCount = (isCount || !isLastOnly && value == rowCount+1) && value < previous
		} else {
			isCount = isCount && value < lowest && (isLast || value <= values[index+1])
		}
		isSumOrAverage := value == sum || !isLastOnly && sum%rowCount == 0 && value == sum/rowCount
		isInStep := index > 1 && value-previous == previous-values[index-2]
		// A value that repeats an account gives nobody an item.
		if (isCount && len(values) > 2 || isSumOrAverage) && !isInStep && !seen[value] && (isLast || !isLastOnly) {
			return index
		}
		sum, lowest, seen[value] = sum+value, min(lowest, value), true
	}
	return -1
}
