package fileio

import (
	"errors"
	"os"
	"path/filepath"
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
