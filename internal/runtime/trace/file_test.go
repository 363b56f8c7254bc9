package trace

import (
	"bytes"
	"compress/gzip"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type fixedSource struct{ logger *slog.Logger }

func (fixedSource) Now() time.Time         { return time.UnixMilli(5000) }
func (s fixedSource) Logger() *slog.Logger { return s.logger }

func TestEventsGoToTheFileAndOtherRecordsToTheLog(t *testing.T) {
	writer, err := CreateWriter(t.TempDir(), "test")
	require.NoError(t, err)
	var log bytes.Buffer
	textHandler := slog.NewTextHandler(&log, &slog.HandlerOptions{Level: slog.LevelDebug})
	require.False(t, IsEnabled(fixedSource{slog.New(textHandler)}))

	source := fixedSource{slog.New(writer.WrapHandler(textHandler, "")).With("node", "executor-3")}
	Record(source, Drawn, 7)
	source.logger.Debug("unrelated")
	RecordAt(source, time.UnixMilli(4200), SlowSync, 0, "store", "batches", "duration", 31*time.Millisecond)
	expected := []Event{{5000, "executor-3", Drawn, 7, ""}, {4200, "executor-3", SlowSync, 0, "store=batches duration=31"}}
	for _, finish := range []func() error{writer.flushLines, writer.Close} {
		require.NoError(t, finish())
		events, err := ReadFile(writer.file.Name())
		require.NoError(t, err)
		require.Equal(t, expected, events)
	}
	require.Equal(t, "31", expected[1].GetDetail("duration"))
	require.Contains(t, log.String(), "unrelated")
	require.NotContains(t, log.String(), string(Drawn))
}

func compressText(t *testing.T, text string) *bytes.Buffer {
	var compressed bytes.Buffer
	compressor := gzip.NewWriter(&compressed)
	_, err := compressor.Write([]byte(text))
	require.NoError(t, err)
	require.NoError(t, compressor.Close())
	return &compressed
}

func TestReadFileNamesTheDefect(t *testing.T) {
	for text, expected := range map[string]string{
		"remint trace 2\n":                  "the first line",
		fileHeader + "1\tnode\n":            "has 2 fields",
		fileHeader + "1\tnode\tkind\tx\t\n": "invalid syntax",
	} {
		path := filepath.Join(t.TempDir(), "test"+FileSuffix)
		require.NoError(t, os.WriteFile(path, compressText(t, text).Bytes(), 0o600))
		_, err := ReadFile(path)
		require.ErrorContains(t, err, expected)
	}
}

func FuzzParseEvents(f *testing.F) {
	f.Add("5\tgateway-0\tanswered\t3\tchunk=1 \n")
	f.Fuzz(func(t *testing.T, lines string) {
		events, _ := parseEvents(compressText(t, fileHeader+lines))
		require.LessOrEqual(t, len(events), len(lines)/fieldCount)
	})
}
