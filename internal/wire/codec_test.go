package wire_test

import (
	"bytes"
	"encoding/hex"
	"errors"
	"reflect"
	"testing"

	"github.com/remint/remint/internal/wire"
)

type item struct{ Count int }

func (i *item) Code(c *wire.Codec) { wire.Uint(c, &i.Count) }

// record uses every coding function.
type record struct {
	Number   uint16
	Flag     bool
	Digest   [2]byte
	Data     []byte
	Items    []item
	Optional *item
}

func (r *record) Code(c *wire.Codec) {
	c.Version("record", 1)
	wire.Uint(c, &r.Number)
	c.Bool(&r.Flag)
	c.Fixed(r.Digest[:])
	c.Bytes(&r.Data, 3)
	wire.List(c, &r.Items, 300)
	wire.Optional(c, &r.Optional)
}

var exampleRecord = record{300, true, [2]byte{0xaa, 0xbb}, []byte{7}, []item{{1}, {128}}, &item{5}}

func TestEncodingMatchesGoldenVector(t *testing.T) {
	const expected = "01ac0201aabb0107020180010105"
	if actual := hex.EncodeToString(wire.Encode(&exampleRecord)); actual != expected {
		t.Fatalf("encoding is %s, expected %s", actual, expected)
	}
}

func TestDecodeInvertsEncode(t *testing.T) {
	for _, expected := range []record{{}, exampleRecord, {Items: make([]item, 300)}} {
		var actual record
		if err := wire.Decode(wire.Encode(&expected), &actual); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("decoded %+v with error %v, expected %+v", actual, err, expected)
		}
	}
}

func TestDecodeRejectsMalformedInput(t *testing.T) {
	for name, text := range map[string]string{
		"other version":       "0200000000000000",
		"padded integer":      "018000000000000000",
		"integer overflow":    "01808004000000000000",
		"negative int":        "0100000000000180808080808080808001" + "00",
		"boolean of 2":        "0100020000000000",
		"bytes over limit":    "010000000004010203040000",
		"count over the rest": "0100000000007f00",
		"trailing byte":       "010000000000000000",
	} {
		data, _ := hex.DecodeString(text)
		if err := wire.Decode(data, new(record)); !errors.Is(err, wire.ErrMalformed) {
			t.Errorf("%s: error is %v, expected ErrMalformed", name, err)
		}
	}
	encoded := wire.Encode(&exampleRecord)
	for length := range encoded {
		if err := wire.Decode(encoded[:length], new(record)); !errors.Is(err, wire.ErrMalformed) {
			t.Errorf("prefix of %d bytes: error is %v, expected ErrMalformed", length, err)
		}
	}
}

// FuzzDecode checks that decoding never panics and accepts only canonical encodings.
func FuzzDecode(f *testing.F) {
	f.Add(wire.Encode(&exampleRecord))
	f.Add(wire.Encode(&record{}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var decoded record
		if wire.Decode(data, &decoded) == nil && !bytes.Equal(wire.Encode(&decoded), data) {
			t.Fatalf("%x decodes, but encodes as %x", data, wire.Encode(&decoded))
		}
	})
}
