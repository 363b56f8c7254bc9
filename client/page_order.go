package client

import (
	"slices"
	"strconv"
	"strings"
)

// pageOrder is the order of a list. A position is the sort key of a row. A cursor is the position at which its
// page starts, with dots between the numbers.
type pageOrder[Row any] struct {
	getPosition  func(Row) []uint64
	isDescending bool
}

var (
	idOrder      = pageOrder[uint64]{getPosition: func(id uint64) []uint64 { return []uint64{id} }}
	itemOrder    = pageOrder[ItemRow]{getPosition: func(row ItemRow) []uint64 { return []uint64{row.Drop, row.Serial} }}
	listingOrder = pageOrder[ItemRow]{getPosition: func(row ItemRow) []uint64 { return []uint64{*row.Price, row.Serial} }}
	payoutOrder  = pageOrder[Payout]{func(row Payout) []uint64 { return []uint64{row.Epoch} }, true}
)

// parsePosition returns nil for an empty or malformed cursor.
func parsePosition(cursor string) (position []uint64) {
	for _, part := range strings.SplitN(cursor, ".", 4) {
		number, err := strconv.ParseUint(part, 10, 64)
		if err != nil {
			return nil
		}
		position = append(position, number)
	}
	return position
}

// comparePositions is negative if a precedes b in the list.
func (o pageOrder[Row]) comparePositions(a, b []uint64) int {
	if o.isDescending {
		return slices.Compare(b, a)
	}
	return slices.Compare(a, b)
}

// checkPage returns ErrInvalidProof unless the rows of page are in order from cursor, and its NextCursor follows
// both. No row can then appear in two pages. Each page before the end must have a row, so that every list ends.
func (o pageOrder[Row]) checkPage(cursor string, page Page[Row]) error {
	if len(page.Rows)+page.UnknownCount == 0 && page.NextCursor != "" {
		return newProofError("the page at cursor %q has no row, but does not end the list", cursor)
	}
	previous := parsePosition(cursor)
	for index, row := range page.Rows {
		position := o.getPosition(row)
		if previous != nil {
			comparison := o.comparePositions(previous, position)
			if comparison > 0 || comparison == 0 && index > 0 {
				return newProofError("row %d of the page at cursor %q is out of order", index, cursor)
			}
		}
		previous = position
	}
	next := parsePosition(page.NextCursor)
	if page.NextCursor != "" && (next == nil || previous != nil && o.comparePositions(previous, next) >= 0) {
		return newProofError("next cursor %.64q does not follow the page at cursor %q", page.NextCursor, cursor)
	}
	return nil
}
