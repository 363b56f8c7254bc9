package gateway_test

import (
	"bytes"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/api/remint/v1/remintv1connect"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/role/gateway"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/storage"
)

// corruptingEnv passes each value that is read from the archive through alterValue, once that is set.
type corruptingEnv struct {
	node.Env
	alterValue atomic.Pointer[func([]byte) []byte]
	failure    atomic.Pointer[error]
}

func (e *corruptingEnv) startGateway(original node.Env, config gateway.Config) (*gateway.Gateway, error) {
	e.Env = original
	return gateway.Start(e, config)
}

func (e *corruptingEnv) Fail(err error) { e.failure.Store(&err) }

func (e *corruptingEnv) OpenStore(name string, profile storage.Profile) (storage.Store, error) {
	store, err := e.Env.OpenStore(name, profile)
	if name == "archive" {
		store = corruptingStore{store, e}
	}
	return store, err
}

func (e *corruptingEnv) Persist(store storage.Store, batch *storage.Batch, durable func()) {
	if wrapper, isWrapped := store.(corruptingStore); isWrapped {
		store = wrapper.Store
	}
	e.Env.Persist(store, batch, durable)
}

type corruptingStore struct {
	storage.Store
	env *corruptingEnv
}

func (s corruptingStore) Get(key []byte) (value []byte, found bool, err error) {
	value, found, err = s.Store.Get(key)
	if alterValue := s.env.alterValue.Load(); found && alterValue != nil {
		value = (*alterValue)(value)
	}
	return value, found, err
}

// sealCorruptibleTransfer returns a gateway that has stored a transfer of account 1.
func sealCorruptibleTransfer(t *testing.T) (*network, *corruptingEnv, *testGateway, protocol.RawTransaction) {
	n, env := newNetwork(t, keyedAccountCount), &corruptingEnv{}
	g := n.addGateway(env.startGateway)
	transaction := n.signTransfer(1, 0, 1)
	n.requireReceipt(n.submitAndWait(g, transaction)[0], transaction, protocol.CodeNone)
	n.world.RunFor(time.Second) // The index then holds the transaction.
	return n, env, g, transaction
}

func TestCorruptRecordInAHandlerStopsTheNode(t *testing.T) {
	for name, alterValue := range map[string]func([]byte, protocol.RawTransaction) []byte{
		"undecodable": func(value []byte, _ protocol.RawTransaction) []byte { return value[:len(value)/2] },
		"wrong hash": func(value []byte, transaction protocol.RawTransaction) []byte {
			return bytes.ReplaceAll(value, transaction, forgeSignature(transaction))
		},
	} {
		t.Run(name, func(t *testing.T) {
			n, env, g, transaction := sealCorruptibleTransfer(t)
			env.alterValue.Store(new(func(value []byte) []byte { return alterValue(value, transaction) }))
			ctx, api := n.serveAPI(g)
			id := transaction.ComputeID()
			_, err := api.GetReceipt(ctx, connect.NewRequest(&remintv1.GetReceiptRequest{TransactionId: id[:]}))
			if connect.CodeOf(err) != connect.CodeInternal || env.failure.Load() == nil {
				t.Fatalf("GetReceipt has error %v, expected an internal error and a call of Fail", err)
			}
			require.ErrorContains(t, *env.failure.Load(), "corrupt record")
		})
	}
}

func TestCorruptRecordIsNotIndexed(t *testing.T) {
	n, env, g, transaction := sealCorruptibleTransfer(t)
	env.alterValue.Store(new(func(value []byte) []byte { return bytes.ReplaceAll(value, transaction, forgeSignature(transaction)) }))
	g.node.Restart()
	if !n.world.RunUntil(func() bool { return env.failure.Load() != nil }, 2*time.Second) {
		t.Fatal("the altered block was indexed, expected a call of Fail")
	}
	require.ErrorContains(t, *env.failure.Load(), "corrupt record")
}

func TestCorruptRecordIsNotServedAsAPastValue(t *testing.T) {
	_, env, g, _ := sealCorruptibleTransfer(t)
	keys := []state.Key{contract.MakeAccountKey(1)}
	_, values, err := g.ReadValues(keys, new(uint64))
	require.NoError(t, err)
	altered := bytes.Clone(values[0].Value)
	altered[0]++
	env.alterValue.Store(new(func(value []byte) []byte { return bytes.ReplaceAll(value, values[0].Value, altered) }))
	_, _, err = g.ReadValues(keys, new(uint64))
	if require.ErrorContains(t, err, "corrupt record"); env.failure.Load() == nil {
		t.Fatal("the gateway still runs, expected a call of Fail")
	}
}

func TestUndecodableStateValueStopsTheNode(t *testing.T) {
	n, env := newNetwork(t, keyedAccountCount, state.Entry{Key: market.MakeItemKey(9, 0), Leaf: state.Leaf{Value: []byte{1}}}), &corruptingEnv{}
	g := n.addGateway(env.startGateway)
	n.world.RunFor(time.Second)
	ctx, server := n.startServer(g)
	api, storefront := remintv1connect.NewLedgerServiceClient(server.Client(), server.URL), remintv1connect.NewStorefrontServiceClient(server.Client(), server.URL)
	requireFailure := func(_ any, err error) {
		t.Helper()
		if connect.CodeOf(err) != connect.CodeInternal || env.failure.Swap(nil) == nil {
			t.Errorf("error=%v, expected an internal error and a call of Fail", err)
		}
	}
	query := &remintv1.Query{Target: &remintv1.Query_Item{Item: &remintv1.ItemID{Drop: 9}}}
	requireFailure(api.Read(ctx, connect.NewRequest(&remintv1.ReadRequest{Queries: []*remintv1.Query{query}})))
	requireFailure(storefront.ListItems(ctx, connect.NewRequest(&remintv1.ListItemsRequest{})))
}
