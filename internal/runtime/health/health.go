// Package health defines the one scale on which a node rates itself.
//
// A role's CheckReady returns nil or a reason, and that reason has a Level. Every consumer compares the level with a threshold:
//
//	Consumer                                              Requires
//	any answer to a peer's query (package outage)         above Hung
//	a consensus node's heartbeat, a change of its role    above Abstaining
//	a consensus node's report of absent members           above Stale
//	/servingz, a peer's /readyz, any other change         at least Serving
//	the node's own /readyz                                Ready
//
// To add a condition, return its error from CheckReady, before those of higher levels.
package health

import "errors"

// Level says how much of its work a node does. A higher one is better.
type Level uint8

const (
	// Hung is the level of a node whose event loop or disk does not respond. To its peers, it is down.
	Hung Level = iota
	// Abstaining is that of a consensus node that omits some kind of vote.
	Abstaining
	// Stale is that of a voting consensus node without a recent block: it is cut off, or ordering has stalled.
	Stale
	// CatchingUp is that of a node that lacks data or a connection for its work. It is the level of an unmarked reason.
	CatchingUp
	// Serving is that of a node that does its work, but must not be stopped or emptied yet.
	Serving
	// Ready is that of a node that meets its own part of I15.
	Ready
)

type markedError struct {
	error
	level Level
}

func (e *markedError) Unwrap() error { return e.error }

// MarkError returns reason with level and an unchanged message, or nil if reason is nil.
func MarkError(level Level, reason error) error {
	if reason == nil {
		return nil
	}
	return &markedError{reason, level}
}

// GetLevel returns the level of a node that gives reason for not being ready. The outermost mark applies.
func GetLevel(reason error) Level {
	if reason == nil {
		return Ready
	}
	if marked, isMarked := errors.AsType[*markedError](reason); isMarked {
		return marked.level
	}
	return CatchingUp
}
