package main

import (
	"encoding/json"
	"fmt"
	"strings"

	"github.com/remint/remint/client"
)

func formatItemRow(row client.ItemRow, isJSON bool) string {
	if isJSON {
		text, _ := json.Marshal(row) // Encoding integers cannot fail.
		return string(text)
	}
	text := fmt.Sprintf("drop=%d serial=%d owner=%d", row.Drop, row.Serial, row.Owner)
	if row.Price != nil {
		text += fmt.Sprintf(" price=%d", *row.Price)
	}
	return text
}

func formatPayout(payout client.Payout, isJSON bool) string {
	if isJSON {
		text, _ := json.Marshal(payout) // Encoding integers cannot fail.
		return string(text)
	}
	return fmt.Sprintf("payout: amount=%d epoch=%d height=%d", payout.Amount, payout.Epoch, payout.Height)
}

func formatEvent(event client.Event, isJSON bool) string {
	receipt, operation := event.Receipt, &event.Operation
	allocatedName := operation.Kind.GetAllocatedName()
	hasAllocated := allocatedName != "" && receipt.Status == client.StatusOK
	if isJSON {
		text := fmt.Appendf(nil, `{"id":"%s","status":%q,"code":%q,"height":%d,"time_ms":%d,"cursor":%q,"account":%d,"nonce":%d,`,
			receipt.TransactionID, receipt.Status, receipt.Code, receipt.Height, receipt.Time.UnixMilli(), event.Cursor, event.Account, event.Nonce)
		if text = operation.AppendJSONFields(text); hasAllocated {
			text = fmt.Appendf(text, `,%q:%d`, allocatedName, receipt.Allocated)
		}
		if event.Sponsor != nil {
			text = fmt.Appendf(text, `,"sponsor":%d`, *event.Sponsor)
		}
		text = appendJSONMember(text, "reported_fee", event.ReportedFee)
		return string(appendJSONMember(appendJSONMember(text, "sale", event.Sale), "escrow", event.Escrow)) + "}"
	}
	text := fmt.Sprintf("%s: %s account=%d", strings.TrimSpace(string(receipt.Status)+" "+receipt.Code), operation.Kind, event.Account)
	operation.VisitFields(func(name string, value *uint64) { text += fmt.Sprintf(" %s=%d", name, *value) })
	if operation.IsUnknown() {
		text += fmt.Sprintf(" payload=%x", operation.Payload)
	}
	if event.Sponsor != nil {
		text += fmt.Sprintf(" sponsor=%d", *event.Sponsor)
	}
	if operation.HasKey() {
		text += fmt.Sprintf(" key=%s", operation.Key)
	}
	if operation.HasPublicKey() {
		text += fmt.Sprintf(" public_key=%s", operation.PublicKey)
	}
	if len(operation.Metadata) > 0 {
		text += fmt.Sprintf(" metadata=%q", operation.Metadata)
	}
	if operation.Reference != "" {
		text += fmt.Sprintf(" reference=%q", operation.Reference)
	}
	if hasAllocated {
		text += fmt.Sprintf(" %s=%d", allocatedName, receipt.Allocated)
	}
	text += formatAmounts(event)
	if event.ReportedFee != nil {
		text += fmt.Sprintf(" reported_fee=%d", *event.ReportedFee)
	}
	return fmt.Sprintf("%s height=%d cursor=%s id=%s", text, receipt.Height, event.Cursor, receipt.TransactionID)
}

// appendJSONMember appends a comma and the member with name, unless value is nil.
func appendJSONMember[T client.Sale | client.Escrow | uint64](text []byte, name string, value *T) []byte {
	if value == nil {
		return text
	}
	encoded, _ := json.Marshal(value) // Encoding integers cannot fail.
	return fmt.Appendf(text, ",%q:%s", name, encoded)
}

func formatAmounts(event client.Event) string {
	switch sale := event.Sale; {
	case event.Escrow != nil:
		return fmt.Sprintf(" escrow=%d owner=%d", event.Escrow.Amount, event.Escrow.Account)
	case sale == nil:
		return ""
	case !sale.IsProven:
		return fmt.Sprintf(" unproven_paid=%d unproven_seller=%d", sale.Price, sale.Seller)
	default:
		return fmt.Sprintf(" paid=%d seller=%d royalty=%d marketplace_fee=%d", sale.Price, sale.Seller, sale.Royalty, sale.MarketplaceFee)
	}
}
