package history

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

var testGenesis = Genesis{AccountCount: 4, Fee: 1, TimeMs: 1000}

const validExport = `{"height":1,"id":"a","account":1,"nonce":1,"op":"create_drop","drop":1,"supply":2,"price":10,"limit":1,"royalty_bps":250,"status":"ok"}
{"height":1,"id":"b","account":2,"nonce":1,"op":"buy_drop","drop":1,"status":"ok"}
{"height":1,"id":"b","account":2,"nonce":1,"op":"buy_drop","drop":1,"status":"skipped","code":"nonce_used"}
{"height":3,"id":"c","account":2,"nonce":2,"op":"buy_drop","drop":1,"status":"failed","code":"over_limit"}
{"height":3,"id":"d","account":3,"nonce":1,"op":"buy_drop","drop":1,"status":"skipped","code":"congested"}
{"height":3,"id":"d","account":3,"nonce":1,"op":"buy_drop","drop":1,"status":"ok"}
{"height":3,"id":"e","account":0,"nonce":1,"op":"buy_drop","drop":1,"status":"failed","code":"sold_out"}
{"height":4,"id":"f","account":2,"nonce":3,"op":"list_item","drop":1,"serial":0,"price":199,"status":"ok"}
{"height":5,"id":"g","account":0,"nonce":2,"op":"buy_item","drop":1,"serial":0,"max_price":199,"status":"ok"}
{"height":5,"id":"h","account":0,"nonce":3,"op":"create_account","status":"ok"}
{"height":5,"id":"i","account":4,"nonce":1,"op":"rotate_key","status":"skipped","code":"cannot_pay_fee"}
{"height":6,"id":"j","account":3,"nonce":2,"op":"create_drop","drop":2,"supply":9,"start_time_ms":5000,"status":"ok"}
{"height":6,"id":"k","account":3,"nonce":3,"op":"buy_drop","drop":2,"status":"failed","code":"not_started"}
{"height":7,"id":"l","account":3,"nonce":4,"op":"buy_drop","drop":2,"status":"ok"}
`

const validHistory = `{"at_ms":0,"completed_ms":10.5,"height":3,"id":"c","account":2,"nonce":2,"op":"buy_drop","drop":1,"status":"failed","code":"over_limit"}
{"at_ms":1,"completed_ms":30,"id":"l","account":3,"nonce":4,"op":"buy_drop","drop":2,"status":"timeout"}
{"at_ms":2,"completed_ms":30,"id":"z","account":3,"nonce":9,"op":"rotate_key","status":"skipped","code":"expired"}
{"at_ms":10,"completed_ms":12,"op":"get_drop","drop":1,"height":2,"value":{"creator":1,"supply":2,"minted":1,"price":10,"limit":1,"royalty_bps":250}}
{"at_ms":11,"completed_ms":12,"op":"get_item","drop":1,"serial":0,"height":4,"value":{"owner":2,"price":199}}
{"at_ms":11,"completed_ms":12,"op":"get_account","account":4,"height":4,"value":null}
{"at_ms":11,"completed_ms":12,"op":"get_item","drop":1,"serial":0,"height":5,"value":{"owner":0,"price":null}}
{"at_ms":11,"completed_ms":12,"op":"get_account","account":1,"height":9,"value":{"balance":1000023}}
{"at_ms":11,"completed_ms":12,"op":"get_account","account":2,"height":9,"value":{"balance":1000182}}
`

func writeFiles(t testing.TB, texts ...string) (paths []string) {
	t.Helper()
	for _, text := range texts {
		path := filepath.Join(t.TempDir(), "records.jsonl")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		paths = append(paths, path)
	}
	return paths
}

func runCheck(t *testing.T, history string, exports ...string) *Report {
	t.Helper()
	report, err := Check(testGenesis, writeFiles(t, exports...), writeFiles(t, history))
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func TestValidRunHasNoViolation(t *testing.T) {
	prefix, _, _ := strings.Cut(validExport, `{"height":5`)
	report := runCheck(t, validHistory, prefix, validExport, "", strings.TrimSpace(validExport))
	expected := &Report{LastHeight: 7, TransactionCount: 14, ExecutedCount: 11, FeePool: 11, OutcomeCount: 1, ReadCount: 6}
	if !reflect.DeepEqual(report, expected) {
		t.Fatalf("report=%+v, expected %+v", report, expected)
	}
}

func TestPlantedViolationIsFound(t *testing.T) {
	for _, test := range []struct {
		name, target, original, replacement string
		expected                            Kind
	}{
		{"repeated ID", "export", `"id":"h"`, `"id":"g"`, RepeatedEffect},
		{"repeated nonce", "export", `"id":"h","account":0,"nonce":3`, `"id":"h","account":0,"nonce":1`, RepeatedEffect},
		{"supply exceeded", "export", `"failed","code":"sold_out"`, `"ok"`, Oversell},
		{"limit exceeded", "export", `"failed","code":"over_limit"`, `"ok"`, Oversell},
		{"limit applied early", "export", `"id":"c","account":2`, `"id":"c","account":1`, WrongOutcome},
		{"wrong failure code", "export", `"sold_out"`, `"over_limit"`, WrongOutcome},
		{"funds created", "export", `"create_account"`, `"transfer","to":1,"amount":1000000`, WrongOutcome},
		{"fee not paid", "export", `"skipped","code":"cannot_pay_fee"`, `"ok"`, WrongOutcome},
		{"false nonce_used", "export", `"congested"`, `"nonce_used"`, WrongOutcome},
		{"skip codes out of order", "export", `"nonce_used"`, `"congested"`, WrongOutcome},
		{"started before genesis", "export", `"start_time_ms":5000`, `"start_time_ms":1000`, WrongOutcome},
		{"two times in one block", "export", `"height":7`, `"height":6`, WrongOutcome},
		{"bought before the block's time", "export", `"height":7`, `"height":7,"time_ms":4999`, WrongOutcome},
		{"decreasing height", "export", `"height":7`, `"height":2`, InvalidRecord},
		{"confirmed at another height", "history", `"height":3`, `"height":1`, LostOutcome},
		{"confirmed with another status", "history", `"failed","code":"over_limit"`, `"ok"`, LostOutcome},
		{"confirmed but absent", "history", `"id":"c"`, `"id":"y"`, LostOutcome},
		{"confirmed after the export", "history", `"status":"timeout"`, `"status":"ok","height":8`, LostOutcome},
		{"expired but executed", "history", `"id":"z"`, `"id":"l"`, FalseRejection},
		{"wrong balance", "history", `1000023`, `1000024`, WrongRead},
		{"false absence", "history", `"account":4,"height":4`, `"account":4,"height":5`, WrongRead},
		{"false listing", "history", `"price":null`, `"price":0`, WrongRead},
		{"stale read", "history", `"at_ms":10,`, `"at_ms":10.6,`, StaleRead},
		{"unknown status", "history", `"timeout"`, `"pending"`, InvalidRecord},
		{"other transaction", "second export", `"id":"f"`, `"id":"x"`, DivergentExport},
		{"other height", "second export", `"height":7`, `"height":8`, DivergentExport},
	} {
		t.Run(test.name, func(t *testing.T) {
			texts := map[string]string{"export": validExport, "history": validHistory}
			if test.target == "second export" {
				texts[test.target] = validExport
			}
			texts[test.target] = strings.Replace(texts[test.target], test.original, test.replacement, 1)
			report := runCheck(t, texts["history"], texts["export"], texts["second export"])
			if len(report.Violations) == 0 || report.Violations[0].Kind != test.expected {
				t.Fatalf("violations=%v, expected the first to be %s", report.Violations, test.expected)
			}
		})
	}
}

// With limit=2, exactly the third purchase of one account fails.
func TestLimitIsCheckedAtItsBoundary(t *testing.T) {
	const accepted, rejected = `"ok"`, `"failed","code":"over_limit"`
	for _, test := range []struct {
		name     string
		outcomes []string
		expected []Kind
	}{
		{"exact", []string{accepted, accepted, rejected}, nil},
		{"early", []string{accepted, rejected}, []Kind{WrongOutcome}},
		{"late", []string{accepted, accepted, accepted}, []Kind{Oversell}},
	} {
		t.Run(test.name, func(t *testing.T) {
			lines := []string{`{"height":1,"id":"a","account":1,"nonce":1,"op":"create_drop","drop":1,"supply":9,"limit":2,"status":"ok"}`}
			for index, outcome := range test.outcomes {
				lines = append(lines, fmt.Sprintf(`{"height":2,"id":"b%d","account":2,"nonce":%[1]d,"op":"buy_drop","drop":1,"status":%s}`, index+1, outcome))
			}
			report := runCheck(t, "", strings.Join(lines, "\n"))
			var kinds []Kind
			for _, violation := range report.Violations {
				if kinds = append(kinds, violation.Kind); violation.LineNumber != len(lines) {
					t.Errorf("violation=%v, expected it at line %d", violation, len(lines))
				}
			}
			if !reflect.DeepEqual(kinds, test.expected) {
				t.Fatalf("violations=%v, expected kinds %v", report.Violations, test.expected)
			}
		})
	}
}

func TestChangedTotalFundsAreFound(t *testing.T) {
	report := new(Report)
	replayed := newReplay("export", testGenesis, new(observations), report)
	replayed.model.feePool++
	if replayed.checkRemainder(); report.ViolationCount != 1 || report.Violations[0].Kind != FundsChanged {
		t.Fatalf("violations=%v, expected one %s", report.Violations, FundsChanged)
	}
}

func makeTransferExport(lineCount, accountCount int) string {
	var text strings.Builder
	for index := range lineCount {
		fmt.Fprintf(&text, `{"height":%d,"id":"%064x","account":%d,"nonce":%d,"op":"transfer","to":%d,"amount":1,"status":"ok","code":""}`+"\n",
			1+index/2500, index, index*7919%accountCount, index, index*104729%accountCount)
	}
	return text.String()
}

func TestReadRecordsKeepsOrderAndNamesInvalidLine(t *testing.T) {
	const lineCount = 30_000
	err := ReadRecords(writeFiles(t, makeTransferExport(lineCount, 4)+`{"height":`)[0], func(record *Record, lineNumber int) {
		if record.Nonce != uint64(lineNumber-1) {
			t.Fatalf("line %d has nonce=%d, expected %d", lineNumber, record.Nonce, lineNumber-1)
		}
	})
	if expected := fmt.Sprintf("line %d:", lineCount+1); err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error=%v, expected one with %q", err, expected)
	}
}

func FuzzParseMatchesStandardDecoder(f *testing.F) {
	for line := range strings.Lines(validExport + validHistory) {
		f.Add(strings.TrimSpace(line))
	}
	for _, value := range []string{"18446744073709551615", "28446744073709551616", "01", "-1", "1.0", "1e2", "null", `"1"`, "1}", "1,", "1}\x00"} {
		for _, name := range []string{"amount", "AMOUNT", "max_price", "at_ms", "id", "value", "unknown"} {
			f.Add(fmt.Sprintf("{%q:%s}", name, value))
		}
	}
	f.Fuzz(func(t *testing.T, line string) {
		var actual, expected Record
		err, expectedErr := actual.parse([]byte(line)), json.Unmarshal([]byte(line), &expected)
		expected.idDigest, expected.outcomeDigest = actual.idDigest, actual.outcomeDigest
		if (err == nil) != (expectedErr == nil) || err == nil && !reflect.DeepEqual(actual, expected) {
			t.Fatalf("line %q: record=%+v and error=%v, expected %+v and %v", line, actual, err, expected, expectedErr)
		}
	})
}

func BenchmarkCheck(b *testing.B) {
	const lineCount, accountCount = 2_000_000, 6_000_000
	paths := writeFiles(b, makeTransferExport(lineCount, accountCount))
	for b.Loop() {
		if report, err := Check(Genesis{AccountCount: accountCount, Fee: 1}, paths, nil); err != nil || report.ViolationCount != 0 {
			b.Fatalf("report=%+v, error=%v, expected no violation", report, err)
		}
	}
	b.ReportMetric(float64(b.N)*lineCount/b.Elapsed().Seconds(), "lines/s")
}

func TestOnlyAnotherTransactionMayReuseAnEvictedNonce(t *testing.T) {
	const line = `{"height":%d,"time_ms":%d,"id":%q,"account":1,"nonce":7,"nonce_expiry_ms":%d,"op":"transfer","status":"ok"}` + "\n"
	for _, test := range []struct {
		secondID                                    string
		nonceExpiryMs, secondTimeMs, violationCount int
	}{{"b", 5000, 3_605_001, 0}, {"b", 5000, 3_605_000, 1}, {"a", 5000, 3_605_001, 1}, {"b", 0, 3_605_001, 1}} {
		export := fmt.Sprintf(line, 1, 2000, "a", test.nonceExpiryMs) + fmt.Sprintf(line, 2, test.secondTimeMs, test.secondID, 0)
		if report := runCheck(t, "", export); report.ViolationCount != test.violationCount {
			t.Errorf("%+v has the violations %v", test, report.Violations)
		}
	}
}
