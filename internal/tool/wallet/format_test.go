package wallet

import (
	"strings"
	"testing"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/market"
)

func TestUnknownOperationIsPrinted(t *testing.T) {
	event := client.Event{Account: 1, Operation: market.DecodeOperation([]byte{0x78, 0xff}), Receipt: &client.Receipt{Status: client.StatusOK}}
	for isJSON, expected := range map[bool]string{false: "ok: unknown account=1 payload=78ff ", true: `"op":"unknown","payload":"78ff"}`} {
		if actual := formatEvent(event, isJSON); !strings.Contains(actual, expected) {
			t.Errorf("line=%q, expected it to contain %q", actual, expected)
		}
	}
}
