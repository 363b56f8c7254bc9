package protocol

import (
	"encoding/hex"
	"encoding/json"
	"strconv"
)

// AppendJSONFields appends "op" and the fields of o as members of a JSON object, without braces.
// Metadata is written as text, in which invalid UTF-8 is replaced.
func (o *Operation) AppendJSONFields(buffer []byte) []byte {
	buffer = append(append(append(buffer, `"op":"`...), o.Kind.String()...), '"')
	o.VisitFields(func(name string, value *uint64) {
		buffer = strconv.AppendUint(append(append(append(buffer, `,"`...), name...), `":`...), *value, 10)
	})
	if o.Kind == CreateAccount || o.Kind == RotateKey {
		buffer = append(hex.AppendEncode(append(buffer, `,"public_key":"`...), o.PublicKey[:]), '"')
	}
	if len(o.Metadata) > 0 {
		text, _ := json.Marshal(string(o.Metadata)) // Encoding a string cannot fail.
		buffer = append(append(buffer, `,"metadata":`...), text...)
	}
	return buffer
}
