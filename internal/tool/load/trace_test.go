package load

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/remint/remint/client"
)

func collectEvents(events schedule) (collected []event, err error) {
	for next, err := range events {
		if err != nil {
			return collected, err
		}
		collected = append(collected, next)
	}
	return collected, nil
}

func TestTraceToleratesEditorFormats(t *testing.T) {
	trace := byteOrderMark + `{"at_ms":0,"account":7,"op":"transfer","to":1,"amount":18446744073709551615}` + "\r\n\r\n  \n" +
		`{"at_ms": 3000.5, "account": 8, "op": "buy_drop", "drop": 1, "copies": 3, "label": "x"}` + "\n" +
		`{"at_ms":3001,"op":"get_item","drop":1,"serial":2}`
	events, err := collectEvents(readTrace(strings.NewReader(trace), Shard{}, nil))
	if err != nil || len(events) != 3 {
		t.Fatalf("%d events and error %v, expected 3 events", len(events), err)
	}
	if events[0].operation.Amount != 1<<64-1 || events[1].copyCount != 3 || events[1].dueTime != 3_000_500*time.Microsecond ||
		events[2].makeQuery() != client.QueryItem(1, 2) {
		t.Errorf("events = %+v, expected the fields of %s", events, trace)
	}
	if events, err = collectEvents(readTrace(strings.NewReader(trace), Shard{Index: 1, Count: 2}, nil)); err != nil || len(events) != 1 || events[0].account != 8 {
		t.Errorf("shard 1/2 = %+v, %v, expected the second event", events, err)
	}
}

func TestTraceErrorsNameLineAndField(t *testing.T) {
	for line, expected := range map[string]string{
		`{"at_ms":5,`: "invalid JSON",
		`{"at_ms":5,"op":"get_drop","drop":1,"drop":2}`:                            `duplicate field "drop"`,
		`{"at_ms":5,"account":1,"op":"buy_drop","drop":1,"metadata":"` + "\xe9\"}": "a string in UTF-8",
		`null`:                                                                         "expected a JSON object",
		`{"op":"get_drop","drop":1}`:                                                   `"at_ms" is missing`,
		`{"at_ms":4,"op":"get_drop","drop":1}`:                                         `"at_ms" is 4, expected at least 5`,
		`{"at_ms":1.8e12,"op":"get_drop","drop":1}`:                                    `"at_ms" is 1.8e12`,
		`{"at_ms":5,"account":1}`:                                                      `"op" is missing`,
		`{"at_ms":5,"account":1,"op":"mint"}`:                                          `"op": unknown operation "mint"`,
		`{"at_ms":5,"op":"buy_drop","drop":1}`:                                         `"account" is missing`,
		`{"at_ms":5,"account":1,"op":"buy_drop","drop":1,"creator":0}`:                 `"max_price" is missing`,
		`{"at_ms":5,"op":"get_item","drop":1}`:                                         `"serial" is missing`,
		`{"at_ms":5,"op":"get_drop","drop":-1}`:                                        `"drop" is -1`,
		`{"at_ms":5,"op":"get_drop","drop":"1"}`:                                       `"drop" is "1"`,
		`{"at_ms":5,"op":"get_drop","drop":1,"id":1}`:                                  `"id" is 1`,
		`{"at_ms":5,"account":1,"op":"transfer","to":1,"amount":18446744073709551616}`: `"amount" is 18446744073709551616`,
		`{"at_ms":5,"account":1,"op":"buy_drop","drop":1,"copies":0}`:                  `"copies" is 0`,
		`{"at_ms":5,"account":1,"op":"rotate_key","public_key":"ab"}`:                  `"public_key" is "ab"`,
		`{"at_ms":5,"account":1,"op":"buy_drop","drop":1,"maxPrice":3}`:                `under the name "max_price"`,

		`{"at_ms":5,"op":"get_drop","drop":1,"start_time":3}`:                     `under the name "start_time_ms"`,
		`{"at_ms":5,"account":1,"op":"issue","to":1,"amount":1,"reference":"a "}`: "surrounding space",
		strings.Repeat("x", maxLineBytes+1):                                       "longer than",
	} {
		events, err := collectEvents(readTrace(strings.NewReader(`{"at_ms":5,"op":"get_drop","drop":1}`+"\n\n"+line), Shard{}, nil))
		if len(events) != 1 || err == nil || !strings.HasPrefix(err.Error(), "trace line 3: ") || !strings.Contains(err.Error(), expected) {
			t.Errorf("%.80s: %d events and error %v, expected 1 event and line 3 with %s", line, len(events), err, expected)
		}
	}
}

func TestCheckTraceReadsOnlyTheStart(t *testing.T) {
	line := `{"at_ms":0,"op":"get_drop","drop":1,"note":"` + strings.Repeat("x", 1000) + `"}` + "\n"
	for lineCount, isValid := range map[int]bool{checkedBytes / 2000: false, checkedBytes / 1000: true} {
		if err := CheckTrace(strings.NewReader(strings.Repeat(line, lineCount) + "invalid")); (err == nil) != isValid {
			t.Errorf("lineCount=%d: error %v, expected isValid=%t", lineCount, err, isValid)
		}
	}
}

func FuzzTraceLineStaysJSON(f *testing.F) {
	f.Add(`{"at_ms":0,"account":7,"op":"create_drop","drop":1,"supply":1,"price":1,"limit":2,"royalty_bps":5,"metadata":"é"} `)
	f.Fuzz(func(t *testing.T, trace string) {
		events, _ := collectEvents(readTrace(strings.NewReader(trace), Shard{}, nil))
		for _, parsed := range events {
			if record := slices.Concat(parsed.appendLine(nil), []byte(`,"height":1}`)); !json.Valid(record) {
				t.Fatalf("record %q is not JSON", record)
			}
		}
	})
}
