package gateway

import (
	"cmp"
	"fmt"
)

// IsReady reports whether the gateway has caught up, and publishes that to concurrent readers.
func (l *sealedLedger) IsReady() bool {
	var err error
	if !l.replica.IsReady() || !l.index.IsCurrent() {
		err = ErrNotReady
		if cause := l.replica.CheckNetwork(); cause != nil {
			err = fmt.Errorf("%w: %w", ErrNotReady, cause)
		}
	}
	l.readinessErr.Store(&err)
	return err == nil
}

// checkCaughtUp returns nil if IsReady last returned true, or else ErrNotReady with its cause. It is safe for concurrent use.
func (l *sealedLedger) checkCaughtUp() error { return *l.readinessErr.Load() }

// CheckReady returns nil if the gateway has caught up, does not lag, and holds its history, of which it has no last copy (I15).
// It serves the latest state earlier, as soon as IsReady holds.
func (l *sealedLedger) CheckReady() error {
	if !l.IsReady() {
		return l.checkCaughtUp()
	}
	// The reasons for which a gateway still serves come last.
	return cmp.Or(l.replica.CheckLag(), l.replica.CheckHistory(), l.index.CheckComplete(),
		l.replica.CheckAncestry(), l.replica.CheckArchive(), l.replica.CheckCopies())
}
