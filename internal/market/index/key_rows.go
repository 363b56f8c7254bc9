package index

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/storage"
)

func makeKeyRow(key protocol.AccountKey, account uint64) []byte {
	return binary.BigEndian.AppendUint64(slices.Concat([]byte{keyTable}, key[:]), account)
}

// addKeyRows adds a row for each of events that lets a key sign for an account without linking it. No row is
// ever deleted.
func addKeyRows(rows *storage.Batch, events []market.Event) {
	for index := range events {
		event := &events[index]
		addKeyRows(rows, event.Steps)
		if event.Outcome.Reason != protocol.CodeNone {
			continue
		}
		switch operation := &event.Operation; operation.Kind {
		case market.AddKey, market.FinishRecovery:
			rows.Set(makeKeyRow(operation.Key, event.Account), nil)
		case market.RotateKey:
			rows.Set(makeKeyRow(protocol.MakeAccountKey(operation.PublicKey), event.Account), nil)
		case market.CreateAccount:
			rows.Set(makeKeyRow(protocol.MakeAccountKey(operation.PublicKey), event.Outcome.Allocated), nil)
		}
	}
}

// buildKeyRows adds the keys in the next page of the accounts' state, if there is one. That covers the genesis and every
// height whose events the index has passed over.
func (x *Index) buildKeyRows(build listBuild) (listBuild, error) {
	next, entries, err := x.readStatePage(build, contract.MakeAccountKey(0))
	if err != nil || next == build {
		return build, err
	}
	next.isComplete = next.isComplete || next.nextKey[0] != contract.TableAccount
	var rows storage.Batch
	for _, entry := range entries {
		// Sealed records are valid.
		switch account := getKeyNumber(entry.Key[:], 0); entry.Key {
		case contract.MakeAccountKey(account):
			if record, _ := contract.DecodeAccount(entry.Leaf.Value); record.PublicKey != contract.NoPrimaryKey {
				rows.Set(makeKeyRow(protocol.MakeAccountKey(record.PublicKey), account), nil)
			}
		case contract.MakeKeyringKey(account):
			keyring, _ := contract.DecodeKeyring(entry.Leaf.Value)
			for _, key := range keyring.Keys {
				rows.Set(makeKeyRow(key, account), nil)
			}
		}
	}
	return next, x.storeProgress(&rows, keyBuildTable, next)
}

// checkKeys returns an error while the table of keys is incomplete.
func (l Lists) checkKeys() error {
	if l.keyBuild.isComplete {
		return nil
	}
	return fmt.Errorf("%w: it is reading the keys from the state, and is at account %d",
		replica.ErrIndexLagging, getKeyNumber(l.keyBuild.nextKey[:], 0))
}

// ListKeyAccounts returns the first limit accounts from first on that have or had key. It includes every account that
// has key at Height, other than by open_account.
func (l Lists) ListKeyAccounts(key protocol.AccountKey, first uint64, limit int) ([]uint64, error) {
	end := append(makeKeyRow(key, math.MaxUint64), 0)
	return listRows(l, Lists.checkKeys, makeKeyRow(key, first), end, limit, func(row []byte) uint64 {
		return binary.BigEndian.Uint64(row[1+len(key):])
	})
}
