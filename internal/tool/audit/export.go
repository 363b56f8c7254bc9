package audit

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strconv"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/parallel"
	"github.com/remint/remint/internal/protocol"
)

// Export writes every ordered transaction of the heights from fromHeight to toHeight, inclusive, as
// JSON Lines. A nil toHeight selects the latest seal, which must be current. Each block is verified against its seal
// first. A malformed transaction has account and nonce 0 and an empty op. A line has rules_version
// and fee where its epoch differs in them from the genesis, or unknown_rules if this binary lacks its rules.
// An atomic transaction is one line, and its padding has none. An operation that has sold an item has a sale.
func Export(ctx context.Context, ledger *client.Client, fromHeight uint64, toHeight *uint64, output io.Writer) error {
	if toHeight != nil && *toHeight < fromHeight {
		return fmt.Errorf("last height is %d, expected at least the first height %d", *toHeight, fromHeight)
	}
	_, lastHeight, err := selectLastHeight(ctx, ledger, toHeight)
	if err != nil {
		return err
	}
	latest, err := ledger.GetCommittee(ctx)
	unsupported, hasUnknownRules := errors.AsType[*protocol.UnsupportedEpochError](err)
	if hasUnknownRules {
		latest = unsupported.Previous
	} else if err != nil {
		return err
	}
	// Height 0 has no transactions.
	heights := client.BlockRange{FromHeight: max(fromHeight, 1), ToHeight: lastHeight}
	drops := &dropRecords{read: func(key state.Key, height uint64) ([]byte, error) {
		drop, _, _ := market.ParseItemKey(key)
		answer, err := ledger.Read(ctx, client.QueryDrop(drop).AtHeight(height))
		if answer.Drop != nil && key == market.MakeTermsKey(drop) {
			return market.EncodeTerms(answer.Drop.Creator, answer.Drop.Terms), err
		}
		return answer.GetDropRecord(), err
	}}
	receive := func(ctx context.Context, emit func(*client.SealedBlock) bool) error {
		return ledger.StreamBlocks(ctx, heights, func(block *client.SealedBlock) error {
			if err := checkEpochIsKnown(latest, block, heights); err != nil && !hasUnknownRules {
				return err
			}
			if drops.addBlock(block); len(block.Effects) > 0 && !emit(block) {
				return ctx.Err()
			}
			return nil
		})
	}
	format := func(block *client.SealedBlock) ([]byte, error) {
		if hasUnknownRules && block.Block.Header.Height > unsupported.BaseHeight {
			// Later rules may store amounts in another form.
			return formatLines(ledger.Genesis(), nil, block, make([][]market.Event, len(block.Effects))), nil
		}
		events, err := drops.listEvents(block)
		for chunkIndex := 0; err == nil && chunkIndex < len(events); chunkIndex++ {
			err = ledger.CompleteRepeatedRecords(ctx, events[chunkIndex])
		}
		if err != nil {
			return nil, err
		}
		return formatLines(ledger.Genesis(), latest.FindByHeight(block.Block.Header.Height), block, events), nil
	}
	return parallel.MapOrdered(ctx, receive, format, func(lines []byte) error {
		_, err := output.Write(lines)
		return err
	})
}

// formatLines returns the lines of block, which belongs to the epoch of committee. That is nil if unknown. The sales
// are those of events, which has the executed transactions of each chunk.
func formatLines(genesis, committee *protocol.Committee, block *client.SealedBlock, events [][]market.Event) (lines []byte) {
	prefix := fmt.Appendf(nil, `{"height":%d,"time_ms":%d`, block.Block.Header.Height, block.Block.Header.TimeMs)
	if committee == nil {
		prefix = append(prefix, `,"unknown_rules":true`...)
	} else if parameters := &committee.Parameters; parameters.RulesVersion != genesis.Parameters.RulesVersion || parameters.Fee != genesis.Parameters.Fee {
		prefix = fmt.Appendf(prefix, `,"rules_version":%d,"fee":%d`, parameters.RulesVersion, parameters.Fee)
	}
	paddingCount := 0
	var noEvent market.Event
	for chunkIndex, effects := range block.Effects {
		remaining := events[chunkIndex]
		for index, raw := range protocol.ListTransactions(effects.Batches) {
			if paddingCount > 0 && raw.IsPadding() {
				paddingCount--
				continue
			}
			paddingCount = 0
			event := &noEvent
			if len(remaining) > 0 && remaining[0].Index == index {
				event, remaining = &remaining[0], remaining[1:]
			}
			transaction, operation := market.DescribeTransaction(genesis.ChainID, raw)
			code := effects.Outcomes[index].Reason
			if code == protocol.CodeMalformed { // It may be well formed under later rules.
				transaction.Transaction, operation = protocol.Transaction{}, market.Operation{}
			}
			lines = appendContext(append(lines, prefix...), committee, &transaction.Transaction, operation.Kind)
			if committee != nil && index == 0 {
				lines = appendPayout(lines, committee, effects.Writes)
			}
			if transaction.Atomic != nil {
				lines = appendSteps(lines, committee, &transaction.Transaction, effects.Outcomes[index], event.Steps)
				paddingCount = len(transaction.Atomic.Steps) - 1
			}
			if committee != nil {
				paddingCount += contract.DeclareTransaction(market.Application{}, transaction).CountCostPadding(&committee.Parameters)
			}
			lines = appendTransaction(appendSale(lines, event), &transaction, &operation, code)
		}
	}
	return lines
}

// appendContext appends the terms of the epoch and the keys on which an operation of kind depends.
func appendContext(
	line []byte, committee *protocol.Committee, transaction *protocol.Transaction, kind market.OperationKind,
) []byte {
	rules := protocol.Rules3
	if committee != nil {
		line, rules = appendMoneyTerms(line, &committee.Parameters.Money, kind), committee.Parameters.RulesVersion
	}
	if kind.ManagesKeys() && rules >= protocol.Rules3 || kind.IsDefined() && rules >= protocol.Rules4 {
		line = append(hex.AppendEncode(append(line, `,"signer_key":"`...), transaction.GetSenderKey().Bytes()), '"')
	}
	if transaction.Sponsor != nil && rules >= protocol.Rules4 {
		line = append(hex.AppendEncode(append(line, `,"sponsor_key":"`...), transaction.Sponsor.PublicKey[:]), '"')
	}
	return line
}

// appendSteps appends the operations of an atomic transaction with outcome. steps has their events, or is nil.
func appendSteps(
	line []byte, committee *protocol.Committee, transaction *protocol.Transaction, outcome protocol.Outcome, steps []market.Event,
) []byte {
	if outcome.Reason.Status() == protocol.StatusFailed {
		line = fmt.Appendf(line, `,"failed_operation":%d`, outcome.Allocated)
	}
	separator := `,"operations":[`
	for index, step := range transaction.Atomic.Steps {
		fields, operation := transaction.ExtractStep(index), market.DecodeOperation(step.Payload)
		fields.Sponsor = nil
		line = append(line, separator...)
		line = fmt.Appendf(line, `{"party":%d,"account":%d,"nonce":%d`, step.PartyIndex, fields.Account, fields.Nonce)
		line = appendContext(line, committee, &fields, operation.Kind)
		if steps != nil {
			line = appendSale(line, &steps[index])
		}
		otherKeys := transaction.Atomic.Parties[step.PartyIndex].ListKeys()[1:]
		if len(otherKeys) > 0 {
			encoded, _ := json.Marshal(otherKeys) // Encoding keys cannot fail.
			line = append(append(line, `,"other_signer_keys":`...), encoded...)
		}
		line, separator = append(operation.AppendJSONFields(append(line, ',')), '}'), ","
	}
	return append(line, ']')
}

// appendMoneyTerms appends those of the epoch's terms that are set and on which an operation of kind depends.
func appendMoneyTerms(line []byte, money *protocol.Money, kind market.OperationKind) []byte {
	switch {
	case (kind == market.Issue || kind == market.Redeem) && money.Issuer.IsSet:
		return fmt.Appendf(line, `,"issuer":%s`, money.Issuer)
	case (kind == market.HoldFunds || kind == market.ReleaseFunds) && money.IssuerMayHold:
		return fmt.Appendf(line, `,"issuer":%s,"issuer_may_hold":true`, money.Issuer)
	case (kind == market.BuyItem || kind == market.AcceptOffer || kind == market.SettleAuction) && money.MarketplaceFeeBps > 0:
		return fmt.Appendf(line, `,"marketplace_fee_bps":%d,"marketplace_account":%s`, money.MarketplaceFeeBps, money.MarketplaceAccount)
	}
	return line
}

// appendPayout appends the payout with which the chunk with writes began, if there is one.
func appendPayout(line []byte, committee *protocol.Committee, writes []protocol.Write) []byte {
	index, found := protocol.SearchWrites(writes, contract.MakeFeePoolKey())
	if !found {
		return line
	}
	paidEpoch := contract.DecodeFeePool(writes[index].Old.Value).Epoch
	if paidEpoch >= min(contract.DecodeFeePool(writes[index].Value).Epoch, committee.Epoch) {
		return line
	}
	payout, _ := json.Marshal(committee.ComputePayout(paidEpoch)) // Encoding integers cannot fail.
	return append(append(line, `,"payout":`...), payout...)
}

func appendTransaction(line []byte, transaction *protocol.CheckedTransaction, operation *market.Operation, code protocol.Code) []byte {
	line = hex.AppendEncode(append(line, `,"id":"`...), transaction.ID[:])
	line = strconv.AppendUint(append(line, `","account":`...), transaction.Account, 10)
	line = strconv.AppendUint(append(line, `,"nonce":`...), transaction.Nonce, 10)
	if transaction.HasExpiringNonce {
		line = strconv.AppendUint(append(line, `,"nonce_expiry_ms":`...), transaction.ExpiryMs, 10)
	}
	if transaction.Sponsor != nil {
		line = strconv.AppendUint(append(line, `,"sponsor":`...), transaction.Sponsor.Account, 10)
	}
	line = operation.AppendJSONFields(append(line, ','))
	line = append(append(line, `,"status":"`...), code.Status()...)
	line = append(append(line, `","code":"`...), market.GetCodeName(code)...)
	return append(line, "\"}\n"...)
}
