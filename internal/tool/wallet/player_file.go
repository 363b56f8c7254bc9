package wallet

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	textunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	maxPlayerFileBytes = 256 << 20
	// maxHeaderRows bounds the title rows above a header.
	maxHeaderRows = 32
	delimiters    = ",;\t|"
)

var (
	// accountPattern allows the groups of thousands and the zero decimals of a spreadsheet. It excludes 1.000, which has both readings.
	accountPattern = regexp.MustCompile(`^(\d+|[1-9]\d{0,2}(?:[,' \x{a0}\x{202f}\x{2019}]\d{3})+)(?:[.,]00?)?$`)
	totalPattern   = regexp.MustCompile(`(?i)^((grand |sub)?totals?|sum|count):?$`)
	// accountHeaders lacks "id" and "player", which often name a row number or the ID of another system.
	accountHeaders = []string{"account", "accounts", "accountid", "accountids"}
	// singleColumnHeaders also name the accounts if there is no other column. Any other first row may be a mistyped account.
	singleColumnHeaders = []string{"id", "ids", "player", "players", "playerid", "playerids", "winner", "winners"}
)

// playerRow is a row with a nonempty cell. It has no empty cell at its end.
type playerRow struct {
	lineNumber int
	cells      []string
}

// parsePlayers returns the account of each row of a list, or of a table with a header. column is the header of the
// accounts, or empty. It fails for a row that it cannot read, because a wrong account would get an item for good.
func parsePlayers(input io.Reader, column string) (players []uint64, _ error) {
	limited := &io.LimitedReader{R: input, N: maxPlayerFileBytes + 1}
	content, err := io.ReadAll(transform.NewReader(limited, textunicode.BOMOverride(transform.Nop)))
	switch {
	case err != nil:
		return nil, err
	case limited.N == 0:
		return nil, fmt.Errorf("the file has over %d bytes: split it", maxPlayerFileBytes)
	case slices.Contains(content, 0):
		return nil, errors.New("the file is not text: save it as CSV in UTF-8")
	}
	rows, columnIndex, columnCount, err := findAccountColumn(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(content)), column)
	if err != nil {
		return nil, err
	}
	for _, row := range rows {
		if len(row.cells) > columnCount {
			return nil, fmt.Errorf("line %d has %d columns, expected at most %d: give a table a header, and pass that of the accounts as --column",
				row.lineNumber, len(row.cells), columnCount)
		}
		cell := ""
		if columnIndex < len(row.cells) {
			cell = row.cells[columnIndex]
		}
		account, isValid := parseAccount(cell)
		if !isValid {
			return nil, fmt.Errorf("line %d has %.60q, expected an account ID such as 1234", row.lineNumber, cell)
		}
		players = append(players, account)
	}
	if len(players) == 0 {
		return nil, errors.New("the file has no account")
	}
	if last := rows[len(rows)-1]; slices.ContainsFunc(last.cells, totalPattern.MatchString) {
		return nil, fmt.Errorf("line %d looks like a total: delete it, or move it up if it is a player", last.lineNumber)
	}
	return players, nil
}

func parseAccount(cell string) (account uint64, isValid bool) {
	match := accountPattern.FindStringSubmatch(cell)
	if match == nil {
		return 0, false
	}
	account, err := strconv.ParseUint(normalizeName(match[1]), 10, 64)
	return account, err == nil
}

// normalizeName keeps the letters and digits of name, in lower case.
func normalizeName(name string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsLetter(r) || unicode.IsDigit(r) {
			return unicode.ToLower(r)
		}
		return -1
	}, name)
}

// findAccountColumn returns the rows below the header, under the first delimiter that reveals one. Without a header,
// the text must have one column.
func findAccountColumn(text, column string) (rows []playerRow, columnIndex, columnCount int, err error) {
	headers := accountHeaders
	if column != "" {
		headers = []string{normalizeName(column)}
	}
	isHeader := func(cell string) bool {
		return !strings.ContainsAny(cell, delimiters) && slices.Contains(headers, normalizeName(cell))
	}
	isAccount := func(cell string) bool { _, isValid := parseAccount(cell); return isValid }
	for _, delimiter := range delimiters {
		// An error may be due to the wrong delimiter.
		top, _ := splitRows(text, delimiter, maxHeaderRows)
		for rowIndex, row := range top {
			if isAccount(row.cells[0]) {
				break // A header below this row would hide it.
			}
			if columnIndex = slices.IndexFunc(row.cells, isHeader); columnIndex < 0 {
				continue
			}
			if slices.ContainsFunc(row.cells[columnIndex+1:], isHeader) {
				return nil, 0, 0, fmt.Errorf("line %d has several columns of accounts: select one by a unique --column", row.lineNumber)
			}
			if rows, err = splitRows(text, delimiter, -1); err != nil {
				return nil, 0, 0, err
			}
			isRepeatedHeader := func(other playerRow) bool { return slices.Equal(other.cells, row.cells) }
			return slices.DeleteFunc(rows[rowIndex:], isRepeatedHeader), columnIndex, len(row.cells), nil
		}
	}
	if column != "" {
		return nil, 0, 0, fmt.Errorf("no header above the accounts has --column %q", column)
	}
	rows, err = splitRows(text, ',', -1)
	if len(rows) > 0 && len(rows[0].cells) == 1 && slices.Contains(singleColumnHeaders, normalizeName(rows[0].cells[0])) {
		rows = rows[1:]
	} else if len(rows) > 0 && strings.ContainsAny(rows[0].cells[0], delimiters[1:]) {
		err = fmt.Errorf("line %d has several columns: give a table a header, and pass that of the accounts as --column", rows[0].lineNumber)
	} else if len(rows) > 0 && len(rows[0].cells) == 1 && !isAccount(rows[0].cells[0]) {
		err = fmt.Errorf("line %d has %.60q, expected an account ID such as 1234: if that is a header, pass it as --column",
			rows[0].lineNumber, rows[0].cells[0])
	}
	return rows, 0, 1, err
}

// splitRows returns up to limit rows of text, or all for -1. It skips empty rows, and comments that begin with "# ".
func splitRows(text string, delimiter rune, limit int) (rows []playerRow, _ error) {
	reader := csv.NewReader(strings.NewReader(text))
	// Lazy quotes would let an unclosed quote swallow the later rows.
	reader.Comma, reader.FieldsPerRecord, reader.TrimLeadingSpace = delimiter, -1, delimiter != '\t'
	for len(rows) != limit {
		cells, err := reader.Read()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return rows, err
		}
		for index, cell := range cells {
			cells[index] = strings.TrimFunc(cell, func(r rune) bool { return unicode.IsSpace(r) || unicode.Is(unicode.Cf, r) })
		}
		for len(cells) > 0 && cells[len(cells)-1] == "" {
			cells = cells[:len(cells)-1]
		}
		if lineNumber, _ := reader.FieldPos(0); len(cells) > 0 && !strings.HasPrefix(cells[0], "# ") {
			rows = append(rows, playerRow{lineNumber, cells})
		}
	}
	return rows, nil
}
