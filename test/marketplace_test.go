//go:build linux

package test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDemo(t *testing.T) {
	directory, basePort := reserveResources(t, 2)
	command := newSupervisorCommand("demo", "--base-port", strconv.Itoa(basePort), "--rate", "40", "--duration", "3s")
	command.Env = append(os.Environ(), "TMPDIR="+directory)
	logPath := directory + "/demo.log"
	code := startProcess(t, command, logPath).waitForExit(t)
	if output := readFile(t, logPath); code != 0 || !bytes.Contains(output, []byte("audit passed")) {
		t.Fatalf("exit code %d and output:\n%s\nexpected 0 and a passed audit", code, output)
	}
	if entries, _ := os.ReadDir(directory); len(entries) != 1 {
		t.Fatalf("%s has the entries %v, expected only the log", directory, entries)
	}
}

func TestDemoCleansUpAfterItsReaderExits(t *testing.T) {
	directory, basePort := reserveResources(t, 2)
	command := newSupervisorCommand("demo", "--base-port", strconv.Itoa(basePort), "--rate", "40", "--duration", "1s")
	command.Env = append(os.Environ(), "TMPDIR="+directory)
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	command.Stdout = writer
	demo := startProcess(t, command, directory+"/demo.log")
	require.NoError(t, writer.Close())
	_, err = reader.Read(make([]byte, 1))
	require.NoError(t, errors.Join(err, reader.Close()))

	require.Equal(t, 1, demo.waitForExit(t))
	require.Contains(t, string(readFile(t, directory+"/demo.log")), "broken pipe")
	require.ErrorIs(t, syscall.Kill(-command.Process.Pid, 0), syscall.ESRCH, "a node of the process group is still running")
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, entries, 1, "only the log may remain")
}

// smallOrderKey is a public key for which anybody can sign.
var smallOrderKey = strings.Repeat("00", 32)

// operationStages holds, for each stage, lines that are independent of each other. Each is the
// expected status and code, or value, and then the trace's fields. Account 200 is the created one.
var operationStages = []string{`
	ok                          "op":"transfer","account":1,"to":2,"amount":500,"copies":3
	ok                          "op":"transfer","account":3,"to":3,"amount":999999
	ok                          "op":"transfer","account":4,"to":5,"amount":999998
	ok                          "op":"transfer","account":6,"to":5,"amount":999999
	ok                          "op":"transfer","account":19,"to":5,"amount":999998
	failed:unknown_recipient    "op":"transfer","account":7,"to":9999,"amount":1
	failed:insufficient_funds   "op":"transfer","account":7,"to":7,"amount":18446744073709551615
	ok                          "op":"create_account","account":8
	ok                          "op":"rotate_key","account":9
	ok                          "op":"create_drop","account":10,"drop":1,"supply":2,"price":100,"limit":1,"royalty_bps":250,"metadata":"first \"edition\""
	ok                          "op":"create_drop","account":10,"drop":2,"supply":1,"price":0,"limit":0,"royalty_bps":0,"start_time_ms":18446744073709551615
	failed:invalid_argument     "op":"create_drop","account":11,"drop":3,"supply":0,"price":1,"limit":0,"royalty_bps":0
	failed:invalid_argument     "op":"create_drop","account":11,"drop":3,"supply":1,"price":1,"limit":0,"royalty_bps":10001
	failed:drop_exists          "op":"create_drop","account":11,"drop":0,"supply":1,"price":1,"limit":0,"royalty_bps":0
	failed:unknown_drop         "op":"buy_drop","account":12,"drop":4
	failed:sold_out             "op":"buy_drop","account":12,"drop":0
`, `
	ok                          "op":"buy_drop","account":12,"drop":1,"copies":2
	failed:not_started          "op":"buy_drop","account":13,"drop":2
	failed:over_max_price       "op":"buy_drop","account":13,"drop":1,"max_price":0
	failed:unknown_drop         "op":"buy_drop","account":13,"drop":1,"max_price":100,"creator":0
	failed:invalid_argument     "op":"rotate_key","account":13,"public_key":"` + smallOrderKey + `"
	failed:insufficient_funds   "op":"buy_drop","account":4,"drop":1
	skipped:cannot_pay_fee      "op":"transfer","account":6,"to":1,"amount":0
	skipped:unknown_account     "op":"transfer","account":9999,"to":1,"amount":0
	ok                          "op":"transfer","account":9,"to":200,"amount":10
	failed:unknown_item         "op":"list_item","account":14,"drop":2,"serial":0,"price":1
	failed:not_owner            "op":"list_item","account":14,"drop":0,"serial":15,"price":1
	ok                          "op":"list_item","account":16,"drop":0,"serial":16,"price":30
	ok                          "op":"list_item","account":17,"drop":0,"serial":17,"price":30
`, `
	failed:over_limit           "op":"buy_drop","account":12,"drop":1
	ok                          "op":"list_item","account":12,"drop":1,"serial":0,"price":1001
	ok                          "op":"transfer","account":200,"to":1,"amount":4
	ok                          "op":"cancel_listing","account":16,"drop":0,"serial":16
	failed:unknown_item         "op":"cancel_listing","account":14,"drop":2,"serial":0
	failed:not_owner            "op":"cancel_listing","account":14,"drop":0,"serial":15
	failed:not_listed           "op":"cancel_listing","account":14,"drop":0,"serial":14
	failed:unknown_item         "op":"buy_item","account":18,"drop":2,"serial":0,"max_price":1
	failed:not_listed           "op":"buy_item","account":18,"drop":0,"serial":15,"max_price":1
	failed:over_max_price       "op":"buy_item","account":18,"drop":0,"serial":17,"max_price":29
	failed:insufficient_funds   "op":"buy_item","account":19,"drop":0,"serial":17,"max_price":30
`, `
	ok                          "op":"buy_item","account":20,"drop":1,"serial":0,"max_price":2000
	ok                          "op":"transfer_item","account":17,"drop":0,"serial":17,"to":21
	failed:unknown_item         "op":"transfer_item","account":14,"drop":2,"serial":0,"to":1
	failed:not_owner            "op":"transfer_item","account":14,"drop":0,"serial":15,"to":1
	failed:unknown_recipient    "op":"transfer_item","account":14,"drop":0,"serial":14,"to":9999
`, `
	{"balance":1000500}         "op":"get_account","account":2
	{"balance":1000123}         "op":"get_account","account":10
	{"balance":1000871}         "op":"get_account","account":12
	{"balance":5}               "op":"get_account","account":200
	null                        "op":"get_account","account":201
	{"owner":20,"price":null}   "op":"get_item","drop":1,"serial":0
	{"owner":21,"price":null}   "op":"get_item","drop":0,"serial":17
	null                        "op":"get_item","drop":1,"serial":1
	null                        "op":"get_drop","drop":3
`}

// runStages requires the expected answer to each line of stages, which have the form of operationStages.
func (n *network) runStages(stages ...string) {
	n.Helper()
	for _, stage := range stages {
		var lines []traceLine
		for text := range strings.Lines(strings.TrimSpace(stage)) {
			expected, fields, _ := strings.Cut(strings.TrimSpace(text), " ")
			line := traceLine{"at_ms": 0, "expected": expected}
			for name, value := range decodeJSON[map[string]json.RawMessage](n.T, []byte("{"+fields+"}")) {
				line[name] = value
			}
			lines = append(lines, line)
		}
		records := n.runTrace(lines).readHistory()
		if len(records) != len(lines) {
			n.Fatalf("the history has %d records, expected %d", len(records), len(lines))
		}
		for _, record := range records {
			if actual := strings.TrimSuffix(record.Status+":"+record.Code, ":") + string(record.Value); actual != record.Expected {
				n.Errorf("%s of account=%d has the answer %s, expected %s", record.Op, record.Account, actual, record.Expected)
			}
		}
	}
}

func TestMintAndBurnInTraces(t *testing.T) {
	n := startNetwork(t, small, nil)
	n.runStages(`
		ok                        "op":"create_drop","account":10,"drop":1,"supply":2,"price":100,"limit":1,"royalty_bps":0
		ok                        "op":"burn_item","account":0,"drop":0,"serial":0
		failed:not_owner          "op":"burn_item","account":11,"drop":0,"serial":12
	`, `
		ok                        "op":"mint_item","account":10,"drop":1,"to":11,"copies":3
		failed:not_creator        "op":"mint_item","account":11,"drop":1,"to":11
	`, `
		ok                        "op":"burn_item","account":11,"drop":1,"serial":0
		ok                        "op":"mint_item","account":10,"drop":1,"to":11
	`, `
		failed:sold_out           "op":"mint_item","account":10,"drop":1,"to":11
		failed:unknown_item       "op":"burn_item","account":11,"drop":1,"serial":0
		null                      "op":"get_item","drop":0,"serial":0
		null                      "op":"get_item","drop":1,"serial":0
		{"owner":11,"price":null} "op":"get_item","drop":1,"serial":1
	`)
	n.checkPromises()
	for _, list := range []struct {
		arguments string
		lineCount int
	}{
		{"items 0", 0}, {"items 11", 2}, {"items 11 --drop 1", 1}, {"items 0 --height 0", 1}, {"item-history 1 0", 2}, {"item-history 0 0", 1},
		{"sales 0", 0},
	} {
		arguments := append(strings.Fields("wallet "+list.arguments), "--dir", n.directory, "--json")
		if output := runCommand(t, arguments...); bytes.Count(output, []byte(`"serial"`)) != list.lineCount {
			t.Errorf("wallet %s prints %s, expected %d rows", list.arguments, output, list.lineCount)
		}
	}
}

func TestEveryOperationAndFailureCode(t *testing.T) {
	n := startNetwork(t, small, nil)
	n.runStages(operationStages...)
	n.checkPromises()
	for index, url := range n.Gateways {
		output := runCommand(t, "get", "account", "2", "--dir", n.directory, "--gateway", url, "--height", "0", "--json")
		if expected := `{"height":0,"value":{"balance":1000000}}`; strings.TrimSpace(string(output)) != expected {
			t.Errorf("gateway-%d answers %s, expected %s", index, output, expected)
		}
	}
	unsealedHeight := strconv.Itoa(math.MaxInt32)
	if output, err := tryCommand(t.Context(), "get", "account", "2", "--dir", n.directory, "--height", unsealedHeight, "--timeout", "1s"); err == nil {
		t.Errorf("a read at height=%s has the answer %s, expected an error", unsealedHeight, output)
	}
}

func TestBuiltInWorkloads(t *testing.T) {
	n := startNetwork(t, small, nil)
	for _, workload := range []string{"drop", "sell-out", "market", "moving-hot-keys", "contested", "hot-sender", "uniform"} {
		l := n.startLoadCommand("--workload", workload, "--rate", "40", "--read-rate", "10", "--duration", "1s", "--copies", "2")
		if summary := l.stop(); summary.SealedCount != 40 || summary.ReadCount != 10 || summary.UnansweredReadCount != 0 {
			t.Errorf("workload=%s: %+v, expected 40 sealed transactions and 10 answered reads", workload, summary)
		}
	}
	n.checkSafety()
}

// The other scenarios rely on the history check, so it must reject altered copies of real output.
func TestHistoryCheckRejectsAlteredOutput(t *testing.T) {
	n := startNetwork(t, small, nil)
	l := n.startLoad(defaultRate)
	n.requireSealing()
	n.checkPromises()
	export, history := string(readFile(t, n.getPath("gateway-0.jsonl"))), string(readFile(t, l.historyPath))
	exportLines := slices.Collect(strings.Lines(export))
	executedLine := exportLines[slices.IndexFunc(exportLines, func(line string) bool { return strings.Contains(line, `"status":"ok"`) })]
	for kind, texts := range map[string][2]string{
		"lost_outcome":    {strings.Replace(export, executedLine, "", 1), history},
		"repeated_effect": {strings.Replace(export, executedLine, executedLine+executedLine, 1), history},
		"wrong_outcome":   {strings.Replace(export, `"status":"ok"`, `"status":"failed"`, 1), history},
		"wrong_read":      {export, strings.Replace(history, `"balance":`, `"balance":1`, 1)},
		"stale_read":      {export, history + fmt.Sprintln(`{"at_ms":1e9,"op":"get_drop","drop":9999,"value":null,"height":0}`)},
	} {
		exportPath, historyPath := n.getPath("altered-export.jsonl"), n.getPath("altered-history.jsonl")
		require.NoError(t, os.WriteFile(exportPath, []byte(texts[0]), 0o600))
		require.NoError(t, os.WriteFile(historyPath, []byte(texts[1]), 0o600))
		output, err := tryCommand(t.Context(), "check", "--dir", n.directory, "--export", exportPath, historyPath)
		if err == nil || !bytes.Contains(output, []byte(kind)) {
			t.Errorf("check printed %s with error=%v, expected a violation of kind %s", output, err, kind)
		}
	}
}
