package backoffice

import (
	"encoding/hex"
	"encoding/json"
	"strconv"
	"strings"
)

// rows is the input of COPY in its text format. Each method appends one column.
type rows struct{ data []byte }

func (r *rows) endColumn(data []byte) *rows {
	r.data = append(data, '\t')
	return r
}

func (r *rows) endRow() { r.data[len(r.data)-1] = '\n' }

func (r *rows) addNull() *rows { return r.endColumn(append(r.data, `\N`...)) }

func (r *rows) addIntegers(values ...uint64) *rows {
	for _, value := range values {
		r.endColumn(strconv.AppendUint(r.data, value, 10))
	}
	return r
}

func (r *rows) addOptionalInteger(value uint64, isPresent bool) *rows {
	if !isPresent {
		return r.addNull()
	}
	return r.addIntegers(value)
}

func (r *rows) addBoolean(value bool) *rows { return r.endColumn(strconv.AppendBool(r.data, value)) }

func (r *rows) addBytes(value []byte) *rows {
	return r.endColumn(hex.AppendEncode(append(r.data, `\\x`...), value))
}

func (r *rows) addOptionalBytes(value []byte, isPresent bool) *rows {
	if !isPresent {
		return r.addNull()
	}
	return r.addBytes(value)
}

var copyEscaper = strings.NewReplacer(`\`, `\\`, "\n", `\n`, "\r", `\r`, "\t", `\t`)

// addText needs a value that sanitizeText leaves unchanged.
func (r *rows) addText(value string) *rows {
	return r.endColumn(append(r.data, copyEscaper.Replace(value)...))
}

func (r *rows) addOptionalText(value string, isPresent bool) *rows {
	if !isPresent {
		return r.addNull()
	}
	return r.addText(value)
}

// addOptionalJSON needs a value without users' text.
func (r *rows) addOptionalJSON(value any, isPresent bool) *rows {
	if !isPresent {
		return r.addNull()
	}
	encoding, _ := json.Marshal(value) // Encoding integers and booleans cannot fail.
	return r.addText(string(encoding))
}

// sanitizeText replaces what PostgreSQL's text and jsonb cannot hold, NUL and invalid UTF-8, with U+FFFD.
func sanitizeText(text string) string {
	return strings.ReplaceAll(strings.ToValidUTF8(text, "\uFFFD"), "\x00", "\uFFFD")
}
