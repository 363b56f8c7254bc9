package audit

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

func TestOldPrefixPassesOnlyIfItsLastHeightIsNamed(t *testing.T) {
	t.Parallel()
	l := newLedgerAt(t, time.Now().Add(-24*time.Hour))
	l.sealTransfers(nil)
	l.sealTransfers(nil)
	ledgerClient := l.openClient(t)
	var output strings.Builder
	for _, run := range []func(context.Context) error{
		func(ctx context.Context) error { return Export(ctx, ledgerClient, 1, nil, &output) },
		func(ctx context.Context) error { _, err := Run(ctx, Config{Client: ledgerClient}); return err },
	} {
		ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
		require.ErrorIs(t, run(ctx), client.ErrStale)
		cancel()
	}
	require.Empty(t, output.String())

	report, err := Run(t.Context(), Config{Client: ledgerClient, ToHeight: new(uint64(1))})
	require.NoError(t, err)
	require.EqualValues(t, heightTransactionCount, report.TransactionCount)
	require.NoError(t, Export(t.Context(), ledgerClient, 1, new(uint64(2)), &output))
	require.Equal(t, 2*heightTransactionCount, strings.Count(output.String(), "\n"))
}

func TestExportKeepsAnEmptyEntryAfterMissingPadding(t *testing.T) {
	l := newLedger(t)
	committee, step := l.chain.Committee, protocol.Step{Payload: market.Operation{Kind: market.Transfer}.Encode()}
	party := protocol.Party{Signatures: []protocol.KeySignature{{}}}
	atomic := wire.Encode(&protocol.Transaction{
		ChainID: committee.ChainID, Atomic: &protocol.Atomic{Parties: []protocol.Party{party}, Steps: []protocol.Step{step, step}},
	})
	l.sealBatches([]protocol.Batch{protocol.NewBatch(0, 100, []protocol.RawTransaction{atomic, l.signTransfer(), nil})}, nil)
	var output strings.Builder
	require.NoError(t, Export(t.Context(), l.openClient(t), 1, nil, &output))
	require.Equal(t, 3, strings.Count(output.String(), "\n"), output.String())
}
