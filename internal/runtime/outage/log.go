package outage

import (
	"log/slog"
	"reflect"
	"time"

	"github.com/remint/remint/internal/protocol"
)

const (
	logRepeatInterval = time.Minute
	maxLoggedNodes    = 32
)

// stallLog logs each change of the stalls, and repeats them while they last.
type stallLog struct {
	logger   *slog.Logger
	stalls   []protocol.Stall
	loggedAt time.Time
}

func (l *stallLog) recordStalls(stalls []protocol.Stall) {
	if reflect.DeepEqual(stalls, l.stalls) && time.Since(l.loggedAt) < logRepeatInterval {
		return
	}
	if len(stalls) == 0 && len(l.stalls) > 0 {
		l.logger.Info("the stall has ended")
	}
	for _, stall := range stalls {
		l.logger.Warn(stall.Message, "stage", stall.Stage, "missing", stall.Missing[:min(len(stall.Missing), maxLoggedNodes)])
	}
	l.stalls, l.loggedAt = stalls, time.Now()
}
