package gateway_test

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/api/remint/v1/remintv1connect"
	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/role/gateway"
	"github.com/remint/remint/internal/testing/ledgertest"
)

// tradedLedger is a gateway with the traffic of a hotMarket, and sponsored purchases.
type tradedLedger struct {
	*network
	ctx     context.Context
	server  *httptest.Server
	backend gateway.Backend
	// events is newest first. Those from firstCountedHeight on have protocol.Rules6.
	events             []client.Event
	firstCountedHeight uint64
	// oldStatusProof shows that nothing was counted before the activation.
	oldStatusProof []byte
}

func (n *network) addSponsor(raw protocol.RawTransaction, sponsor uint64) protocol.RawTransaction {
	envelope, err := raw.DecodeEnvelope()
	require.NoError(n, err)
	envelope.SignAsSponsor(sponsor, devkeys.DeriveAccountKey(protocol.Hash{}, sponsor))
	return envelope.Sign(devkeys.DeriveAccountKey(protocol.Hash{}, envelope.Account))
}

// sealSponsoredPurchases lets the creator, who also earns, and account 5 sponsor purchases.
func (m *hotMarket) sealSponsoredPurchases(g *testGateway) {
	start := len(m.transactions)
	for _, sponsor := range []uint64{hotCreator, 5, 5} {
		m.addOperation(6, client.BuyDrop(hotDrop, 1))
		m.transactions[len(m.transactions)-1] = m.addSponsor(m.transactions[len(m.transactions)-1], sponsor)
	}
	m.submitAndWait(g, m.transactions[start:]...)
}

// newTradedLedger trades under genesisRules, and then under protocol.Rules6.
func newTradedLedger(t *testing.T, genesisRules protocol.RulesVersion) *tradedLedger {
	n := newEpochNetworkWithOptions(t, networkOptions{rules: genesisRules})
	g, l := n.addGatewayWithHistory(replica.HistoryConfig{}), &tradedLedger{network: n.network}
	m := &hotMarket{network: n.network, random: rand.New(rand.NewPCG(1, 0))}
	m.runRounds(g)
	m.sealSponsoredPurchases(g)
	if genesisRules < protocol.Rules6 {
		_, values, err := g.ReadValues([]state.Key{market.MakeCounterStatusKey()}, nil)
		require.NoError(t, err)
		l.oldStatusProof = values[0].Proof
		parameters := n.latest.Parameters
		parameters.RulesVersion = protocol.Rules6
		data, err := json.Marshal(protocol.Change{Version: protocol.Version, GenesisHash: n.latest.GenesisHash, Epoch: 1, Parameters: &parameters, ClusterSize: 4})
		require.NoError(t, err)
		n.changes[1] = data
		n.waitUntil("the items are counted", func() bool {
			_, values, err := g.ReadValues([]state.Key{market.MakeCounterStatusKey()}, nil)
			if err != nil {
				return false
			}
			status, err := market.DecodeCounterStatus(values[0].Value)
			return err == nil && status.HasItemCounts
		})
		l.firstCountedHeight = n.latest.GetBaseHeight() + 1
	}
	m.sealSponsoredPurchases(g)
	start := len(m.transactions)
	m.addOperation(2, client.CreateAccount(client.GenerateKey().Public()))
	m.addOperation(7, client.ListItem(0, 7, 3))
	m.addOperation(7, client.Transfer(keyedAccountCount+9, 1))
	// A mint and a change of one item share a chunk.
	m.addOperation(8, client.CreateDrop(9, client.DropTerms{Supply: 2}))
	m.addOperation(8, client.BuyDrop(9, 0))
	m.addOperation(8, client.ListItem(9, 0, 1))
	m.addOperation(8, client.BuyDrop(9, 0))
	m.submitAndWait(g, m.transactions[start:]...)
	start = len(m.transactions)
	m.addOperation(8, client.TransferItem(9, 1, 2))
	m.submitAndWait(g, m.transactions[start:]...)
	m.runTrades(g, 4)
	l.ctx, l.server = n.startServer(g)
	l.backend = g.MakeBackend()
	l.events = collectEvents(t, l.ctx, n.openClient(l.server.URL), "0", client.EventFilter{}, len(m.transactions))
	slices.Reverse(l.events)
	return l
}

// testHistory is a history with a definition that shares no code with the gateway and the client.
type testHistory struct {
	name     string
	list     func(*client.Client, context.Context, client.PageRequest) (client.Page[client.Event], error)
	contains func(client.Event) bool
}

func listTestHistories() (histories []testHistory) {
	lists := []func(*client.Client, context.Context, uint64, client.PageRequest) (client.Page[client.Event], error){
		(*client.Client).ListTransactions, (*client.Client).ListTransactionsAndEarnings, (*client.Client).ListFullHistory,
	}
	for _, account := range []uint64{hotCreator, 2, 5, 7, 9, keyedAccountCount, keyedAccountCount + 1} {
		for level, list := range lists {
			histories = append(histories, testHistory{
				name: fmt.Sprintf("account=%d level=%d", account, level),
				list: func(c *client.Client, ctx context.Context, page client.PageRequest) (client.Page[client.Event], error) {
					return list(c, ctx, account, page)
				},
				contains: func(e client.Event) bool {
					kind, isOK := e.Operation.Kind, e.Receipt.Status == client.StatusOK
					return e.Account == account || isOK && e.Operation.To == account ||
						isOK && kind == market.CreateAccount && e.Receipt.Allocated == account || isOK && kind == market.BuyItem && e.Sale.Seller == account ||
						level >= 1 && e.Sale != nil && e.Sale.SumEarnings(account) > 0 || level == 2 && e.Sponsor != nil && *e.Sponsor == account
				},
			})
		}
	}
	for _, item := range [][2]uint64{{hotDrop, 0}, {hotDrop, 1}, {hotDrop, 5}, {hotDrop, 23}, {hotDrop, 98}, {9, 0}, {9, 1}, {0, 7}, {0, 9}} {
		histories = append(histories, testHistory{
			name: fmt.Sprintf("item=%v", item),
			list: func(c *client.Client, ctx context.Context, page client.PageRequest) (client.Page[client.Event], error) {
				return c.ListItemHistory(ctx, item[0], item[1], page)
			},
			contains: func(e client.Event) bool {
				serial, kinds := e.Operation.Serial, []market.OperationKind{market.BuyDrop, market.ListItem, market.CancelListing, market.BuyItem, market.TransferItem}
				if e.Operation.Kind == market.BuyDrop {
					serial = e.Receipt.Allocated
				}
				return e.Receipt.Status == client.StatusOK && slices.Contains(kinds, e.Operation.Kind) && item == [2]uint64{e.Operation.Drop, serial}
			},
		})
	}
	return histories
}

// requireHistory reads h from the cursor of l.events[startIndex], or from its start if that is negative. The pages with
// IsComplete must have exactly the counted events. It returns the rows of the others, and the older events.
func (l *tradedLedger) requireHistory(t *testing.T, c *client.Client, h testHistory, startIndex int, limit uint32) (claimed, older []string) {
	var counted, proven []string
	for _, event := range l.events[max(startIndex, 0):] {
		if h.contains(event) && event.Receipt.Height >= l.firstCountedHeight {
			counted = append(counted, event.Cursor)
		} else if h.contains(event) {
			older = append(older, event.Cursor)
		}
	}
	request := client.PageRequest{Limit: limit}
	if startIndex >= 0 {
		request.Cursor = l.events[startIndex].Cursor
	}
	for pageCount := 1; ; pageCount++ {
		page, err := h.list(c, l.ctx, request)
		require.NoError(t, err, "%s: %+v", h.name, request)
		require.LessOrEqual(t, pageCount, len(l.events), h.name)
		require.LessOrEqual(t, len(page.Rows), int(limit), h.name)
		if page.IsComplete {
			proven = append(proven, listCursors(page.Rows)...)
		} else {
			require.Positive(t, l.firstCountedHeight, "%s has a claim", h.name)
			claimed = append(claimed, listCursors(page.Rows)...)
		}
		if request.Cursor = page.NextCursor; page.NextCursor == "" {
			require.Equal(t, counted, proven, h.name)
			require.False(t, page.IsComplete && len(older) > 0, "%s has a proven end above older events", h.name)
			return claimed, older
		}
	}
}

// forgingStorefront alters every second answer of an honest gateway, with parts of all earlier answers.
type forgingStorefront struct {
	remintv1connect.UnimplementedStorefrontServiceHandler
	honest  remintv1connect.StorefrontServiceClient
	mutex   sync.Mutex
	random  *rand.Rand
	cursors []string
	answers []*remintv1.ListItemHistoryResponse
	isLying bool
}

func drawElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

// forgePage returns the result of ask, which passes page to the honest gateway.
func (f *forgingStorefront) forgePage(page *remintv1.Page, ask func() (*remintv1.ListItemHistoryResponse, error)) (*remintv1.ListItemHistoryResponse, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isLying = !f.isLying
	if f.isLying && f.random.IntN(3) == 0 {
		page.Cursor = drawElement(f.random, f.cursors)
	}
	honest, err := ask()
	if err != nil || !f.isLying {
		return honest, err
	}
	f.answers = append(f.answers, honest)
	r := proto.CloneOf(honest)
	for range f.random.IntN(3) {
		other := drawElement(f.random, f.answers[max(len(f.answers)-4, 0):])
		p, index := r.Completeness, f.random.IntN(len(r.Events)+1)
		switch fields := []*[]byte{&p.Upper, &p.Lower, &p.Origin, &p.Status, &p.Progress}; f.random.IntN(7) {
		case 0:
			r.Events = slices.Delete(r.Events, index, min(index+1, len(r.Events)))
		case 1:
			r.Events = r.Events[:index]
		case 2:
			r.Events = slices.Concat(r.Events[:index], other.Events[:min(1, len(other.Events))], r.Events[min(index+1, len(r.Events)):])
		case 3:
			r.Events, p.Upper = nil, p.Lower
		case 4:
			r.NextCursor = drawElement(f.random, []string{"", "1", page.Cursor})
		case 5:
			r.Events, r.NextCursor = nil, "1"
		default:
			o := other.Completeness
			*drawElement(f.random, fields) = drawElement(f.random, [][]byte{nil, o.Upper, o.Lower, o.Origin, o.Status})
		}
	}
	return r, nil
}

func (f *forgingStorefront) ListItemHistory(ctx context.Context, request *connect.Request[remintv1.ListItemHistoryRequest]) (*connect.Response[remintv1.ListItemHistoryResponse], error) {
	forged, err := f.forgePage(request.Msg.Page, func() (*remintv1.ListItemHistoryResponse, error) {
		response, err := f.honest.ListItemHistory(ctx, connect.NewRequest(request.Msg))
		if err != nil {
			return nil, err
		}
		return response.Msg, nil
	})
	return connect.NewResponse(forged), err
}

func (f *forgingStorefront) ListTransactions(ctx context.Context, request *connect.Request[remintv1.ListTransactionsRequest]) (*connect.Response[remintv1.ListTransactionsResponse], error) {
	r, err := f.forgePage(request.Msg.Page, func() (*remintv1.ListItemHistoryResponse, error) {
		response, err := f.honest.ListTransactions(ctx, connect.NewRequest(request.Msg))
		if err != nil {
			return nil, err
		}
		m := response.Msg
		return &remintv1.ListItemHistoryResponse{Events: m.Events, NextCursor: m.NextCursor, IndexedHeight: m.IndexedHeight, Completeness: m.Completeness}, nil
	})
	return connect.NewResponse(&remintv1.ListTransactionsResponse{
		Events: r.GetEvents(), NextCursor: r.GetNextCursor(), IndexedHeight: r.GetIndexedHeight(), Completeness: r.GetCompleteness(),
	}), err
}

// anchorAfter gives the responses of next a valid Ancestry, so that only their other proofs can reveal a forgery.
func (l *tradedLedger) anchorAfter(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		message := request.Any().(proto.Message).ProtoReflect()
		knownHeight := request.Any().(remintv1.AnchoredRequest).GetAncestry().GetKnownHeight()
		message.Clear(message.Descriptor().Fields().ByName("ancestry"))
		response, err := next(ctx, request)
		if err != nil {
			return nil, err
		}
		// A forger's responses share their events.
		forged := response.Any().(proto.Message)
		clone := proto.Clone(forged)
		proto.Reset(forged)
		proto.Merge(forged, clone)
		return response, l.backend.AnchorResponse(forged.(remintv1.AnchoredResponse), knownHeight)
	}
}

// openClientBehind returns a client whose StorefrontService is storefront, and whose other services are honest.
func (l *tradedLedger) openClientBehind(t *testing.T, storefront remintv1connect.StorefrontServiceHandler) *client.Client {
	mux := http.NewServeMux()
	mux.Handle("/", l.server.Config.Handler)
	mux.Handle(remintv1connect.NewStorefrontServiceHandler(storefront, connect.WithInterceptors(connect.UnaryInterceptorFunc(l.anchorAfter))))
	server := ledgertest.NewServer(mux)
	server.Start()
	t.Cleanup(server.Close)
	return l.openClient(server.URL)
}

// omittingStorefront omits the first item of the first page.
type omittingStorefront struct {
	remintv1connect.UnimplementedStorefrontServiceHandler
	honest remintv1connect.StorefrontServiceClient
}

func (o omittingStorefront) ListItems(ctx context.Context, request *connect.Request[remintv1.ListItemsRequest]) (*connect.Response[remintv1.ListItemsResponse], error) {
	response, err := o.honest.ListItems(ctx, connect.NewRequest(request.Msg))
	if err != nil {
		return nil, err
	}
	if request.Msg.Page.Cursor == "" {
		response.Msg.Items = response.Msg.Items[1:]
	}
	return connect.NewResponse(response.Msg), nil
}

// backdatingStorefront claims the height before that of its proofs as the indexed one.
type backdatingStorefront struct{ omittingStorefront }

func (b backdatingStorefront) ListItems(ctx context.Context, request *connect.Request[remintv1.ListItemsRequest]) (*connect.Response[remintv1.ListItemsResponse], error) {
	response, err := b.honest.ListItems(ctx, connect.NewRequest(request.Msg))
	if err != nil {
		return nil, err
	}
	response.Msg.IndexedHeight = response.Msg.Height - 1
	return connect.NewResponse(response.Msg), nil
}

// itemForger passes each history of an item through alter.
type itemForger struct {
	remintv1connect.UnimplementedStorefrontServiceHandler
	honest remintv1connect.StorefrontServiceClient
	alter  func(*remintv1.ListItemHistoryResponse)
}

func (f itemForger) ListItemHistory(ctx context.Context, request *connect.Request[remintv1.ListItemHistoryRequest]) (*connect.Response[remintv1.ListItemHistoryResponse], error) {
	response, err := f.honest.ListItemHistory(ctx, connect.NewRequest(request.Msg))
	if err != nil {
		return nil, err
	}
	f.alter(response.Msg)
	return connect.NewResponse(response.Msg), nil
}

// requireMints offers genuine proofs that would hide a mint, or let it seem older than the counters.
func (l *tradedLedger) requireMints(t *testing.T, honest remintv1connect.StorefrontServiceClient) {
	before := &remintv1.ListItemHistoryRequest{Drop: 9, Page: &remintv1.Page{Cursor: "1"}, WithCompleteness: true}
	absence, err := honest.ListItemHistory(l.ctx, connect.NewRequest(before))
	require.NoError(t, err)
	hiding := l.openClientBehind(t, itemForger{honest: honest, alter: func(response *remintv1.ListItemHistoryResponse) {
		response.Events, response.Completeness.Origin = response.Events[:1], absence.Msg.Completeness.Origin
	}})
	_, err = hiding.ListItemHistory(l.ctx, 9, 0, client.PageRequest{})
	require.ErrorContains(t, err, "the page lacks the mint")
	if l.oldStatusProof != nil {
		denying := l.openClientBehind(t, itemForger{honest: honest, alter: func(response *remintv1.ListItemHistoryResponse) {
			response.Completeness.Status = l.oldStatusProof
		}})
		_, err = denying.ListItemHistory(l.ctx, 9, 1, client.PageRequest{})
		require.ErrorContains(t, err, "status proof")
	}
}

func TestHistoriesAndInventoriesAreComplete(t *testing.T) {
	for _, rules := range []protocol.RulesVersion{protocol.Rules5, protocol.Rules6} {
		t.Run(fmt.Sprint("genesis with rules ", rules), func(t *testing.T) {
			t.Parallel()
			l := newTradedLedger(t, rules)
			honest, direct := remintv1connect.NewStorefrontServiceClient(l.server.Client(), l.server.URL), l.openClient(l.server.URL)
			for seed, h := range listTestHistories() {
				t.Run(h.name, func(t *testing.T) {
					t.Parallel()
					random := rand.New(rand.NewPCG(uint64(seed), 0))
					for _, startIndex := range []int{-1, random.IntN(len(l.events)), random.IntN(30)} {
						claimed, older := l.requireHistory(t, direct, h, startIndex, 1+random.Uint32N(30))
						require.Equal(t, older, claimed)
					}
					forged := l.openClientBehind(t, &forgingStorefront{honest: honest, random: random, cursors: listCursors(l.events)})
					for _, limit := range []uint32{8, 30, 50} {
						claimed, older := l.requireHistory(t, forged, h, -1, limit)
						// A claim may omit rows, but neither repeat nor reorder them.
						remaining := slices.DeleteFunc(older, func(cursor string) bool { return !slices.Contains(claimed, cursor) })
						require.True(t, slices.Equal(remaining, claimed), "claimed=%v, expected %v", claimed, remaining)
					}
				})
			}
			l.requireMints(t, honest)
			omitting := l.openClientBehind(t, omittingStorefront{honest: honest})
			for account := uint64(2); account <= 4; account++ {
				page, err := direct.ListItems(l.ctx, account, client.PageRequest{})
				require.NoError(t, err)
				require.True(t, page.IsComplete)
				require.EqualValues(t, len(page.Rows), *page.TotalCount)
				for _, limit := range []uint32{2, 50} {
					page, err = omitting.ListItems(l.ctx, account, client.PageRequest{Limit: limit})
					for err == nil && page.NextCursor != "" {
						require.False(t, page.IsComplete)
						page, err = omitting.ListItems(l.ctx, account, client.PageRequest{Limit: limit, Cursor: page.NextCursor})
					}
					require.ErrorIs(t, err, client.ErrInvalidProof)
				}
			}
		})
	}
}

func TestCompleteInventoryHasTheHeightOfItsProofs(t *testing.T) {
	t.Parallel()
	l := newTradedLedger(t, protocol.Rules6)
	honest := remintv1connect.NewStorefrontServiceClient(l.server.Client(), l.server.URL)
	page, err := l.openClientBehind(t, backdatingStorefront{omittingStorefront{honest: honest}}).ListItems(l.ctx, 2, client.PageRequest{})
	require.NoError(t, err)
	require.NotNil(t, page.TotalCount)
	require.Equal(t, page.Rows[0].Height, page.IndexedHeight)
}

func TestPagesOfAnInventoryKeepTheHeightOfTheFirst(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, keyedAccountCount)
	g := n.addGateway(gateway.Start)
	n.submitAndWait(g, n.signTransaction(1, 0, client.CreateDrop(7, client.DropTerms{Supply: 99})))
	for nonce, buyer := range []uint64{2, 3, 3, 3, 2, 2} {
		n.submitAndWait(g, n.signTransaction(buyer, uint64(nonce), client.BuyDrop(7, 0)))
	}
	changes := []protocol.RawTransaction{n.signTransaction(2, 10, client.TransferItem(7, 4, 3))}
	for serial := uint64(1); serial <= 3; serial++ {
		changes = append(changes, n.signTransaction(3, 10+serial, client.TransferItem(7, serial, 2)))
	}
	ctx, server := n.startServer(g)
	ledger := n.openClient(server.URL)
	page, err := ledger.ListItems(ctx, 2, client.PageRequest{Limit: 1})
	require.NoError(t, err)
	for _, raw := range changes {
		transaction, err := ledger.ParseTransaction(raw)
		require.NoError(t, err)
		receipt, err := ledger.Submit(ctx, transaction)
		require.NoError(t, err)
		require.Equal(t, client.StatusOK, receipt.Status)
	}
	rows := page.Rows
	for !page.IsComplete {
		page, err = ledger.ListItems(ctx, 2, client.PageRequest{Limit: 1, Cursor: page.NextCursor})
		require.NoError(t, err)
		rows = append(rows, page.Rows...)
	}
	requireItems(t, rows, "0/2", "7/0", "7/4", "7/5")
	requireItems(t, collectPages(t, ctx, ledger.ListItems, 2), "0/2", "7/0", "7/1", "7/2", "7/3", "7/5")
}

func TestCountedHistoryNeedsNoPrunedHeight(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, keyedAccountCount)
	g := n.addGateway(withHistory(replica.HistoryConfig{PrefersSnapshot: true, RetainedHeights: 8}))
	n.submitAndWait(g, n.signTransaction(2, 0, client.Transfer(4, 1)))
	n.runToHeight(g, snapshotAge)
	g.node.RestartWithEmptyDisk()
	n.waitUntil("the gateway is ready", func() bool { return g.CheckReady() == nil })
	n.submitAndWait(g, n.signTransaction(2, 1, client.Transfer(3, 1)))
	ctx, server := n.startServer(g)
	ledger := n.openClient(server.URL)
	page, err := ledger.ListTransactions(ctx, 3, client.PageRequest{})
	require.NoError(t, err)
	require.Equal(t, []any{1, "", true}, []any{len(page.Rows), page.NextCursor, page.IsComplete})
	page, err = ledger.ListTransactions(ctx, 2, client.PageRequest{})
	require.NoError(t, err)
	require.Len(t, page.Rows, 1)
	_, err = ledger.ListTransactions(ctx, 2, client.PageRequest{Cursor: page.NextCursor})
	require.ErrorIs(t, err, client.ErrUnavailable)
}

// Under earlier rules no index has the earnings alone, so a page may search only chunks in which the account sponsors.
func TestSparseOlderHistoryAdvancesByProvenWrites(t *testing.T) {
	t.Parallel()
	const sponsor = 1
	n := newEpochNetworkWithOptions(t, networkOptions{rules: protocol.Rules5})
	g := n.addGatewayWithHistory(replica.HistoryConfig{})
	n.submitAndWait(g, n.signTransfer(sponsor, 0, 1))
	n.approveChunkSize(1)
	n.waitUntil("the epoch has changed", func() bool { return n.latest.Epoch == 1 })
	var sponsored []protocol.RawTransaction
	for nonce := range uint64(300) {
		sponsored = append(sponsored, n.addSponsor(n.signTransfer(2+nonce%50, nonce, 1), sponsor))
	}
	for group := range slices.Chunk(sponsored, 50) {
		n.submitAndWait(g, group...)
	}
	ctx, server := n.startServer(g)
	ledger := n.openClient(server.URL)
	page, err := ledger.ListTransactionsAndEarnings(ctx, sponsor, client.PageRequest{})
	require.NoError(t, err)
	require.Empty(t, page.Rows)
	require.NotEmpty(t, page.NextCursor)
	require.Len(t, collectPages(t, ctx, ledger.ListTransactionsAndEarnings, sponsor), 1)
}
