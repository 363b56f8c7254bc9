package backoffice

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
)

// operation is an executed transaction, or one step of an atomic one.
type operation struct {
	*market.Event
	height, position, timeMs uint64
}

// decodedBlock is a verified block with the rows that need nothing else.
type decodedBlock struct {
	*protocol.SealedBlock
	// fee is that of the block's epoch.
	fee            uint64
	operationCount int
	eventRows      rows
	// payments holds the successful operations with amounts or with the contents of a pack.
	payments []operation
	drops    dropValues
	// isUnproven is set if the gateways have given up the proof of amounts that the block lacks. It then has no rows.
	isUnproven bool
}

// decodeEvents sets the remaining fields of b from its block and its fee. ledger proves the amounts that the block lacks.
func (b *decodedBlock) decodeEvents(ctx context.Context, ledger *client.Client) error {
	header := &b.Block.Header
	b.drops = dropValues{}
	for chunkIndex := range b.Effects {
		events := market.AppendEvents(nil, &b.Effects[chunkIndex])
		if err := ledger.CompleteRepeatedRecords(ctx, events); err != nil {
			return fmt.Errorf("height %d: %w", header.Height, err)
		}
		for index := range events {
			transaction, step := &events[index], uint64(0)
			id := transaction.Raw.ComputeID()
			for event := range transaction.VisitOperations {
				next := operation{event, header.Height, uint64(b.operationCount), header.TimeMs}
				b.eventRows.addIntegers(next.height, next.position, next.timeMs).addBytes(id[:]).addOptionalInteger(step, transaction.Steps != nil)
				addEventColumns(&b.eventRows, event, b.fee)
				_, source := event.LocateAmounts()
				if source != market.NoAmounts && !event.HasOwner() || event.Operation.Kind == market.DeliverPack && isSuccess(event) {
					b.payments = append(b.payments, next)
					b.drops.addKey(event)
				}
				b.operationCount++
				step++
			}
		}
	}
	return nil
}

func isSuccess(event *market.Event) bool { return event.Outcome.Reason == protocol.CodeNone }

// findItem returns the drop and the serial that event names or has minted.
func findItem(event *market.Event) (item market.ItemID, hasDrop, hasSerial bool) {
	event.Operation.VisitFields(func(name string, _ *uint64) {
		hasDrop, hasSerial = hasDrop || name == "drop", hasSerial || name == "serial"
	})
	item = market.ItemID{Drop: event.Operation.Drop, Serial: event.Operation.Serial}
	if isSuccess(event) && market.GetDefinition(event.Operation.Kind).AllocatedName == "serial" {
		item.Serial, hasSerial = event.Outcome.Allocated, true
	}
	return item, hasDrop, hasSerial
}

// addEventColumns completes a row of the table events, from its column account.
func addEventColumns(output *rows, event *market.Event, fee uint64) {
	fields, sponsor := event.Operation, uint64(0)
	if event.Sponsor != nil {
		sponsor = event.Sponsor.Account
	}
	item, hasDrop, hasSerial := findItem(event)
	output.addIntegers(event.Account, event.Nonce).addOptionalInteger(sponsor, event.Sponsor != nil).addIntegers(fee).
		addText(fields.Kind.String()).addOptionalText(market.GetCodeName(event.Outcome.Reason), !isSuccess(event)).
		addOptionalInteger(item.Drop, hasDrop).addOptionalInteger(item.Serial, hasSerial).
		addOptionalInteger(event.Outcome.Allocated, isSuccess(event) && market.GetDefinition(fields.Kind).AllocatedName != "").
		addOptionalBytes([]byte(fields.Reference), fields.Reference != "")
	fields.Metadata, fields.Reference = []byte(sanitizeText(string(fields.Metadata))), sanitizeText(fields.Reference)
	// The first member is "op", which has its own column.
	_, members, _ := strings.Cut(string(fields.AppendJSONFields(make([]byte, 0, 128))), ",")
	output.addText("{" + members + "}").endRow()
}

// dropValues holds the records of drops from which amounts follow. They may be of any height, because terms never change.
type dropValues map[state.Key][]byte

var errNotLoaded = errors.New("the record is not loaded")

// addKey adds the key that event needs, if any, without its value.
func (d dropValues) addKey(event *market.Event) {
	_ = event.ApplyDrop(func(key state.Key) ([]byte, error) {
		d[key] = nil
		return nil, errNotLoaded
	})
}

func (d dropValues) loadValues(ctx context.Context, records *recordReader) error {
	return records.evaluate(ctx, func() error {
		for key := range d {
			d[key] = records.getValue(key)
		}
		return nil
	})
}

// makePaymentRows returns the rows of the tables sales, escrows and pack_contents. drops must have its values.
func makePaymentRows(payments []operation, drops dropValues) (tableRows[*historyTable], error) {
	output := tableRows[*historyTable]{}
	for _, payment := range payments {
		if err := payment.ApplyDrop(func(key state.Key) ([]byte, error) { return drops[key], nil }); err != nil {
			return nil, newPermanentError("this binary cannot decode drop %d for height %d: %w", payment.Operation.Drop, payment.height, err)
		}
		switch {
		case payment.Operation.Kind == market.DeliverPack:
			addContents(output.get(contentsTable), payment)
		case payment.IsEscrow():
			addEscrows(output.get(escrowsTable), payment)
		default:
			addSale(output.get(salesTable), payment)
		}
	}
	return output, nil
}

func addContents(output *rows, delivery operation) {
	fields := &delivery.Operation
	for slot, item := range fields.Contents {
		output.addIntegers(delivery.height, delivery.position, uint64(slot), fields.Drop, fields.Opening, fields.To, item.Drop, item.Serial).endRow()
	}
}

func addEscrows(output *rows, payment operation) {
	isRefund := market.GetDefinition(payment.Operation.Kind).Escrow != market.EscrowDeposit
	output.addIntegers(payment.height, payment.position).addBoolean(isRefund).addIntegers(payment.Sale.Buyer, payment.Sale.Price).endRow()
	if outbid := payment.Outbid; outbid.IsSet {
		output.addIntegers(payment.height, payment.position).addBoolean(true).addIntegers(outbid.Account, outbid.Amount).endRow()
	}
}

func addSale(output *rows, payment operation) {
	sale := &payment.Sale
	item, _, _ := findItem(payment.Event)
	output.addIntegers(payment.height, payment.position, payment.timeMs).addText(payment.Operation.Kind.String()).
		addIntegers(item.Drop, item.Serial, sale.Buyer, sale.Seller, sale.Price, sale.GetProceeds(), sale.Creator, sale.Royalty).
		addOptionalJSON(sale.RoyaltyShares, sale.RoyaltyShares.Len() > 0).
		addOptionalInteger(sale.Marketplace, sale.MarketplaceFee > 0).addIntegers(sale.MarketplaceFee).endRow()
}
