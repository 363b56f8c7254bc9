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
	// accountPattern allows the groups of thousands and the zero decimals that only a spreadsheet writes. It excludes 1.000 and
	// 5 100, which each have two readings.
	accountPattern = regexp.MustCompile(`^(\d+|[1-9]\d{0,2}(?:[,'\x{a0}\x{202f}\x{2019}]\d{3})+)(?:[.,]00?)?$`)
	// commaGroupPattern is a group of thousands only inside the quotes of a comma-separated file.
	commaGroupPattern = regexp.MustCompile(`,\d{3}`)
	// accountHeaders lacks "id" and "player", which often name a row number or the ID of another system.
	accountHeaders = []string{"account", "accounts", "accountid", "accountids"}
	// singleColumnHeaders also name the accounts if there is no other column. Any other first row may be a mistyped account.
	singleColumnHeaders = []string{"id", "ids", "player", "players", "playerid", "playerids", "winner", "winners"}
)

// playerRow is a row with a nonempty cell. cells has no empty one at its end, and width includes those.
type playerRow struct {
	lineNumber, width int
	cells             []string
}

func (r playerRow) getCell(index int) string {
	if index < 0 || index >= len(r.cells) {
		return ""
	}
	return r.cells[index]
}

// playerTable is the rows below a header. A list has a header of one column.
type playerTable struct {
	header      playerRow
	rows        []playerRow
	delimiter   rune
	columnIndex int
}

// parsePlayers returns the account of each row of a list, or of a table with a header. column is the header of the
// accounts, or empty. It fails for a row that it cannot read, because a wrong account would get an item for good.
// playerCount is the number of distinct accounts that the user has stated, or 0. It replaces the search for comments and summaries.
func parsePlayers(input io.Reader, column string, playerCount uint64) (players []uint64, _ error) {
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
	table, err := parseTable(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(content)), column)
	if err != nil {
		return nil, err
	}
	for _, row := range table.rows {
		account, err := table.parseRow(row)
		if err != nil {
			return nil, fmt.Errorf("line %d %w", row.lineNumber, err)
		}
		players = append(players, account)
	}
	if len(players) == 0 {
		return nil, errors.New("the file has no account")
	}
	if playerCount == 0 {
		err = table.checkRowsAreClear(players)
	} else if accountCount := uint64(len(sortDistinct(players))); accountCount != playerCount {
		err = fmt.Errorf("the file has %d distinct accounts, expected --player-count %d: delete each row that is no player", accountCount, playerCount)
	}
	if err != nil {
		return nil, err
	}
	return players, nil
}

func sortDistinct(accounts []uint64) []uint64 {
	return slices.Compact(slices.Sorted(slices.Values(accounts)))
}

// parseRow returns the account of row, or an error that continues the words "line N".
func (t playerTable) parseRow(row playerRow) (uint64, error) {
	cell := row.getCell(t.columnIndex)
	account, isValid := parseAccount(cell)
	// A missing or extra delimiter may have moved another number into the column.
	isShifted := row.width < len(t.header.cells) && isAccount(row.getCell(t.columnIndex-1)) ||
		row.width > t.header.width && isAccount(row.getCell(t.columnIndex+1))
	switch {
	case len(row.cells) > len(t.header.cells):
		return 0, fmt.Errorf("has %d columns, expected at most %d: give a table a header, and pass that of the accounts as --column",
			len(row.cells), len(t.header.cells))
	case isShifted:
		return 0, fmt.Errorf("has %d columns, expected the header's %d, so %.60q may belong to another column", row.width, t.header.width, cell)
	case !isValid || t.delimiter != ',' && commaGroupPattern.MatchString(cell):
		return 0, fmt.Errorf("has %.60q, expected an account ID such as 1234", cell)
	case slices.ContainsFunc(row.cells, t.hasQuotedRow):
		return 0, errors.New("has a quoted cell of several lines that may include another player: remove its quotes or its line breaks")
	}
	return account, nil
}

// hasQuotedRow reports whether cell may be several rows between two stray quotes.
func (t playerTable) hasQuotedRow(cell string) bool {
	return strings.Contains(cell, "\n") && strings.ContainsRune(cell, t.delimiter) && hasAccount(cell)
}

// hasAccount reports whether text has an account under any delimiter.
func hasAccount(text string) bool {
	fields := strings.FieldsFunc(text, func(r rune) bool { return strings.ContainsRune(delimiters+"\n", r) })
	return slices.ContainsFunc(fields, func(field string) bool { return isAccount(strings.TrimSpace(field)) })
}

func isAccount(cell string) bool { return accountPattern.MatchString(cell) }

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

// parseTable splits text by the first delimiter that reveals a header. Without a header, text must have one column.
func parseTable(text, column string) (playerTable, error) {
	headers := accountHeaders
	if column != "" {
		headers = []string{normalizeName(column)}
	}
	isHeader := func(cell string) bool {
		return cell != "" && !strings.ContainsAny(cell, delimiters) && slices.Contains(headers, normalizeName(cell))
	}
	for _, delimiter := range delimiters {
		// An error may be due to the wrong delimiter.
		top, _ := splitRows(text, delimiter, maxHeaderRows)
		headerIndex := slices.IndexFunc(top, func(row playerRow) bool { return slices.ContainsFunc(row.cells, isHeader) })
		if headerIndex < 0 {
			continue
		}
		header := top[headerIndex]
		table := playerTable{header: header, delimiter: delimiter, columnIndex: slices.IndexFunc(header.cells, isHeader)}
		if slices.ContainsFunc(header.cells[table.columnIndex+1:], isHeader) {
			return table, fmt.Errorf("line %d has several columns of accounts: select one by a unique --column", header.lineNumber)
		}
		for _, title := range top[:headerIndex] {
			if slices.ContainsFunc(title.cells, hasAccount) {
				return table, fmt.Errorf("line %d has %q, but line %d above that header has a number: delete that line, or move it "+
					"below the header if it is a player", header.lineNumber, header.cells[table.columnIndex], title.lineNumber)
			}
		}
		rows, err := splitRows(text, delimiter, -1)
		table.rows = slices.DeleteFunc(rows[headerIndex:], func(row playerRow) bool { return slices.Equal(row.cells, header.cells) })
		return table, err
	}
	if column != "" {
		return playerTable{}, fmt.Errorf("no header above the accounts has --column %q", column)
	}
	return parseList(text)
}

// parseList is parseTable for one column, which may have one of singleColumnHeaders.
func parseList(text string) (playerTable, error) {
	rows, err := splitRows(text, ',', -1)
	table := playerTable{header: playerRow{width: 1, cells: []string{"account"}}, rows: rows, delimiter: ','}
	if len(rows) == 0 {
		return table, err
	}
	switch first := rows[0]; {
	case len(first.cells) == 1 && slices.Contains(singleColumnHeaders, normalizeName(first.cells[0])):
		table.rows = rows[1:]
	case strings.ContainsAny(first.cells[0], delimiters[1:]):
		err = fmt.Errorf("line %d has several columns: give a table a header, and pass that of the accounts as --column", first.lineNumber)
	case len(first.cells) == 1 && !isAccount(first.cells[0]):
		err = fmt.Errorf("line %d has %.60q, expected an account ID such as 1234: delete it, or pass it as --column if it is a header",
			first.lineNumber, first.cells[0])
	}
	return table, err
}

// splitRows returns up to limit rows of text, or all for -1. It skips empty rows.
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
		width := len(cells)
		for len(cells) > 0 && cells[len(cells)-1] == "" {
			cells = cells[:len(cells)-1]
		}
		if lineNumber, _ := reader.FieldPos(0); len(cells) > 0 {
			rows = append(rows, playerRow{lineNumber, width, cells})
		}
	}
	return rows, nil
}
