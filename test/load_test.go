//go:build linux

package test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	// defaultRate is in transactions per second. One read follows every second transaction.
	defaultRate = 30
	// tradedCount is the number of accounts and serials among which items are traded.
	tradedCount = 6
	// dropPeriod is the number of transactions after which buyers move to a new drop.
	dropPeriod = 60
)

// traceLine is one JSON object of a trace.
type traceLine map[string]any

// loadSummary is the output of `remint load`.
type loadSummary struct {
	TransactionCount    int `json:"transaction_count"`
	SealedCount         int `json:"sealed_count"`
	RefusedCount        int `json:"refused_count"`
	TimeoutCount        int `json:"timeout_count"`
	ReadCount           int `json:"read_count"`
	UnansweredReadCount int `json:"unanswered_read_count"`
}

// load is a run of `remint load` whose trace may be a pipe, so that it lasts as long as a scenario needs.
type load struct {
	*process
	network     *network
	historyPath string
	input       io.WriteCloser
	output      bytes.Buffer
	stopTrace   context.CancelFunc
}

// startLoad offers random operations at rate until stop is called.
func (n *network) startLoad(rate int, flags ...string) *load {
	n.Helper()
	random := rand.New(rand.NewPCG(uint64(len(n.loads)), 0))
	return n.startTrace(func(ctx context.Context, trace io.Writer) {
		writeTimedTrace(ctx, trace, rate, func(index int) []traceLine { return makeRandomLines(random, index) })
	}, flags...)
}

// runTrace offers lines and waits for all of their answers.
func (n *network) runTrace(lines []traceLine, flags ...string) *load {
	n.Helper()
	l := n.startTrace(func(_ context.Context, trace io.Writer) {
		for _, line := range lines {
			_ = json.NewEncoder(trace).Encode(line) // stop reports an early exit of the reader.
		}
	}, flags...)
	l.stop()
	return l
}

func (n *network) startTrace(writeTrace func(context.Context, io.Writer), flags ...string) *load {
	n.Helper()
	l := n.startLoadCommand(append([]string{"--trace", "/dev/stdin"}, flags...)...)
	ctx, cancel := context.WithCancel(n.Context())
	l.stopTrace = cancel
	go func() {
		defer l.input.Close()
		writeTrace(ctx, l.input)
	}()
	return l
}

func (n *network) startLoadCommand(flags ...string) *load {
	n.Helper()
	l := &load{network: n, historyPath: n.getPath(fmt.Sprintf("history-%d.jsonl", len(n.loads))), stopTrace: func() {}}
	command := newCommand(context.Background(),
		append([]string{"load", "--dir", n.directory, "--history", l.historyPath, "--timeout", waitTimeout.String(), "--json"}, flags...)...)
	n.adaptCommand("", command)
	command.Stdout = &l.output
	var err error
	l.input, err = command.StdinPipe()
	require.NoError(n.T, err)
	l.process = startProcess(n.T, command, l.historyPath+".log")
	n.loads = append(n.loads, l)
	return l
}

// stop ends the trace and waits for the outstanding answers.
func (l *load) stop() loadSummary {
	n := l.network
	n.Helper()
	l.stopTrace()
	if code := l.waitForExit(n.T); code != 0 {
		n.Fatalf("remint load exited with code %d: %s", code, readFile(n.T, l.historyPath+".log"))
	}
	return decodeJSON[loadSummary](n.T, l.output.Bytes())
}

// historyRecord is one line of a history. Expected passes through from the trace.
type historyRecord struct {
	ID, Op, Status, Code, Expected string
	Account, Nonce                 int
	Value                          json.RawMessage
}

func (l *load) readHistory() (records []historyRecord) {
	for line := range bytes.Lines(readFile(l.network.T, l.historyPath)) {
		records = append(records, decodeJSON[historyRecord](l.network.T, line))
	}
	return records
}

// writeTimedTrace writes the lines of each index when it is due, until ctx ends or the reader exits.
func writeTimedTrace(ctx context.Context, trace io.Writer, rate int, makeLines func(index int) []traceLine) {
	encoder, startTime := json.NewEncoder(trace), time.Now()
	for index := 0; ctx.Err() == nil; index++ {
		dueTime := time.Duration(index) * time.Second / time.Duration(rate)
		time.Sleep(time.Until(startTime.Add(dueTime)))
		for _, line := range makeLines(index) {
			if line["at_ms"] = dueTime.Milliseconds(); encoder.Encode(line) != nil {
				return
			}
		}
	}
}

func makeRandomLines(random *rand.Rand, index int) []traceLine {
	drop := 1 + index/dropPeriod
	lines := []traceLine{makeRandomTransaction(random, drop)}
	if index%dropPeriod == 0 {
		lines[0] = traceLine{"op": "create_drop", "account": random.IntN(accountCount), "drop": drop, "supply": 10, "price": 70, "limit": 1, "royalty_bps": 500}
	}
	if index%2 == 0 {
		lines = append(lines, makeRandomRead(random, drop))
	}
	return lines
}

// makeRandomTransaction returns operations whose outcomes depend on their order: drop sells out,
// and a few accounts compete for a few items. One in five is submitted three times.
func makeRandomTransaction(random *rand.Rand, drop int) traceLine {
	line := traceLine{"account": random.IntN(tradedCount), "drop": 0, "serial": random.IntN(tradedCount)}
	switch choice := random.IntN(10); choice {
	case 0, 1, 2:
		line = traceLine{"op": "buy_drop", "account": random.IntN(4 * tradedCount), "drop": drop}
	case 3, 4:
		line = traceLine{"op": "transfer", "account": random.IntN(accountCount), "to": random.IntN(tradedCount), "amount": random.IntN(100)}
	case 5, 6:
		line["op"], line["price"] = "list_item", random.IntN(100)
	case 7:
		line["op"], line["max_price"] = "buy_item", random.IntN(150)
	case 8:
		line["op"], line["to"] = "transfer_item", random.IntN(tradedCount)
	default:
		line["op"] = "cancel_listing"
	}
	if random.IntN(5) == 0 {
		line["copies"] = 3
	}
	return line
}

func makeRandomRead(random *rand.Rand, drop int) traceLine {
	return []traceLine{
		{"op": "get_account", "account": random.IntN(tradedCount)},
		{"op": "get_item", "drop": 0, "serial": random.IntN(tradedCount)},
		{"op": "get_drop", "drop": drop},
	}[random.IntN(3)]
}
