package gateway_test

import (
	"bytes"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/gateway"
	"github.com/remint/remint/internal/node"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/require"
	"github.com/remint/remint/internal/storage"
)

// corruptingEnv passes each value that is read from the archive through alterValue, once that is set.
type corruptingEnv struct {
	node.Env
	alterValue atomic.Pointer[func([]byte) []byte]
	failure    atomic.Pointer[error]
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

func TestCorruptRecordInAHandlerStopsTheNode(t *testing.T) {
	for name, alterValue := range map[string]func([]byte, protocol.RawTransaction) []byte{
		"undecodable": func(value []byte, _ protocol.RawTransaction) []byte { return value[:len(value)/2] },
		"wrong hash": func(value []byte, transaction protocol.RawTransaction) []byte {
			return bytes.ReplaceAll(value, transaction, forgeSignature(transaction))
		},
	} {
		t.Run(name, func(t *testing.T) {
			n, env := newNetwork(t, keyedAccountCount), &corruptingEnv{}
			g := n.addGateway(func(original node.Env, config gateway.Config) (*gateway.Gateway, error) {
				env.Env = original
				return gateway.Start(env, config)
			})
			transaction := n.signTransfer(1, 0, 1)
			n.requireReceipt(n.submitAndWait(g, transaction)[0], transaction, protocol.CodeNone)
			n.world.RunFor(time.Second) // The index then holds the transaction.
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
