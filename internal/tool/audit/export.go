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
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/parallel"
	"github.com/remint/remint/internal/protocol"
)

// Export writes every ordered transaction of the heights from fromHeight to toHeight, inclusive, as
// JSON Lines. A nil toHeight selects the latest seal. Each block is verified against its seal
// first. A malformed transaction has account and nonce 0 and an empty op. A line has rules_version
// and fee where its epoch differs in them from the genesis, or unknown_rules if this binary lacks its rules.
func Export(ctx context.Context, ledger *client.Client, fromHeight uint64, toHeight *uint64, output io.Writer) error {
	status, err := ledger.GetStatus(ctx)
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
	heights := client.BlockRange{FromHeight: max(fromHeight, 1), ToHeight: status.SealedHeight}
	if toHeight != nil {
		if *toHeight < fromHeight || *toHeight > status.SealedHeight {
			return fmt.Errorf("last height is %d, expected at least the first height %d and at most the sealed height %d",
				*toHeight, fromHeight, status.SealedHeight)
		}
		heights.ToHeight = *toHeight
	}
	receive := func(ctx context.Context, emit func(*client.SealedBlock) bool) error {
		return ledger.StreamBlocks(ctx, heights, func(block *client.SealedBlock) error {
			if err := checkEpochIsKnown(latest, block, heights); err != nil && !hasUnknownRules {
				return err
			}
			if len(block.Effects) > 0 && !emit(block) {
				return ctx.Err()
			}
			return nil
		})
	}
	format := func(block *client.SealedBlock) ([]byte, error) {
		if hasUnknownRules && block.Block.Header.Height > unsupported.BaseHeight {
			return formatBlock(ledger.Genesis(), nil, block), nil
		}
		return formatBlock(ledger.Genesis(), latest.FindByHeight(block.Block.Header.Height), block), nil
	}
	return parallel.MapOrdered(ctx, receive, format, func(lines []byte) error {
		_, err := output.Write(lines)
		return err
	})
}

// formatBlock returns the lines of block, which belongs to the epoch of committee. That is nil if unknown.
func formatBlock(genesis, committee *protocol.Committee, block *client.SealedBlock) (lines []byte) {
	prefix := fmt.Appendf(nil, `{"height":%d,"time_ms":%d`, block.Block.Header.Height, block.Block.Header.TimeMs)
	if committee == nil {
		prefix = append(prefix, `,"unknown_rules":true`...)
	} else if parameters := &committee.Parameters; parameters.RulesVersion != genesis.Parameters.RulesVersion || parameters.Fee != genesis.Parameters.Fee {
		prefix = fmt.Appendf(prefix, `,"rules_version":%d,"fee":%d`, parameters.RulesVersion, parameters.Fee)
	}
	for _, effects := range block.Effects {
		for index, raw := range protocol.ListTransactions(effects.Batches) {
			transaction, operation := market.DescribeTransaction(genesis.ChainID, raw)
			code := effects.Outcomes[index].Reason
			if code == protocol.CodeMalformed { // It may be well formed under later rules.
				transaction.Transaction, operation = protocol.Transaction{}, market.Operation{}
			}
			if lines = append(lines, prefix...); committee != nil {
				if lines = appendMoneyTerms(lines, &committee.Parameters.Money, operation.Kind); index == 0 {
					lines = appendPayout(lines, committee, effects.Writes)
				}
			}
			if operation.Kind.ManagesKeys() && (committee == nil || committee.Parameters.RulesVersion >= protocol.Rules3) {
				lines = fmt.Appendf(lines, `,"signer_key":"%s"`, transaction.GetSenderKey())
			}
			lines = appendTransaction(lines, &transaction, &operation, code)
		}
	}
	return lines
}

// appendMoneyTerms appends those of the epoch's terms that are set and on which an operation of kind depends.
func appendMoneyTerms(line []byte, money *protocol.Money, kind market.OperationKind) []byte {
	switch {
	case (kind == market.Issue || kind == market.Redeem) && money.Issuer.IsSet:
		return fmt.Appendf(line, `,"issuer":%s`, money.Issuer)
	case kind == market.BuyItem && money.MarketplaceFeeBps > 0:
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
