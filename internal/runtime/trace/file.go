package trace

import (
	"bufio"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"
	"unique"
)

const (
	// FileSuffix ends the name of a trace file. That is gzip of fileHeader and one line per event, with
	// these fields between tabs: milliseconds since the previous line, node, kind, height and details.
	FileSuffix = ".trace.gz"
	fileHeader = "remint trace 1\n"
	fieldCount = 5

	probeInterval = 10 * time.Millisecond
	flushInterval = time.Second
)

// Event is one line of a trace file.
type Event struct {
	TimeMs int64
	Node   string
	Kind   Kind
	Height uint64
	// Details holds KEY=VALUE pairs, separated by spaces. Durations are in milliseconds.
	Details string
}

// GetDetail returns the value of key in Details, or "".
func (e *Event) GetDetail(key string) string {
	for pair := range strings.FieldsSeq(e.Details) {
		if name, value, _ := strings.Cut(pair, "="); name == key {
			return value
		}
	}
	return ""
}

// Writer writes a trace file. Its handlers are safe for concurrent use.
type Writer struct {
	file       *os.File
	compressor *gzip.Writer
	// mutex guards the buffer of lines, and is never held during I/O.
	mutex      sync.Mutex
	lines      []byte
	lastTimeMs int64
}

// CreateWriter creates a file in directory, with a unique name that starts with prefix.
func CreateWriter(directory, prefix string) (*Writer, error) {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, fmt.Errorf("create trace directory: %w", err)
	}
	file, err := os.CreateTemp(directory, prefix+".*"+FileSuffix)
	if err != nil {
		return nil, fmt.Errorf("create trace file: %w", err)
	}
	return &Writer{file: file, compressor: gzip.NewWriter(file), lines: []byte(fileHeader)}, nil
}

// WrapHandler returns a handler that writes events to w and passes other records to next. If nodeName is
// empty, the logger's attribute "node" names the node.
func (w *Writer) WrapHandler(next slog.Handler, nodeName string) slog.Handler {
	return slog.NewMultiHandler(next, handler{w, nodeName})
}

func (w *Writer) addRecord(nodeName string, record slog.Record) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.lines = fmt.Appendf(w.lines, "%d\t%s\t%s\t", record.Time.UnixMilli()-w.lastTimeMs, nodeName, record.Message)
	w.lastTimeMs = record.Time.UnixMilli()
	for attribute := range record.Attrs {
		switch {
		case attribute.Key == heightKey:
			w.lines = fmt.Appendf(w.lines, "%s\t", attribute.Value)
		case attribute.Value.Kind() == slog.KindDuration:
			w.lines = fmt.Appendf(w.lines, "%s=%d ", attribute.Key, attribute.Value.Duration().Milliseconds())
		default:
			w.lines = fmt.Appendf(w.lines, "%s ", attribute)
		}
	}
	w.lines = append(w.lines, '\n')
}

// Run flushes periodically and records the pauses of this process, until ctx ends. It then closes w.
func (w *Writer) Run(ctx context.Context, nodeName string) error {
	go func() {
		for ctx.Err() == nil {
			dueAt := time.Now().Add(probeInterval)
			time.Sleep(probeInterval)
			if delay := time.Since(dueAt); delay >= MinIncidentDuration {
				w.addRecord(nodeName, makeRecord(dueAt, ProcessPaused, 0, "duration", delay))
			}
		}
	}()
	for ticks := time.Tick(flushInterval); ; {
		select {
		case <-ctx.Done():
			return w.Close()
		case <-ticks:
			if err := w.flushLines(); err != nil {
				return errors.Join(err, w.file.Close())
			}
		}
	}
}

func (w *Writer) flushLines() error {
	w.mutex.Lock()
	lines := w.lines
	w.lines = nil
	w.mutex.Unlock()
	if _, err := w.compressor.Write(lines); err != nil {
		return err
	}
	return w.compressor.Flush()
}

// Close writes the remaining events and closes the file.
func (w *Writer) Close() error {
	return errors.Join(w.flushLines(), w.compressor.Close(), w.file.Close())
}

type handler struct {
	writer   *Writer
	nodeName string
}

func (h handler) Enabled(_ context.Context, level slog.Level) bool { return level == Level }
func (h handler) WithGroup(string) slog.Handler                    { return h }

func (h handler) Handle(_ context.Context, record slog.Record) error {
	h.writer.addRecord(h.nodeName, record)
	return nil
}

func (h handler) WithAttrs(attributes []slog.Attr) slog.Handler {
	for _, attribute := range attributes {
		if attribute.Key == "node" && h.nodeName == "" {
			h.nodeName = attribute.Value.String()
		}
	}
	return h
}

// ReadFile returns the events of a trace file, which may still be open or may have been cut off by a kill.
func ReadFile(path string) ([]Event, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	events, err := parseEvents(file)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return events, nil
	}
	return nil, fmt.Errorf("read trace %s: %w", path, err)
}

// parseEvents reads until an error, which is io.EOF for a complete file.
func parseEvents(input io.Reader) (events []Event, err error) {
	decompressor, err := gzip.NewReader(input)
	if err != nil {
		return nil, err
	}
	reader := bufio.NewReader(decompressor)
	if header, err := reader.ReadString('\n'); err != nil {
		return nil, err
	} else if header != fileHeader {
		return nil, fmt.Errorf("the first line is %.40q, expected %q", header, fileHeader)
	}
	for timeMs := int64(0); ; {
		line, err := reader.ReadString('\n')
		if err != nil {
			return events, err
		}
		fields := strings.SplitN(line, "\t", fieldCount)
		if len(fields) != fieldCount {
			return nil, fmt.Errorf("event %d has %d fields, expected %d", len(events), len(fields), fieldCount)
		}
		elapsedMs, timeErr := strconv.ParseInt(fields[0], 10, 64)
		height, heightErr := strconv.ParseUint(fields[3], 10, 64)
		if err := errors.Join(timeErr, heightErr); err != nil {
			return nil, fmt.Errorf("event %d: %w", len(events), err)
		}
		timeMs += elapsedMs
		events = append(events, Event{
			TimeMs: timeMs, Node: unique.Make(fields[1]).Value(), Kind: Kind(unique.Make(fields[2]).Value()), Height: height,
			Details: strings.Clone(strings.TrimSpace(fields[4])),
		})
	}
}
