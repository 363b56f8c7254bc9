package fileio

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

type settings struct {
	Port int `json:"port"`
}

func TestWriteJSONReplacesContentAndMode(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "settings.json")
	if err := errors.Join(WriteJSON(path, settings{12345}, 0o600), os.Chmod(path, 0o644), WriteJSON(path, settings{2}, 0o600)); err != nil {
		t.Fatal(err)
	}
	if err := WriteJSON(path, make(chan int), 0o600); err == nil {
		t.Error("WriteJSON accepted a channel, expected an error")
	}
	var actual settings
	if err := ReadJSON(path, &actual); err != nil || actual.Port != 2 {
		t.Errorf("ReadJSON = %+v, %v, expected port 2", actual, err)
	}
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("Stat = %v, %v, expected mode 0600", info, err)
	}
	if entries, err := os.ReadDir(directory); err != nil || len(entries) != 1 {
		t.Errorf("ReadDir = %v, %v, expected no temporary file", entries, err)
	}
}

func TestReadJSON(t *testing.T) {
	path := filepath.Join(t.TempDir(), "settings.json")
	if err := ReadJSON(path, new(settings)); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("missing file: error %v, expected ErrNotExist", err)
	}
	for text, expectedError := range map[string]string{
		"\ufeff{\"port\": 7}\r\n": "",
		`{"prot": 7}`:             `unknown field "prot"`,
		`{"port": "7"}`:           "port",
		`{"port": 7`:              "EOF",
		`{"port": 7}{"port": 8}`:  "after the first JSON value",
	} {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		var actual settings
		switch err := ReadJSON(path, &actual); {
		case expectedError == "" && (err != nil || actual.Port != 7):
			t.Errorf("%q: %+v and error %v, expected port 7", text, actual, err)
		case expectedError != "" && (err == nil || !strings.Contains(err.Error(), path) || !strings.Contains(err.Error(), expectedError)):
			t.Errorf("%q: error %v, expected the path and %q", text, err, expectedError)
		}
	}
}
