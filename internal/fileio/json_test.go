package fileio

import (
	"encoding/json"
	"errors"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

type nestedSettings struct {
	settings
	Host    netip.Addr           `json:"host,omitzero"`
	Backups []settings           `json:"backups,omitempty"`
	Sites   map[string]*settings `json:"sites,omitempty"`
	Weights map[netip.Addr]int   `json:"weights,omitempty"`
}

// expectedErrors maps a text to a part of its error, which is empty for a valid text with port 7.
var expectedErrors = map[string]string{
	"\ufeff{\"port\": 7}\r\n":                  "",
	`{"port": 7, "host": null, "backups": []}`: "",
	"":                             "line 1: invalid JSON",
	"{\n\"port\": 7":               "line 2: invalid JSON: unexpected end",
	"{\n\"port\": 7,\n}\n":         "line 3: invalid JSON",
	"{\"port\": 7}\n{\"port\": 8}": "line 2: invalid JSON: invalid character '{' after top-level value",
	"{\"port\": 7,\n\"sites\": {\"\xfc\": {}}}": "line 2: invalid UTF-8",
	"{\n\"prot\": 7}":                    `line 2: unknown field "prot", expected one of [port host backups sites weights]`,
	`{"Port": 7}`:                        `unknown field "Port"`,
	"{\"port\": 7,\n\"port\": 8}":        `line 2: duplicate field "port"`,
	"{\n\"port\": \"7\"}":                `line 2: field "port": json: cannot unmarshal string`,
	"{\"port\": 7,\n\"host\": \"a\"}":    `line 2: field "host": ParseAddr`,
	`{"port": null}`:                     `field "port" is null`,
	`null`:                               "the top-level value is null",
	`{}`:                                 `required field "port"`,
	"{\"port\": 7, \"backups\": [\n{}]}": `line 2: the object lacks the required field "port"`,
	`{"port": 7, "sites": {"a": null}}`:  `field "a" is null`,

	`{"port": 7, "weights": {"::a": 1, "::B": 2}}`: "",
	`{"port": 7, "weights": {"::a": 1, "::A": 2}}`: `line 1: duplicate field "::A"`,
	`{"port": 7, "weights": {"a": 1}}`:             `line 1: the name of field "a": ParseAddr`,
}

func readSettings(t *testing.T, text string) (actual nestedSettings, _ error) {
	path := filepath.Join(t.TempDir(), "settings.json")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	err := ReadJSON(path, &actual)
	return actual, err
}

func TestReadJSON(t *testing.T) {
	if err := ReadJSON(filepath.Join(t.TempDir(), "missing"), new(settings)); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("missing file: error %v, expected ErrNotExist", err)
	}
	for text, expected := range expectedErrors {
		if actual, err := readSettings(t, text); expected != "" {
			require.ErrorContains(t, err, "settings.json: ")
			require.ErrorContains(t, err, expected)
		} else if err != nil || actual.Port != 7 {
			t.Errorf("%q: %+v and error %v, expected port 7", text, actual, err)
		}
	}
}

func TestUTF16NeedsAByteOrderMark(t *testing.T) {
	for _, byteOrder := range []unicode.Endianness{unicode.LittleEndian, unicode.BigEndian} {
		text, err := unicode.UTF16(byteOrder, unicode.UseBOM).NewEncoder().String(`{"port": 7}`)
		require.NoError(t, err)
		if actual, err := readSettings(t, text); err != nil || actual.Port != 7 {
			t.Errorf("%q: %+v and error %v, expected port 7", text, actual, err)
		}
		_, err = readSettings(t, text[2:])
		require.ErrorContains(t, err, "UTF-16 without a byte order mark")
	}
}

func FuzzDecodeJSON(f *testing.F) {
	for text := range expectedErrors {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var decoded nestedSettings
		if err := DecodeJSON("file", data, &decoded); err != nil {
			if !strings.HasPrefix(err.Error(), "decode file: line ") {
				t.Fatalf("error %q names no line", err)
			}
			return
		}
		encoded, err := json.Marshal(decoded)
		require.NoError(t, errors.Join(err, DecodeJSON("file", encoded, new(nestedSettings))))
	})
}
