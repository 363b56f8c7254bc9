package genesisfile

import (
	"bufio"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/remint/remint/internal/fileio"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/parallel"
)

// columnNames are the required columns of an accounts table, in the order of parseRow's fields.
var columnNames = [...]string{"account", "public_key", "balance"}

// splitNumberPattern matches a number with a comma before its thousands and any suffix, or before two decimals and a unit.
var splitNumberPattern = regexp.MustCompile(`^\d+,(\d{3}(\D.*)?|\d{2}[\s\pZ]*([\pL\p{Sc}]+\.?)?)$`)

// decimalPattern matches a number with a comma before any decimals, and then an exponent or a unit that is no ordinal's suffix.
var decimalPattern = regexp.MustCompile(`^\d+,\d+([eE][+-]?\d+|[\s\pZ]*(\p{Sc}|\p{Lu}{3,})|[\s\pZ]+\pL+\.?)?$`)

// commaNumberPattern matches whatever may be a split number in a row that is wider than the header.
var commaNumberPattern = regexp.MustCompile(`^\d+,\d`)

// keyFieldPattern matches a line that has a public key as one of its fields.
var keyFieldPattern = regexp.MustCompile(`(^|[,;\t|])[\s"]*(0x)?[[:xdigit:]]{64}[\s"]*([,;\t|]|$)`)

var plainNumberPattern = regexp.MustCompile(`^(0|[1-9]\d*)(\.\d+)?$`)

// tableLayout is what the header row says about the rows below it.
type tableLayout struct {
	delimiter  rune
	headerLine int
	// fieldCount excludes the empty fields at the end of the header, and width includes them.
	fieldCount, width int
	// fieldIndexes holds the index of each of columnNames.
	fieldIndexes [len(columnNames)]int
}

type accountRow struct {
	contract.Account
	id   uint64
	line int
}

// ImportAccounts reads the CSV file at path, which has the columns account, public_key and
// balance. The account IDs must be 0 to N-1, in any order.
func ImportAccounts(path string) ([]contract.Account, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("import accounts: %w", err)
	}
	defer file.Close()
	accounts, err := parseAccounts(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return accounts, nil
}

func parseAccounts(source io.Reader) ([]contract.Account, error) {
	text := bufio.NewReader(fileio.NewTextReader(source))
	layout, err := findHeader(text)
	if err != nil {
		return nil, err
	}
	rows, err := layout.readRows(text)
	if err != nil {
		return nil, err
	}
	if len(rows) == 0 {
		return nil, fmt.Errorf("no account follows the header on line %d", layout.headerLine)
	}
	accounts, lines, isKeyValid := make([]contract.Account, len(rows)), make([]int, len(rows)), make([]bool, len(rows))
	parallel.ForEach(len(rows), func(index int) { isKeyValid[index] = rows[index].PublicKey.HasPrimeOrder() })
	for index, row := range rows {
		switch {
		case !isKeyValid[index]:
			return nil, fmt.Errorf(
				"line %d: public_key=%s is not a curve point of prime order, so nobody or anybody could sign for it",
				row.line, row.PublicKey,
			)
		case row.id >= uint64(len(rows)):
			return nil, fmt.Errorf("line %d: account=%d, expected 0 to %d: number the %d accounts from 0 without gaps", row.line, row.id, len(rows)-1, len(rows))
		case lines[row.id] != 0:
			return nil, fmt.Errorf("line %d: account=%d is already on line %d", row.line, row.id, lines[row.id])
		}
		accounts[row.id], lines[row.id] = row.Account, row.line
	}
	return accounts, nil
}

func newTableReader(source io.Reader, delimiter rune) *csv.Reader {
	reader := csv.NewReader(source)
	reader.Comma, reader.FieldsPerRecord, reader.ReuseRecord = delimiter, -1, true
	reader.TrimLeadingSpace = delimiter != '\t'
	return reader
}

// trimFields removes the space around each field, and the empty fields at the end.
func trimFields(record []string) []string {
	fieldCount := 0
	for index, field := range record {
		if record[index] = strings.TrimSpace(field); record[index] != "" {
			fieldCount = index + 1
		}
	}
	return record[:fieldCount]
}

// findHeader consumes text up to the first line that has all of columnNames under some delimiter.
func findHeader(text *bufio.Reader) (tableLayout, error) {
	normalizer := strings.NewReplacer(" ", "", "_", "", "-", "")
	normalizeName := func(name string) string { return normalizer.Replace(strings.ToLower(name)) }
	const maxTitleLines = 100
	accountLine := 0
	for number := 1; number <= maxTitleLines; number++ {
		line, err := text.ReadString('\n')
		if err != nil && !errors.Is(err, io.EOF) {
			return tableLayout{}, err
		}
		for _, delimiter := range ",;\t|" {
			names, _ := newTableReader(strings.NewReader(line), delimiter).Read() // A title need not be valid CSV.
			width := len(names)
			names = trimFields(names)
			for index, name := range names {
				names[index] = normalizeName(name)
			}
			layout := tableLayout{delimiter: delimiter, headerLine: number, fieldCount: len(names), width: width}
			for column, name := range columnNames {
				index := slices.Index(names, normalizeName(name))
				if index >= 0 && slices.Contains(names[index+1:], names[index]) {
					return layout, fmt.Errorf("line %d: the header has two columns named %s", number, name)
				}
				layout.fieldIndexes[column] = index
			}
			if isHeader := !slices.Contains(layout.fieldIndexes[:], -1); isHeader && accountLine > 0 {
				return layout, fmt.Errorf("line %d has a public key, but the header is on line %d: move it below that", accountLine, number)
			} else if isHeader {
				return layout, nil
			}
		}
		if keyFieldPattern.MatchString(line) {
			accountLine = cmp.Or(accountLine, number)
		}
	}
	return tableLayout{}, fmt.Errorf("no header row, expected a line with the columns %s that ends with LF or CRLF", strings.Join(columnNames[:], ","))
}

func (l tableLayout) readRows(text io.Reader) (rows []accountRow, _ error) {
	reader := newTableReader(text, l.delimiter)
	// A balance and a number after it are two fields only if every row has all fields, such a number, and its further
	// numbers in the same columns. The last condition applies only to two or three digits, which are the likely split.
	var ambiguityErr, decimalErr error
	var firstNumberIndexes []int
	lacksNumber, isIrregular := false, false
	for {
		record, err := reader.Read()
		if errors.Is(err, io.EOF) && lacksNumber {
			return rows, cmp.Or(ambiguityErr, decimalErr)
		} else if errors.Is(err, io.EOF) && isIrregular {
			return rows, ambiguityErr
		} else if errors.Is(err, io.EOF) {
			return rows, nil
		}
		if parseErr, isMalformed := errors.AsType[*csv.ParseError](err); isMalformed {
			return nil, fmt.Errorf("line %d: %w", l.headerLine+parseErr.StartLine, parseErr.Err)
		} else if err != nil {
			return nil, err
		}
		line, _ := reader.FieldPos(0)
		width := len(record)
		if record = trimFields(record); len(record) == 0 {
			continue
		}
		row, err := l.parseRow(record, width)
		if row.line = l.headerLine + line; err != nil {
			return nil, fmt.Errorf("line %d: %w", row.line, err)
		}
		nextIndex := l.fieldIndexes[len(columnNames)-1] + 1
		numberIndexes := listNumberIndexes(record[nextIndex:])
		if len(rows) == 0 {
			firstNumberIndexes = numberIndexes
		}
		lacksNumber = lacksNumber || width < l.width || !slices.Contains(numberIndexes, 0)
		isIrregular = isIrregular || !slices.Equal(numberIndexes, firstNumberIndexes)
		ambiguityErr = cmp.Or(ambiguityErr, l.checkSplitBalance(record, row.line, splitNumberPattern))
		decimalErr = cmp.Or(decimalErr, l.checkSplitBalance(record, row.line, decimalPattern))
		rows = append(rows, row)
	}
}

// checkSplitBalance returns an error that names line if findSplitBalance finds a number.
func (l tableLayout) checkSplitBalance(record []string, line int, pattern *regexp.Regexp) error {
	number := l.findSplitBalance(record, pattern)
	if number == "" {
		return nil
	}
	return fmt.Errorf("line %d: %q may be one balance or two fields: write the balance without separators, "+
		"or move it to the last column", line, number)
}

// listNumberIndexes returns the indexes of the fields that are plain numbers.
func listNumberIndexes(fields []string) (indexes []int) {
	for index, field := range fields {
		if plainNumberPattern.MatchString(field) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// findSplitBalance returns the balance and the next field of record if pattern reads them as one number, or "".
func (l tableLayout) findSplitBalance(record []string, pattern *regexp.Regexp) string {
	index := l.fieldIndexes[len(columnNames)-1]
	if l.delimiter != ',' || len(record) <= slices.Max(l.fieldIndexes[:])+1 {
		return ""
	}
	return pattern.FindString(record[index] + "," + record[index+1])
}

// parseRow accepts only digits in numbers, because 1.000 and 1,000 each have two readings. width includes the empty fields
// that record had at its end. They may exceed the header only if no delimiter can have split a number.
func (l tableLayout) parseRow(record []string, width int) (row accountRow, err error) {
	requiredCount := slices.Max(l.fieldIndexes[:]) + 1
	if len(record) > l.fieldCount || len(record) < requiredCount {
		return row, fmt.Errorf("%d fields, but the header has %d", len(record), l.fieldCount)
	}
	if width > l.width && l.findSplitBalance(record, commaNumberPattern) != "" {
		return row, fmt.Errorf("%d fields, but the header has %d: write numbers without separators", width, l.width)
	}
	id, key, balance := record[l.fieldIndexes[0]], record[l.fieldIndexes[1]], record[l.fieldIndexes[2]]
	if row.id, err = strconv.ParseUint(id, 10, 64); err != nil {
		return row, fmt.Errorf("account=%q, expected a whole number in digits only", id)
	}
	if row.Balance, err = strconv.ParseUint(balance, 10, 64); err != nil {
		return row, fmt.Errorf("balance=%q, expected a whole number below 2^64 in digits only, without separators, decimals or a unit", balance)
	}
	if row.PublicKey.UnmarshalText([]byte(strings.TrimPrefix(key, "0x"))) != nil {
		return row, fmt.Errorf("public_key=%q, expected 64 hexadecimal digits", key)
	}
	return row, nil
}
