package gateway

import (
	"math"
	"slices"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/role/gateway/routing"
)

const (
	// fillerAccount never exists.
	fillerAccount = math.MaxUint64
	// maxIdleTransactions lets the fillers of two gateways share a block.
	maxIdleTransactions = 2
)

// migrationDriver keeps a migration running on an idle network. Only a block with a transaction has a chunk, and so a
// step. After a nearly empty block, the gateway therefore orders a filler: a transaction that is skipped as unknown_account.
// It has one at a time, so it spends little of its credit.
type migrationDriver struct {
	ledger *sealedLedger
	// pending supplies the router.
	pending *pendingSet
	// filler is nil unless the router has one, whose ID is fillerID.
	filler   *routing.Transaction
	fillerID protocol.Hash
	// isReading is set during a read of the state. isFinished is set once that has shown the end of the migration.
	isReading, isFinished bool
}

// driveMigration must precede Router.HandleSealed, which blames a collector for each unfinished transaction.
func (d *migrationDriver) driveMigration(sealed *replica.Sealed) {
	hasFiller := func(checked protocol.CheckedEffects) bool { return slices.Contains(checked.TransactionIDs, d.fillerID) }
	if d.filler != nil && slices.ContainsFunc(sealed.Checked, hasFiller) {
		d.filler.Finish()
		d.filler = nil
	}
	isIdle := sealed.Block.Block.Payload.CountTransactions() <= maxIdleTransactions
	if !isIdle || d.filler != nil || d.isReading || d.isFinished || !contract.HasMigration(d.ledger.latest.Load()) || !d.ledger.IsReady() {
		return
	}
	d.isReading = true
	var isFinished bool
	var err error
	d.ledger.env.Go(func() {
		key := contract.MakeMigrationKey()
		err = d.ledger.replica.ReadSealed([]state.Key{key}, func(trie *state.Trie, _ *protocol.Seal) {
			isFinished = contract.IsMigrationFinished(trie.Get(key).Value)
		})
	}, func() {
		if d.isReading, d.isFinished = false, isFinished; err == nil && !isFinished {
			d.routeFiller()
		}
	})
}

func (d *migrationDriver) routeFiller() {
	transaction := protocol.Transaction{
		ChainID: d.ledger.committee.ChainID, Account: fillerAccount, Nonce: d.ledger.env.Random().Uint64(), ExpiryMs: math.MaxUint64,
		Payload: d.ledger.storefront.MakeFillerPayload(),
	}
	raw := transaction.Sign(eddsa.NewPrivateKey([32]byte{}))
	d.fillerID = raw.ComputeID()
	d.filler = &routing.Transaction{Raw: raw, ID: d.fillerID, ArrivedAt: d.ledger.env.Now(), ShouldRetry: func() bool {
		d.filler = nil
		return false
	}}
	d.pending.router.Route(d.filler)
}
