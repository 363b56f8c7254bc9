package launch

import (
	"fmt"
	"io"
	"log/slog"
	"os"
	"sync"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/protocol/peer"
)

// processLog is the standard error of a node.
type processLog struct {
	// mutex is held during each write, and by exitProcess until the exit.
	mutex   sync.Mutex
	options Options
	name    string
}

// makeLogName names a gateway or worker by the first bytes of nodeKey, because only members have an index.
func makeLogName(self peer.ID, nodeKey eddsa.PublicKey) string {
	if self.Role < peer.Gateway {
		return self.String()
	}
	return fmt.Sprintf("%s-%x", self.Role, nodeKey[:4])
}

func (l *processLog) Write(line []byte) (int, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return os.Stderr.Write(line)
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
	l.mutex.Lock()
	l.newLogger(os.Stderr).Error("stopping after a storage failure", "error", err.Error())
	os.Exit(1)
}
