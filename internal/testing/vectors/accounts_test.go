package vectors

import (
	"encoding/hex"
	"encoding/json"
	"testing"

	"github.com/remint/remint/internal/crypto/passkey"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/wire"
)

// signerVector is a transaction of account 1. If it has a Request, account 2 sponsors it.
type signerVector struct {
	Operation json.RawMessage     `json:"operation"`
	PublicKey protocol.AccountKey `json:"publicKey"`
	LinkKey   string              `json:"linkKey"`
	Request   string              `json:"request,omitempty"`
	Bytes     string              `json:"bytes"`
}

func makeSignerVector(committee *protocol.Committee, operation market.Operation, authenticator *passkey.SoftwareAuthenticator, isSponsored bool) signerVector {
	key := devkeys.DeriveAccountKey(committee.DevelopmentSeed, 1)
	vector := signerVector{Operation: append(operation.AppendJSONFields([]byte("{")), '}'), PublicKey: protocol.MakeAccountKey(key.Public())}
	if authenticator != nil {
		vector.PublicKey = protocol.AccountKey(authenticator.Public())
	}
	linkKey := market.MakeKeyLinkKey(vector.PublicKey)
	vector.LinkKey = hex.EncodeToString(linkKey[:])
	transaction := protocol.Transaction{ChainID: committee.ChainID, Account: 1, Nonce: 300, ExpiryMs: expiryMs, HasExpiringNonce: true, Payload: operation.Encode()}
	if transaction.SetSenderKey(vector.PublicKey); isSponsored {
		transaction.Sponsor = new(protocol.Sponsorship)
		vector.Request = hex.EncodeToString(wire.Encode(&transaction))
		transaction.SignAsSponsor(2, devkeys.DeriveAccountKey(committee.DevelopmentSeed, 2))
	}
	if authenticator != nil {
		vector.Bytes = hex.EncodeToString(transaction.SignWithPasskey(authenticator))
	} else {
		vector.Bytes = hex.EncodeToString(transaction.Sign(key))
	}
	return vector
}

func TestAccountVectorsAreCurrent(t *testing.T) {
	committee, authenticator := newChain(t).committee, passkey.NewSoftwareAuthenticator([32]byte{})
	keys := []protocol.AccountKey{protocol.AccountKey(authenticator.Public()), protocol.MakeAccountKey(devkeys.DeriveAccountKey(protocol.Hash{}, 0).Public())}
	var transactions []signerVector
	for index, kind := range []market.OperationKind{
		market.OpenAccount, market.LinkKey, market.AddKey, market.RemoveKey,
		market.SetRecovery, market.StartRecovery, market.CancelRecovery, market.FinishRecovery,
	} {
		signer := []*passkey.SoftwareAuthenticator{nil, authenticator}[index/2%2]
		transactions = append(transactions, makeSignerVector(committee, market.Operation{Kind: kind, Key: keys[index/4], DelayMs: 1000}, signer, index%2 == 1))
	}
	checkFile(t, "../../../sdk/testdata/account_vectors.json", map[string]any{
		"transactions": transactions,
		"keys":         keys,
		"account":      hex.EncodeToString(contract.Account{PublicKey: contract.NoPrimaryKey}.Encode()),
		"keyring":      hex.EncodeToString(contract.Keyring{Keys: keys[:1], RecoveryKey: keys[1], RecoveryDelayMs: 1000, RecoveryStartMs: 5}.Encode()),
	})
}
