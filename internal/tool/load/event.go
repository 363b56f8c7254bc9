package load

import (
	"fmt"
	"iter"
	"time"

	"github.com/remint/remint/client"
)

// The names of the reads in traces and histories.
const (
	getAccount = "get_account"
	getItem    = "get_item"
	getDrop    = "get_drop"
)

// event is one scheduled transaction or read.
type event struct {
	// dueTime counts from the start of the schedule.
	dueTime time.Duration
	account uint64
	// readName is empty for a transaction. A read uses only the Drop and Serial of operation.
	readName  string
	operation client.Operation
	copyCount int
	// sponsor, if not nil, is the account that pays the fee.
	sponsor *uint64
	// sponsorKey, if not nil, replaces the sponsor's development key.
	sponsorKey *client.PrivateKey
	// steps holds the operations of an atomic transaction.
	steps []client.Operation
	// hasPublicKey is set if the trace line has a public_key, which may be zero.
	hasPublicKey bool
	// isOutsideDrop marks the background traffic of a workload that has a hot drop.
	isOutsideDrop bool
	// opensPack marks a purchase whose buyer then opens and delivers the pack.
	opensPack bool
	// line is the trace line without its closing brace, or nil in a workload.
	line []byte
}

// schedule yields events in order of dueTime, and ends after an error.
type schedule = iter.Seq2[event, error]

func (e *event) isRead() bool { return e.readName != "" }

func (e *event) makeQuery() client.Query {
	switch e.readName {
	case getItem:
		return client.QueryItem(e.operation.Drop, e.operation.Serial)
	case getDrop:
		return client.QueryDrop(e.operation.Drop)
	}
	return client.QueryAccount(e.account)
}

// visitReadFields calls visit with the JSON name and address of each argument of a read.
func (e *event) visitReadFields(visit func(name string, value *uint64)) {
	switch e.readName {
	case getAccount:
		visit("account", &e.account)
	case getItem:
		visit("drop", &e.operation.Drop)
		visit("serial", &e.operation.Serial)
	case getDrop:
		visit("drop", &e.operation.Drop)
	}
}

// appendLine appends e as a trace line without the closing brace.
func (e *event) appendLine(buffer []byte) []byte {
	if e.line != nil {
		return append(buffer, e.line...)
	}
	buffer = fmt.Appendf(buffer, `{"at_ms":%.3f,`, toMilliseconds(e.dueTime))
	if e.isRead() {
		buffer = fmt.Appendf(buffer, `"op":%q`, e.readName)
		e.visitReadFields(func(name string, value *uint64) { buffer = fmt.Appendf(buffer, `,%q:%d`, name, *value) })
		return buffer
	}
	buffer = e.operation.AppendJSONFields(fmt.Appendf(buffer, `"account":%d,`, e.account))
	if e.sponsor != nil {
		buffer = fmt.Appendf(buffer, `,"sponsor":%d`, *e.sponsor)
	}
	if e.copyCount > 1 {
		buffer = fmt.Appendf(buffer, `,"copies":%d`, e.copyCount)
	}
	return buffer
}

func toMilliseconds(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1000 }
