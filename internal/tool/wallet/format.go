package wallet

import (
	"encoding/json"
	"fmt"
	"strings"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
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
	if row.EndTimeMs != 0 {
		text += fmt.Sprintf(" end_time_ms=%d", row.EndTimeMs)
	}
	if row.Lock != client.Unlocked {
		text += fmt.Sprintf(" lock=%s", row.Lock)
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
	if isJSON {
		return formatJSONEvent(event)
	}
	receipt := event.Receipt
	text := strings.TrimSpace(string(receipt.Status)+" "+receipt.Code) + ": " + formatEffect(event, event.Sponsor)
	if event.Steps != nil && receipt.Status == client.StatusFailed {
		text += fmt.Sprintf(" failed_operation=%d", receipt.Allocated)
	}
	if event.ReportedFee != nil {
		text += fmt.Sprintf(" reported_fee=%d", *event.ReportedFee)
	}
	text += fmt.Sprintf(" height=%d cursor=%s id=%s", receipt.Height, event.Cursor, receipt.TransactionID)
	for index, step := range event.Steps {
		text += fmt.Sprintf("\n  operation %d: %s", index, formatEffect(hideUnprovenResult(step, event), nil))
	}
	return text
}

// eventSigner is a key that has signed a transaction for an account.
type eventSigner struct {
	Account uint64            `json:"account"`
	Key     client.AccountKey `json:"key"`
}

// listSigners returns the keys of each party of transaction, and then that of its sponsor.
func listSigners(transaction *client.Transaction) (signers []eventSigner) {
	envelope, err := protocol.RawTransaction(transaction.Bytes()).DecodeEnvelope()
	switch {
	case err != nil: // A format of later rules has no known keys.
		return []eventSigner{}
	case envelope.Atomic == nil:
		signers = append(signers, eventSigner{envelope.Account, envelope.GetSenderKey()})
	default:
		for _, party := range envelope.Atomic.Parties {
			for _, key := range party.ListKeys() {
				signers = append(signers, eventSigner{party.Account, key})
			}
		}
	}
	if envelope.Sponsor != nil {
		signers = append(signers, eventSigner{envelope.Sponsor.Account, client.MakeAccountKey(envelope.Sponsor.PublicKey)})
	}
	return signers
}

// formatSignedEvent is formatEvent with the signers.
func formatSignedEvent(event client.Event, isJSON bool) string {
	text, signers := formatEvent(event, isJSON), listSigners(event.Transaction)
	if isJSON {
		encoded, _ := json.Marshal(signers) // Encoding integers and keys cannot fail.
		return fmt.Sprintf(`%s,"signers":%s}`, strings.TrimSuffix(text, "}"), encoded)
	}
	lines := strings.SplitN(text, "\n", 2)
	for _, signer := range signers {
		lines[0] += fmt.Sprintf(" signer=%d:%s", signer.Account, signer.Key)
	}
	return strings.Join(lines, "\n")
}

func formatJSONEvent(event client.Event) string {
	receipt := event.Receipt
	text := fmt.Appendf(nil, `{"id":"%s","status":%q,"code":%q,"height":%d,"time_ms":%d,"cursor":%q,`,
		receipt.TransactionID, receipt.Status, receipt.Code, receipt.Height, receipt.Time.UnixMilli(), event.Cursor)
	text = appendJSONEffect(text, event)
	if event.Steps == nil {
		return string(text) + "}"
	}
	if receipt.Status == client.StatusFailed {
		text = appendJSONMember(text, "failed_operation", &receipt.Allocated)
	}
	steps := make([]string, len(event.Steps))
	for index, step := range event.Steps {
		steps[index] = fmt.Sprintf("{%s}", appendJSONEffect(nil, hideUnprovenResult(step, event)))
	}
	return fmt.Sprintf(`%s,"operations":[%s]}`, text, strings.Join(steps, ","))
}

// hideUnprovenResult returns step without its receipt, unless atomic has the proof of what its steps allocated.
func hideUnprovenResult(step, atomic client.Event) client.Event {
	if atomic.AmountsProof == nil {
		step.Receipt = &client.Receipt{}
	}
	return step
}

// getAllocatedName returns the name of the number that event has allocated, or "" if there is none.
func getAllocatedName(event client.Event) string {
	if event.Receipt.Status != client.StatusOK {
		return ""
	}
	return event.Operation.Kind.GetAllocatedName()
}

// appendJSONEffect appends the members for the sender, the operation and the results of event.
func appendJSONEffect(text []byte, event client.Event) []byte {
	text = event.Operation.AppendJSONFields(fmt.Appendf(text, `"account":%d,"nonce":%d,`, event.Account, event.Nonce))
	allocatedName := getAllocatedName(event)
	if allocatedName != "" {
		text = appendJSONMember(text, allocatedName, &event.Receipt.Allocated)
	}
	text = appendJSONMember(text, "sponsor", event.Sponsor)
	text = appendJSONMember(text, "owner", event.Owner)
	text = appendJSONMember(text, "reported_fee", event.ReportedFee)
	return appendJSONMember(appendJSONMember(text, "sale", event.Sale), "escrow", event.Escrow)
}

// formatEffect returns the operation of event with its results.
func formatEffect(event client.Event, sponsor *uint64) string {
	text, allocatedName := formatOperation(event.Account, &event.Operation, sponsor), getAllocatedName(event)
	if allocatedName != "" {
		text += fmt.Sprintf(" %s=%d", allocatedName, event.Receipt.Allocated)
	}
	return text + formatAmounts(event)
}

func formatOperation(account uint64, operation *client.Operation, sponsor *uint64) string {
	text := fmt.Sprintf("%s account=%d", operation.Kind, account)
	// Keys and texts follow the sponsor.
	var suffix string
	for _, value := range market.ListValues(operation) {
		switch value.Type {
		case market.TypeBytes:
		case market.TypeKey, market.TypePublicKey:
			suffix += fmt.Sprintf(" %s=%x", value.Name, value.GetBytes())
		case market.TypeText, market.TypeReference:
			if !value.IsZero() {
				suffix += fmt.Sprintf(" %s=%q", value.Name, value.GetBytes())
			}
		case market.TypePermissions:
			text += fmt.Sprintf(" %s=%s", value.Name, (*Permissions)(value.GetInteger()))
		default:
			text += fmt.Sprintf(" %s=%s", value.Name, value.AppendJSON(nil))
		}
	}
	if operation.IsUnknown() {
		text += fmt.Sprintf(" payload=%x", operation.Payload)
	}
	if sponsor != nil {
		text += fmt.Sprintf(" sponsor=%d", *sponsor)
	}
	return text + suffix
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
	case event.Escrow != nil && event.Escrow.Outbid != nil:
		outbid := event.Escrow.Outbid
		return fmt.Sprintf(" escrow=%d owner=%d refund=%d outbid=%d", event.Escrow.Amount, event.Escrow.Account, outbid.Amount, outbid.Account)
	case event.Escrow != nil:
		return fmt.Sprintf(" escrow=%d owner=%d", event.Escrow.Amount, event.Escrow.Account)
	case event.Owner != nil:
		return fmt.Sprintf(" owner=%d", *event.Owner)
	case sale == nil:
		return ""
	case !sale.IsProven:
		return fmt.Sprintf(" unproven_paid=%d unproven_seller=%d unproven_royalty=%d", sale.Price, sale.Seller, sale.Royalty)
	default:
		return fmt.Sprintf(" paid=%d seller=%d royalty=%d marketplace_fee=%d", sale.Price, sale.Seller, sale.Royalty, sale.MarketplaceFee) +
			formatRoyaltyShares(sale.RoyaltyShares)
	}
}

func formatRoyaltyShares(shares market.RoyaltyShares) (text string) {
	for _, share := range shares.ListShares() {
		text += fmt.Sprintf(" payee=%d:%d", share.Account, share.Amount)
	}
	return text
}
