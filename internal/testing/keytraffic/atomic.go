package keytraffic

import (
	"crypto/sha256"
	"math"
	"slices"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

var (
	limitKinds = []market.OperationKind{
		market.AddLimitedKey, market.AddLimitedKey, market.SetThreshold, market.RemoveKey, market.AddKey,
	}
	stepKinds = []market.OperationKind{
		market.Transfer, market.Transfer, market.Transfer, market.Revoke, market.CreateAccount,
		market.CreateDrop, market.BuyDrop, market.ListItem, market.BuyItem, market.TransferItem, market.MintItem, market.BurnItem,
	}
)

// Rules4Codes holds the outcomes that only limited keys, thresholds and revocations have.
var Rules4Codes = []protocol.Code{
	protocol.CodeKeyExpired, protocol.CodeKeyNotPermitted, protocol.CodeOverKeyLimit, protocol.CodeTooFewSignatures,
	protocol.CodeSponsorOverLimit, market.CodeTooFewKeys, market.CodePrimaryKeyRequired, market.CodeLateRevocation,
}

// generateAtomic returns a revocation, one operation on limits, or up to 4 others.
func (g *Generator) generateAtomic() protocol.RawTransaction {
	atomic := new(protocol.Atomic)
	isRevocation := g.random.IntN(8) == 0
	switch {
	case isRevocation:
		g.addStep(atomic, market.Revoke)
		atomic.Parties[0].Nonce = g.nonce - min(g.nonce, g.random.Uint64N(8))
	case g.random.IntN(3) == 0:
		g.addStep(atomic, drawElement(g.random, limitKinds))
	default:
		for range 1 + g.random.IntN(4) {
			g.addStep(atomic, drawElement(g.random, stepKinds))
		}
	}
	return g.signAtomic(atomic, isRevocation)
}

// signAtomic returns another transaction if the signed one would be too large.
func (g *Generator) signAtomic(atomic *protocol.Atomic, isRevocation bool) protocol.RawTransaction {
	transaction := protocol.Transaction{
		ChainID: g.chainID, Account: atomic.Parties[0].Account, Nonce: atomic.Parties[0].Nonce,
		ExpiryMs: math.MaxUint64, HasExpiringNonce: !isRevocation, Atomic: atomic,
	}
	g.drawSponsor(&transaction)
	statement := transaction.MakeSenderStatement()
	for signature := range atomic.VisitSignatures {
		if signature.Key.IsPasskey() {
			signature.Assertion = g.authenticators[signature.Key].SignChallenge(sha256.Sum256(statement))
		} else {
			signature.Signature = g.privateKeys[signature.Key].Sign(statement)
		}
	}
	raw := wire.Encode(&transaction)
	if len(raw) > protocol.MaxTransactionBytes {
		return g.generateAtomic()
	}
	return raw
}

// addParty returns the index of the party of account, which it adds if there is none.
func (g *Generator) addParty(atomic *protocol.Atomic, account uint64) int {
	partyIndex := slices.IndexFunc(atomic.Parties, func(party protocol.Party) bool { return party.Account == account })
	if partyIndex < 0 {
		partyIndex = len(atomic.Parties)
		atomic.Parties = append(atomic.Parties, g.drawParty(account))
	}
	return partyIndex
}

func (g *Generator) addStep(atomic *protocol.Atomic, kind market.OperationKind) {
	account := g.drawAccount()
	partyIndex := g.addParty(atomic, account)
	operation := market.Operation{
		Kind: kind, To: g.drawAccount(), Amount: g.random.Uint64N(4), Drop: g.random.Uint64N(2), Supply: 50,
		Serial: g.random.Uint64N(2), Price: 1, MaxPrice: 2, HasMaxPrice: true, Threshold: g.random.Uint64N(4),
		Key: g.drawSigner(account, false), PublicKey: g.drawArgument().GetEd25519(),
	}
	if kind == market.BurnItem {
		operation.Drop = 1 // The items of drop 0 stay for the listings.
	}
	if kind == market.AddLimitedKey {
		operation = g.drawLimits().MakeOperation(g.drawArgument())
	}
	atomic.Steps = append(atomic.Steps, protocol.Step{PartyIndex: partyIndex, Payload: operation.Encode()})
}

// drawParty returns a party that usually has an unused nonce, and as many keys as account requires.
func (g *Generator) drawParty(account uint64) protocol.Party {
	g.nonce++
	party := protocol.Party{Account: account, Nonce: g.nonce - g.random.Uint64N(16)/15}
	for range max(g.readKeys(account).Threshold*2, 1) {
		key := g.drawSigner(account, false)
		if !slices.Contains(party.ListKeys(), key) && len(party.Signatures) < protocol.MaxPartyKeys {
			party.Signatures = append(party.Signatures, protocol.KeySignature{Key: key})
		}
	}
	return party
}

func (g *Generator) drawLimits() market.KeyLimits {
	return market.KeyLimits{
		Kinds: stepKinds[:g.random.IntN(len(stepKinds)+1)], CanSponsor: g.random.IntN(3) > 0,
		DailyLimit: drawElement(g.random, []uint64{1, 8, contract.NoDailyLimit}),
		EndTimeMs:  drawElement(g.random, []uint64{0, 0, g.ledger.TimeMs + 200}),
	}
}
