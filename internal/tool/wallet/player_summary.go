package wallet

import (
	"fmt"
	"regexp"
	"slices"
)

const summaryWords = `(sub)?totals?|sum|count|average`

var (
	summaryLabelPattern = regexp.MustCompile(`(?i)^(grand )?(` + summaryWords + `):?$`)
	summaryWordPattern  = regexp.MustCompile(`(?i)\b(` + summaryWords + `)\b`)
)

// checkSummaryRows returns an error for the first of rows that may be a spreadsheet's count or sum. players has the account of
// each row. No row is ever dropped, because a player's row can look the same. The first summary of a table covers all rows above
// it, so the arithmetic finds it under any label.
func checkSummaryRows(rows []playerRow, players []uint64) error {
	sum, lowest := uint64(0), players[0]
	for index, row := range rows {
		value, isLast := players[index], index == len(rows)-1
		if slices.ContainsFunc(row.cells, summaryLabelPattern.MatchString) {
			return fmt.Errorf("line %d looks like a total: delete it, or clear its label if it is a player", row.lineNumber)
		}
		isCount, isSum := index > 0 && value == uint64(index), index > 1 && value == sum
		// Lists such as 0, 1, 2 or 10, 20, 30, and shuffled ranges, have such values by chance.
		isUnlikely := index > 1 && value-players[index-1] != players[index-1]-players[index-2] &&
			(isCount && (value < lowest || isLast && value < players[index-1]) || isSum && (index > 2 || isLast))
		if isUnlikely || (isCount || isSum) && slices.ContainsFunc(row.cells, summaryWordPattern.MatchString) {
			return fmt.Errorf("line %d looks like a total, because %d is the count or the sum of the %d rows above it: "+
				"delete it, or make it the first row if it is a player", row.lineNumber, value, index)
		}
		sum, lowest = sum+value, min(lowest, value)
	}
	return nil
}
