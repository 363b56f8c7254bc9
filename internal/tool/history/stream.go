package history

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"os"
	"runtime"

	"github.com/remint/remint/internal/fileio"
)

const (
	// segmentBytes is the unit of parallel parsing, and the longest line.
	segmentBytes = 1 << 20
	// maxParserCount is enough to keep the one goroutine that visits records busy.
	maxParserCount = 8
)

// segment is the records of consecutive lines. If err is set, it applies to the next line.
type segment struct {
	records []Record
	err     error
}

// ReadRecords calls visit with each line of the file at path, in order, while later lines are
// parsed in parallel.
func ReadRecords(path string, visit func(record *Record, lineNumber int)) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	pending := make(chan chan segment, min(runtime.GOMAXPROCS(0), maxParserCount))
	stopped := make(chan struct{})
	defer close(stopped)
	go startParsers(fileio.NewTextReader(file), pending, stopped)

	lineNumber := 1
	for result := range pending {
		parsed := <-result
		for index := range parsed.records {
			visit(&parsed.records[index], lineNumber)
			lineNumber++
		}
		if parsed.err != nil {
			return fmt.Errorf("%s line %d: %w", path, lineNumber, parsed.err)
		}
	}
	return nil
}

// startParsers starts a goroutine for each segment of reader, and sends its result channel to pending.
func startParsers(reader io.Reader, pending chan<- chan segment, stopped <-chan struct{}) {
	defer close(pending)
	scanner := bufio.NewScanner(reader)
	scanner.Buffer(make([]byte, segmentBytes), segmentBytes)
	scanner.Split(splitWholeLines)
	for hasText := true; hasText; {
		result := make(chan segment, 1)
		if hasText = scanner.Scan(); hasText {
			text := bytes.Clone(scanner.Bytes())
			go func() { result <- parseSegment(text) }()
		} else {
			result <- segment{err: scanner.Err()}
		}
		select {
		case pending <- result:
		case <-stopped:
			return
		}
	}
}

// splitWholeLines is a bufio.SplitFunc whose token is all complete lines of data.
func splitWholeLines(data []byte, atEOF bool) (int, []byte, error) {
	end := bytes.LastIndexByte(data, '\n') + 1
	if atEOF {
		end = len(data)
	}
	if end == 0 {
		return 0, nil, nil
	}
	return end, data[:end], nil
}

func parseSegment(text []byte) segment {
	records := make([]Record, 0, bytes.Count(text, []byte("\n"))+1)
	for line := range bytes.Lines(text) {
		records = append(records, Record{})
		last := len(records) - 1
		if err := records[last].parse(bytes.TrimSpace(line)); err != nil {
			return segment{records: records[:last], err: err}
		}
	}
	return segment{records: records}
}
