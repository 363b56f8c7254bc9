package gateway_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/api/remint/v1/remintv1connect"
	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/role/gateway"
	"github.com/remint/remint/internal/tool/audit"
)

const (
	// Each authority mints freezeStepCount items of its own drop for frozenOwner, and freezes them in one transaction.
	frozenOwner, firstAuthority, freezeStepCount = 7, 10, protocol.MaxAtomicSteps
	// The records of fullLogAuthorities fill the log.
	fullLogAuthorities = protocol.MaxChunkLogRecords / freezeStepCount
	authorityCount     = 3*fullLogAuthorities + 2
)

// signFreezes returns transactions whose log records are all equal, because they share the nonce and the expiry.
func (n *network) signFreezes() (transactions []protocol.RawTransaction) {
	for authority := uint64(firstAuthority); authority < firstAuthority+authorityCount; authority++ {
		var operations []market.Operation
		for serial := range uint64(freezeStepCount) {
			operations = append(operations, client.FreezeItem(authority, serial))
		}
		transactions = append(transactions, n.signAtomic([]protocol.Party{{Account: authority}}, operations...))
	}
	return transactions
}

// sealEqualRecords returns the number of transactions that concern frozenOwner.
func (n *network) sealEqualRecords(g *testGateway) (eventCount int) {
	var creations, mints []protocol.RawTransaction
	for authority := uint64(firstAuthority); authority < firstAuthority+authorityCount; authority++ {
		terms := client.DropTerms{Supply: freezeStepCount, Terms: client.Terms{Authority: &authority}}
		creations = append(creations, n.signTransaction(authority, 1, client.CreateDrop(authority, terms)))
		for serial := range uint64(freezeStepCount) {
			mints = append(mints, n.signTransaction(authority, 2+serial, client.MintItem(authority, frozenOwner)))
		}
	}
	n.submitAndWait(g, creations...)
	n.submitAndWait(g, mints...)
	// The first height repeats its own records. The later ones repeat those of a lower height, and the last ends the history.
	freezes := n.signFreezes()
	n.submitAndWait(g, freezes[:authorityCount-2]...)
	n.submitAndWait(g, freezes[authorityCount-2])
	n.submitAndWait(g, n.signTransaction(1, 0, client.Transfer(frozenOwner, 1)))
	n.submitAndWait(g, freezes[authorityCount-1])
	n.finishGatewayWork()
	return len(mints) + len(freezes) + 1
}

func TestRepeatedRecordsHaveTheirAmounts(t *testing.T) {
	for _, rules := range []protocol.RulesVersion{protocol.Rules6, protocol.Rules7} {
		t.Run(fmt.Sprint("rules=", rules), func(t *testing.T) {
			t.Parallel()
			n := newNetworkWithOptions(t, networkOptions{rules: rules})
			g := n.addGateway(gateway.Start)
			eventCount := n.sealEqualRecords(g)
			ctx, server := n.startServer(g)
			ledger := n.openClient(server.URL)
			events := collectEvents(t, ctx, ledger, "0", client.EventFilter{Account: new(uint64(frozenOwner))}, eventCount)
			slices.Reverse(events)
			hasAbsences := false
			for _, event := range events {
				for _, step := range event.Steps {
					require.Equal(t, new(uint64(frozenOwner)), step.Owner, event.Cursor)
					var proof protocol.RecordProof
					_, err := protocol.DecodeProof(step.AmountsProof, &proof)
					require.NoError(t, err)
					hasAbsences = hasAbsences || len(proof.Absences) > 0
				}
			}
			require.Equal(t, rules == protocol.Rules6, hasAbsences)
			require.Empty(t, collectPages(t, ctx, ledger.ListTransactions, 0))
			storefront := remintv1connect.NewStorefrontServiceClient(server.Client(), server.URL)
			for _, limit := range []uint32{7, 256} {
				var proven, claimed []string
				for request := (client.PageRequest{Limit: limit}); proven == nil || request.Cursor != ""; {
					page, err := ledger.ListTransactions(ctx, frozenOwner, request)
					require.NoError(t, err)
					require.True(t, page.IsComplete)
					proven, request.Cursor = append(proven, listCursors(page.Rows)...), page.NextCursor
				}
				require.Equal(t, listCursors(events), proven)
				for page := (&remintv1.Page{Limit: limit}); claimed == nil || page.Cursor != ""; {
					response, err := storefront.ListTransactions(ctx, connect.NewRequest(&remintv1.ListTransactionsRequest{Account: frozenOwner, Page: page}))
					require.NoError(t, err)
					for _, event := range response.Msg.Events {
						claimed = append(claimed, event.Cursor)
					}
					page.Cursor = response.Msg.NextCursor
				}
				require.Equal(t, proven, claimed)
			}
			var lines strings.Builder
			lastHeight := events[0].Receipt.Height
			require.NoError(t, audit.Export(ctx, ledger, 1, &lastHeight, &lines))
			require.Equal(t, authorityCount*freezeStepCount, strings.Count(lines.String(), fmt.Sprintf(`"item_owner":%d,`, frozenOwner)))
			report, err := audit.Run(ctx, audit.Config{Client: ledger, RecentHeightCount: lastHeight, ToHeight: &lastHeight})
			require.NoError(t, err)
			require.Equal(t, rules == protocol.Rules6, report.RepeatedRecordCount > 0)
		})
	}
}
