package history

import (
	"fmt"
	"slices"
)

// maxViolationCount bounds Report.Violations, apart from the first of each kind. One lost or wrong
// outcome usually causes many more, which must not hide it.
const maxViolationCount = 20

// Kind is the rule that a violation breaks.
type Kind string

// The kinds of violations.
const (
	InvalidRecord   Kind = "invalid_record"
	WrongOutcome    Kind = "wrong_outcome"
	RepeatedEffect  Kind = "repeated_effect"
	Oversell        Kind = "oversell"
	FundsChanged    Kind = "funds_changed"
	LostOutcome     Kind = "lost_outcome"
	FalseRejection  Kind = "false_rejection"
	WrongRead       Kind = "wrong_read"
	StaleRead       Kind = "stale_read"
	DivergentExport Kind = "divergent_export"
)

// Violation is one broken rule, and the line of an input that shows it.
type Violation struct {
	Kind       Kind   `json:"kind"`
	Path       string `json:"path"`
	LineNumber int    `json:"line"`
	Message    string `json:"message"`
}

func (v Violation) String() string {
	return fmt.Sprintf("%s:%d: %s: %s", v.Path, v.LineNumber, v.Kind, v.Message)
}

// Report is the result of Check.
type Report struct {
	// LastHeight, TransactionCount, ExecutedCount and FeePool describe the replayed export.
	LastHeight       uint64 `json:"last_height"`
	TransactionCount int    `json:"transaction_count"`
	ExecutedCount    int    `json:"executed_count"`
	FeePool          uint64 `json:"fee_pool"`
	// OutcomeCount and ReadCount count the answers in the histories that were compared with the export.
	OutcomeCount   int `json:"outcome_count"`
	ReadCount      int `json:"read_count"`
	ViolationCount int `json:"violation_count"`
	// Violations has the first violations that were found, and the first of each kind.
	Violations []Violation `json:"violations,omitempty"`
}

type position struct {
	path       string
	lineNumber int
}

func (r *Report) addViolation(kind Kind, source position, format string, arguments ...any) {
	r.ViolationCount++
	if len(r.Violations) < maxViolationCount || !slices.ContainsFunc(r.Violations, func(v Violation) bool { return v.Kind == kind }) {
		r.Violations = append(r.Violations, Violation{kind, source.path, source.lineNumber, fmt.Sprintf(format, arguments...)})
	}
}
