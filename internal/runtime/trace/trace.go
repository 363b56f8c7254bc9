// Package trace records when each height passes each stage of the pipeline, for `remint trace`.
//
// An event is a log record below the debug level, so it costs one call unless the logger has a Writer.
package trace

import (
	"context"
	"log/slog"
	"time"
)

// Level is the log level of events.
const Level = slog.LevelDebug - 4

const heightKey = "height"

// Kind names what an event records.
type Kind string

// The stages of a height, in the order of the pipeline.
const (
	Arrived          Kind = "arrived"
	Proposed         Kind = "proposed"
	ProposalReceived Kind = "proposal_received"
	ProposalVerified Kind = "proposal_verified"
	NotarizeVote     Kind = "notarize_vote"
	Notarized        Kind = "notarized"
	Finalized        Kind = "finalized"
	BlockReceived    Kind = "block_received"
	ExecutionStarted Kind = "execution_started"
	Executed         Kind = "executed"
	SupplyOffered    Kind = "supply_offered"
	ResultSigned     Kind = "result_signed"
	ResultQuorum     Kind = "result_quorum"
	DrawShared       Kind = "draw_shared"
	Drawn            Kind = "drawn"
	ChunkReceived    Kind = "chunk_received"
	ChunkAnswered    Kind = "chunk_answered"
	ChunksPassed     Kind = "chunks_passed"
	Approved         Kind = "approved"
	SealVote         Kind = "seal_vote"
	Sealed           Kind = "sealed"
	Answered         Kind = "answered"
)

// The incidents, which may explain a late height. Those of a process or a view have height 0.
const (
	CertificateMissing Kind = "certificate_missing"
	LeaderRejected     Kind = "leader_rejected"
	NullifyVote        Kind = "nullify_vote"
	BlockAbandoned     Kind = "block_abandoned"
	Widened            Kind = "widened"
	ProcessPaused      Kind = "process_paused"
	SlowSync           Kind = "slow_sync"
)

// MinIncidentDuration is the shortest pause or sync that is recorded.
const MinIncidentDuration = 25 * time.Millisecond

// Source is the part of a node.Env that recording needs.
type Source interface {
	Now() time.Time
	Logger() *slog.Logger
}

// IsEnabled reports whether source records events.
func IsEnabled(source Source) bool { return source.Logger().Enabled(context.Background(), Level) }

// Record records an event at the current time. details alternates keys and values, as in slog.
func Record(source Source, kind Kind, height uint64, details ...any) {
	if IsEnabled(source) {
		RecordAt(source, source.Now(), kind, height, details...)
	}
}

// RecordAt is Record for an event at eventTime.
func RecordAt(source Source, eventTime time.Time, kind Kind, height uint64, details ...any) {
	if IsEnabled(source) {
		// The handler of a Writer returns no error.
		_ = source.Logger().Handler().Handle(context.Background(), makeRecord(eventTime, kind, height, details...))
	}
}

func makeRecord(eventTime time.Time, kind Kind, height uint64, details ...any) slog.Record {
	record := slog.NewRecord(eventTime, Level, string(kind), 0)
	record.AddAttrs(slog.Uint64(heightKey, height))
	record.Add(details...)
	return record
}
