package outage

import (
	"log/slog"
	"reflect"
	"slices"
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

// absenceLog warns of the members that have been absent for logRepeatInterval, which no restart takes.
type absenceLog struct {
	logger *slog.Logger
	// nodes holds the members that every check since checkedAt has found absent.
	nodes     []protocol.MissingNode
	checkedAt time.Time
}

func (l *absenceLog) recordAbsences(absent []protocol.MissingNode) {
	l.nodes = slices.DeleteFunc(l.nodes, func(node protocol.MissingNode) bool { return !slices.Contains(absent, node) })
	if len(l.nodes) > 0 && time.Since(l.checkedAt) < logRepeatInterval {
		return
	}
	if len(l.nodes) > 0 {
		l.logger.Warn("members are absent", "count", len(l.nodes),
			"absent", l.nodes[:min(len(l.nodes), maxLoggedNodes)])
	}
	l.nodes, l.checkedAt = slices.Clone(absent), time.Now()
}
