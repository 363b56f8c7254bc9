package load

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/remint/remint/internal/fileio"
	"github.com/remint/remint/internal/market"
)

const (
	maxLineBytes = 64 << 10
	// checkedBytes is about 100,000 events. It bounds the time of CheckTrace, whatever the size of the trace.
	checkedBytes = 8 << 20
	// maxAtMs is a year, which rejects Unix times.
	maxAtMs       = 365 * 24 * 3600 * 1000
	byteOrderMark = "\xef\xbb\xbf"
)

// resultFields are the members that a history adds to a trace line.
var resultFields = []string{"completed_ms", "id", "nonce", "status", "code", "height", "value"}

// readTrace streams the events of shard from trace. It checks the lines of all shards. acceptor may be nil.
func readTrace(trace io.Reader, shard Shard, acceptor *termsAcceptor) schedule {
	return func(yield func(event, error) bool) {
		scanner := bufio.NewScanner(fileio.NewTextReader(bufio.NewReaderSize(trace, maxLineBytes)))
		scanner.Buffer(make([]byte, maxLineBytes), maxLineBytes)
		parser := lineParser{fields: map[string]json.RawMessage{}}
		lineNumber := 1
		for eventCount := uint64(0); scanner.Scan(); lineNumber++ {
			line := bytes.TrimSpace(bytes.TrimPrefix(scanner.Bytes(), []byte(byteOrderMark)))
			if len(line) == 0 {
				continue
			}
			parsed, err := parser.parseLine(line)
			if err != nil {
				yield(event{}, fmt.Errorf("trace line %d: %w", lineNumber, cmp.Or(scanner.Err(), err))) // A read error truncates the line.
				return
			}
			acceptor.applyToOperation(&parsed.operation, parser.hasField("accept_terms"))
			if eventCount%shard.getCount() == shard.Index && !yield(parsed, nil) {
				return
			}
			eventCount++
		}
		if err := scanner.Err(); errors.Is(err, bufio.ErrTooLong) {
			yield(event{}, fmt.Errorf("trace line %d: longer than %d bytes", lineNumber, maxLineBytes))
		} else if err != nil {
			yield(event{}, fmt.Errorf("trace line %d: %w", lineNumber, err))
		}
	}
}

// CheckTrace returns the first error in the leading checkedBytes of trace, so that a run
// of a short trace fails before it sends anything. Run finds a later error when it reaches the line.
func CheckTrace(trace io.Reader) error {
	byteCount := 0
	for parsed, err := range readTrace(trace, Shard{}, nil) {
		if byteCount += len(parsed.line); err != nil || byteCount >= checkedBytes {
			return err
		}
	}
	return nil
}

// lineParser parses consecutive trace lines. Unknown fields pass through to the history.
type lineParser struct {
	fields   map[string]json.RawMessage
	lastAtMs float64
	// err is the first error in the current line.
	err error
}

func (p *lineParser) parseLine(line []byte) (event, error) {
	clear(p.fields)
	if line[0] != '{' {
		return event{}, fmt.Errorf("starts with %.20q, expected a JSON object", line)
	}
	if err := json.Unmarshal(line, &p.fields); err != nil {
		return event{}, fmt.Errorf("invalid JSON: %w", err)
	}
	// Every member has a colon, so most lines need no search for a duplicate.
	if bytes.Count(line, []byte(":")) > len(p.fields) {
		if err := fileio.CheckDuplicateFields(line); err != nil {
			return event{}, err
		}
	}
	parsed := event{dueTime: p.parseDueTime(), copyCount: 1, line: bytes.Clone(line[:len(line)-1])}
	switch name := p.parseString("op"); name {
	case getAccount, getItem, getDrop:
		parsed.readName = name
		parsed.visitReadFields(p.parseInteger)
	default:
		p.parseTransaction(name, &parsed)
	}
	p.rejectMisspelledFields()
	for _, name := range resultFields {
		if p.hasField(name) {
			p.reject(name, "no such field, because the history adds it")
		}
	}
	return parsed, p.err
}

// omittableFields are the fields that a trace may omit although their layout has them.
var omittableFields = []string{"start_time_ms", "metadata", "public_key"}

// optionalFields maps the normalized name of each field that has a default to its name.
var optionalFields = func() map[string]string {
	names := map[string]string{"sponsor": "sponsor", "copies": "copies"}
	for _, kind := range market.ListOperationKinds() {
		operation := &market.Operation{Kind: kind}
		for _, value := range market.ListAllValues(operation) {
			if slices.Contains(omittableFields, value.Name) || !value.IsEncoded(operation) {
				names[normalizeName(value.Name)] = value.Name
			}
		}
	}
	return names
}()

func normalizeName(name string) string {
	return strings.TrimSuffix(separatorRemover.Replace(strings.ToLower(name)), "ms")
}

var separatorRemover = strings.NewReplacer("_", "", "-", "", " ", "")

// rejectMisspelledFields keeps another spelling of an optional field from passing through as an unknown one.
func (p *lineParser) rejectMisspelledFields() {
	for name := range p.fields {
		expected, isOptional := optionalFields[normalizeName(name)]
		if isOptional && name != expected && !p.hasField(expected) {
			p.reject(name, fmt.Sprintf("it under the name %q", expected))
		}
	}
}

func (p *lineParser) parseDueTime() time.Duration {
	atMs, err := strconv.ParseFloat(string(p.fields["at_ms"]), 64)
	if err != nil || atMs < 0 || atMs > maxAtMs {
		p.reject("at_ms", fmt.Sprintf("0 to %d milliseconds from the start", maxAtMs))
	} else if atMs < p.lastAtMs {
		p.reject("at_ms", fmt.Sprintf("at least %v, because a trace is sorted by at_ms", p.lastAtMs))
	}
	p.lastAtMs = atMs
	return time.Duration(atMs * float64(time.Millisecond))
}

func (p *lineParser) parseTransaction(name string, parsed *event) {
	kind, err := market.ParseOperationKind(name)
	if err != nil {
		p.err = cmp.Or(p.err, fmt.Errorf(`field "op": %w, or %s, %s or %s`, err, getAccount, getItem, getDrop))
	}
	p.parseInteger("account", &parsed.account)
	parsed.operation = market.MakeOperation(kind, p.hasField)
	operation := &parsed.operation
	p.parseOperation(operation)
	parsed.hasPublicKey = operation.HasPublicKey() && p.hasField("public_key")
	if p.hasField("sponsor") {
		parsed.sponsor = new(uint64)
		p.parseInteger("sponsor", parsed.sponsor)
	}
	if p.hasField("metadata") && len(p.parseString("metadata")) > market.MaxMetadataBytes {
		p.reject("metadata", fmt.Sprintf("at most %d bytes", market.MaxMetadataBytes))
	}
	if p.hasField("copies") {
		if parsed.copyCount, err = strconv.Atoi(string(p.fields["copies"])); err != nil || parsed.copyCount < 1 || parsed.copyCount > maxCopyCount {
			p.reject("copies", fmt.Sprintf("an integer from 1 to %d", maxCopyCount))
		}
	}
	p.err = cmp.Or(p.err, operation.Validate())
}

// parseOperation sets the values of operation. A trace may have fields that its operation lacks.
func (p *lineParser) parseOperation(operation *market.Operation) {
	for _, value := range market.ListAllValues(operation) {
		if !p.hasField(value.Name) && (slices.Contains(omittableFields, value.Name) || !value.IsEncoded(operation)) {
			continue
		}
		if expected := value.ParseJSON(p.fields[value.Name]); expected != "" {
			p.reject(value.Name, expected)
		}
	}
}

func (p *lineParser) hasField(name string) bool { return p.fields[name] != nil }

func (p *lineParser) parseInteger(name string, value *uint64) {
	var err error
	if *value, err = strconv.ParseUint(string(p.fields[name]), 10, 64); err != nil {
		p.reject(name, "an unsigned 64-bit integer")
	}
}

func (p *lineParser) parseString(name string) (value string) {
	if json.Unmarshal(p.fields[name], &value) != nil || !utf8.Valid(p.fields[name]) {
		p.reject(name, "a string in UTF-8")
	}
	return value
}

func (p *lineParser) reject(name, expected string) {
	actual := cmp.Or(string(p.fields[name]), "missing")
	p.err = cmp.Or(p.err, fmt.Errorf("field %q is %.80s, expected %s", name, actual, expected))
}
