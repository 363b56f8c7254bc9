package client_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/testing/ledgertest"
)

var expectedLaterEvents = []string{"1 0 unknown 78ff ok ", "1 1 transfer  failed unknown(99)", "1 2 unknown ab ok ", "1 4 transfer  ok "}

func formatEvent(event client.Event) string {
	return fmt.Sprintf("%d %d %s %x %s %s", event.Account, event.Nonce, event.Operation.Kind, event.Operation.Payload, event.Receipt.Status, event.Receipt.Code)
}

func TestEventsAndReceiptsOfLaterRules(t *testing.T) {
	ledger := ledgertest.New()
	receipts := ledger.SealLaterRules()
	c, ctx := openClient(t, ledger, startGateway(t, ledger, ledgertest.Faults{})), makeContext(t)
	var streamed, listed []string
	errComplete := errors.New("complete")
	err := c.StreamEvents(ctx, "0", client.EventFilter{Account: new(uint64(1))}, func(event client.Event) error {
		if streamed = append(streamed, formatEvent(event)); len(streamed) == len(expectedLaterEvents) {
			return errComplete
		}
		return nil
	})
	if !errors.Is(err, errComplete) || !slices.Equal(streamed, expectedLaterEvents) {
		t.Errorf("streamed %q with error %v, expected %q", streamed, err, expectedLaterEvents)
	}
	page, err := c.ListTransactions(ctx, 1, client.PageRequest{})
	for _, event := range slices.Backward(page.Rows) {
		listed = append(listed, formatEvent(event))
	}
	if err != nil || !slices.Equal(listed, expectedLaterEvents) {
		t.Errorf("listed %q with error %v, expected %q", listed, err, expectedLaterEvents)
	}
	transactions, _ := ledgertest.MakeLaterTransactions(c.Genesis().ChainID)
	if event, err := c.VerifyTransaction(transactions[3], receipts[3]); err != nil || formatEvent(event) != "1 3 transfer  skipped unknown(200)" {
		t.Errorf("receipt=%+v with error %v, expected a skip with an unknown code", event.Receipt, err)
	}
	for index, raw := range transactions {
		if _, err := c.VerifyTransaction(append(raw, 0), receipts[index]); !errors.Is(err, client.ErrInvalidProof) {
			t.Errorf("altered transaction %d has error %v, expected ErrInvalidProof", index, err)
		}
	}
}

func TestRecordsOfLaterRules(t *testing.T) {
	ledger := ledgertest.New()
	c, ctx := openClient(t, ledger, startGateway(t, ledger, ledgertest.Faults{})), makeContext(t)
	ledger.Seal(signOperation(t, c, 2, client.TransferItem(0, 2, 1)).Bytes())
	ledger.SealLaterRules()
	if _, err := c.Read(ctx, client.QueryItem(0, 1)); !errors.Is(err, client.ErrUnknownRecord) {
		t.Errorf("Read has error %v, expected ErrUnknownRecord", err)
	}
	page, err := c.ListItems(ctx, 1, client.PageRequest{})
	if err != nil || page.UnknownCount != 1 || len(page.Rows) != 1 || page.Rows[0].Serial != 2 {
		t.Errorf("page=%+v with error %v, expected serial 2 and UnknownCount=1", page, err)
	}
}
