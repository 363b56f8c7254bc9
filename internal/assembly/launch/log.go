package launch

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"os"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/logqueue"
)

// processLog is the standard error of a node.
type processLog struct {
	options Options
	name    string
	// reportedCount is the number of dropped lines that the log has mentioned.
	reportedCount atomic.Uint64
}

// makeLogName names a gateway or worker by the first bytes of nodeKey, because only members have an index.
func makeLogName(self peer.ID, nodeKey eddsa.PublicKey) string {
	if self.Role < peer.Gateway {
		return self.String()
	}
	return fmt.Sprintf("%s-%x", self.Role, nodeKey[:4])
}

// Write never waits for the log's reader. It first reports any gap in the log.
func (l *processLog) Write(line []byte) (int, error) {
	if droppedCount := logqueue.Stderr.CountDroppedLines(); l.reportedCount.Swap(droppedCount) != droppedCount {
		l.newLogger(logqueue.Stderr).Warn("standard error has not accepted every log line", "total_dropped_lines", droppedCount)
	}
	return logqueue.Stderr.Write(line)
}

func newDroppedLinesCounter() prometheus.Collector {
	options := prometheus.CounterOpts{Name: "remint_log_dropped_lines_total", Help: "Log lines that standard error did not accept."}
	return prometheus.NewCounterFunc(options, func() float64 { return float64(logqueue.Stderr.CountDroppedLines()) })
}

func (l *processLog) newLogger(output io.Writer) *slog.Logger {
	handlerOptions := &slog.HandlerOptions{Level: l.options.LogLevel}
	var handler slog.Handler = slog.NewTextHandler(output, handlerOptions)
	if l.options.LogJSON {
		handler = slog.NewJSONHandler(output, handlerOptions)
	}
	return slog.New(handler).With("node", l.name)
}

// exitProcess logs the storage failure err as the last line and exits with status 1. An orderly stop
// would wait for the failed store, and every role recovers from a crash.
func (l *processLog) exitProcess(err error) {
	var line bytes.Buffer
	l.newLogger(&line).Error("stopping after a storage failure", "error", err.Error())
	logqueue.Stderr.Close(line.Bytes())
	os.Exit(1)
}
