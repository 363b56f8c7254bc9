package vectors

import (
	"crypto/sha256"
	"encoding/hex"
	"testing"

	"github.com/remint/remint/internal/crypto/passkey"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/wire"
)

// makeSwapVector returns each stage of a swap that account 2 sponsors. Account 1 gives its item to account 3, which
// pays 70 and signs with its development key and authenticator.
func makeSwapVector(committee *protocol.Committee, authenticator *passkey.SoftwareAuthenticator) map[string]string {
	seed := committee.DevelopmentSeed
	sellerKey, buyerKey := devkeys.DeriveAccountKey(seed, 1), devkeys.DeriveAccountKey(seed, 3)
	signatures := []protocol.KeySignature{
		{Key: protocol.MakeAccountKey(sellerKey.Public())},
		{Key: protocol.MakeAccountKey(buyerKey.Public())},
		{Key: protocol.AccountKey(authenticator.Public())},
	}
	transaction := &protocol.Transaction{
		ChainID: committee.ChainID, Account: 1, Nonce: 300, ExpiryMs: expiryMs, HasExpiringNonce: true,
		Sponsor: new(protocol.Sponsorship),
		Atomic: &protocol.Atomic{
			Parties: []protocol.Party{
				{Account: 1, Nonce: 300, Signatures: signatures[:1]},
				{Account: 3, Nonce: 301, Signatures: signatures[1:]},
			},
			Steps: []protocol.Step{
				{PartyIndex: 0, Payload: market.Operation{Kind: market.TransferItem, Serial: 1, To: 3}.Encode()},
				{PartyIndex: 1, Payload: market.Operation{Kind: market.Transfer, To: 1, Amount: 70}.Encode()},
			},
		},
	}
	vector := map[string]string{"request": hex.EncodeToString(wire.Encode(transaction))}
	transaction.SignAsSponsor(2, devkeys.DeriveAccountKey(seed, 2))
	statement := transaction.MakeSenderStatement()
	vector["draft"], vector["statement"] = hex.EncodeToString(wire.Encode(transaction)), hex.EncodeToString(statement)
	signatures[0].Signature, signatures[1].Signature = sellerKey.Sign(statement), buyerKey.Sign(statement)
	signatures[2].Assertion = authenticator.SignChallenge(sha256.Sum256(statement))
	vector["bytes"] = hex.EncodeToString(wire.Encode(transaction))
	return vector
}

func TestAtomicVectorsAreCurrent(t *testing.T) {
	committee, authenticator := newChain(t).committee, passkey.NewSoftwareAuthenticator([32]byte{})
	key := protocol.AccountKey(authenticator.Public())
	var transactions []signerVector
	for _, kind := range []market.OperationKind{market.AddLimitedKey, market.SetThreshold, market.Revoke} {
		operation := market.Operation{
			Kind: kind, Key: key, Permissions: 1<<50 | 1<<5 | 1, DailyLimit: 500, EndTimeMs: 2e12, Threshold: 2,
		}
		transactions = append(transactions, makeSignerVector(committee, operation, nil, false))
	}
	keyring := contract.Keyring{
		Keys: []protocol.AccountKey{{0, 1}, {0, 2}}, Threshold: 2,
		RecoveryKey: protocol.AccountKey{0, 3}, RecoveryDelayMs: 1000,
		LimitedKeys:    []contract.LimitedKey{{Key: key, Permissions: 1<<5 | 1, DailyLimit: 500, EndTimeMs: 2e12}},
		RecoveryChange: &contract.RecoveryChange{DelayMs: 2000, Key: protocol.AccountKey{0, 4}, RequestTimeMs: 5},
	}
	checkFile(t, "../../../sdk/testdata/atomic_vectors.json", map[string]any{
		"transactions": transactions,
		"swap":         makeSwapVector(committee, authenticator),
		"keyring":      hex.EncodeToString(keyring.Encode()),
	})
}
