package audit

import (
	"context"
	"encoding/hex"
	"fmt"
	"io"
	"strconv"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/parallel"
	"github.com/remint/remint/internal/protocol"
)

// Export writes every ordered transaction of the heights from fromHeight to toHeight, inclusive, as
// JSON Lines. A nil toHeight selects the latest seal. Each block is verified against its seal
// first. A malformed transaction has account and nonce 0 and an empty op.
func Export(ctx context.Context, ledger *client.Client, fromHeight uint64, toHeight *uint64, output io.Writer) error {
	status, err := ledger.GetStatus(ctx)
	if err != nil {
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
			if len(block.Effects) > 0 && !emit(block) {
				return ctx.Err()
			}
			return nil
		})
	}
	format := func(block *client.SealedBlock) ([]byte, error) {
		return formatBlock(ledger.Genesis().ChainID, block), nil
	}
	return parallel.MapOrdered(ctx, receive, format, func(lines []byte) error {
		_, err := output.Write(lines)
		return err
	})
}

func formatBlock(chainID protocol.ChainID, block *client.SealedBlock) (lines []byte) {
	for _, effects := range block.Effects {
		for index, raw := range protocol.ListTransactions(effects.Batches) {
			transaction := protocol.ParseTransaction(chainID, raw)
			lines = appendLine(lines, &block.Block.Header, &transaction, effects.Outcomes[index].Reason)
		}
	}
	return lines
}

func appendLine(line []byte, header *protocol.BlockHeader, transaction *protocol.CheckedTransaction, code protocol.Code) []byte {
	line = strconv.AppendUint(append(line, `{"height":`...), header.Height, 10)
	line = strconv.AppendUint(append(line, `,"time_ms":`...), header.TimeMs, 10)
	line = hex.AppendEncode(append(line, `,"id":"`...), transaction.ID[:])
	line = strconv.AppendUint(append(line, `","account":`...), transaction.Account, 10)
	line = strconv.AppendUint(append(line, `,"nonce":`...), transaction.Nonce, 10)
	line = transaction.Operation.AppendJSONFields(append(line, ','))
	line = append(append(line, `,"status":"`...), code.Status()...)
	line = append(append(line, `","code":"`...), code.String()...)
	return append(line, "\"}\n"...)
}
