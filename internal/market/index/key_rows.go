package index

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/storage"
)

func makeKeyRow(key protocol.AccountKey, account uint64) []byte {
	return binary.BigEndian.AppendUint64(slices.Concat([]byte{keyTable}, key[:]), account)
}

// addKeyRows adds a row for each of events that lets a key sign for an account without linking it. No row is
// ever deleted, so heights may be indexed in any order.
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

// ListKeyAccounts returns the first limit accounts from first on that have ever had key, other than by open_account.
func (l Lists) ListKeyAccounts(key protocol.AccountKey, first uint64, limit int) ([]uint64, error) {
	end := append(makeKeyRow(key, math.MaxUint64), 0)
	return listRows(l, makeKeyRow(key, first), end, limit, func(row []byte) uint64 {
		return binary.BigEndian.Uint64(row[1+len(key):])
	})
}
