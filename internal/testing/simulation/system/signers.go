package system

import (
	"github.com/remint/remint/internal/crypto/passkey"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
)

var (
	// No transaction removes signingPasskey, so it stays valid for an account that has added it.
	signingPasskey = passkey.NewSoftwareAuthenticator([32]byte{})
	removableKey   = protocol.AccountKey(passkey.NewSoftwareAuthenticator([32]byte{1}).Public())

	keyOperations = []market.Operation{
		{Kind: market.AddKey, Key: protocol.AccountKey(signingPasskey.Public())},
		{Kind: market.OpenAccount, Key: removableKey},
		{Kind: market.AddKey, Key: protocol.AccountKey(signingPasskey.Public())},
		{Kind: market.SetRecovery, Key: removableKey, DelayMs: 1},
		{Kind: market.LinkKey, Key: protocol.AccountKey(signingPasskey.Public())},
		{Kind: market.RemoveKey, Key: removableKey},
	}
)

// signTransaction signs transaction. Depending on its nonce, it first gives one that does not fit rules
// version 1 an operation on keys, a sponsor or a passkey.
func (c *client) signTransaction(transaction *protocol.Transaction) protocol.RawTransaction {
	const keyOperationPeriod, sponsorPeriod, passkeyPeriod = 7, 3, 4
	key, nonce := c.keys[transaction.Account], transaction.Nonce
	if !transaction.HasExpiringNonce {
		return transaction.Sign(key)
	}
	if nonce%keyOperationPeriod == 1 {
		transaction.Payload = keyOperations[int(nonce/keyOperationPeriod)%len(keyOperations)].Encode()
		// Transactions that share a nonce must still differ, or the later one would be a resubmission.
		c.report.Counts["operation on keys"]++
		transaction.ExpiryMs -= uint64(c.report.Counts["operation on keys"])
	}
	keyring, _ := contract.DecodeKeyring(c.checker.reference.ledger.Values[contract.MakeKeyringKey(transaction.Account)])
	if transaction.PublicKey = key.Public(); nonce%passkeyPeriod == 0 && keyring.HasKey(protocol.AccountKey(signingPasskey.Public())) {
		transaction.SetSenderKey(protocol.AccountKey(signingPasskey.Public()))
	}
	if sponsor := nonce % accountCount; nonce%sponsorPeriod == 0 {
		transaction.SignAsSponsor(sponsor, c.keys[sponsor])
	}
	if transaction.Passkey == nil {
		return transaction.Sign(key)
	}
	c.report.Counts["passkey transaction"]++
	return transaction.SignWithPasskey(signingPasskey)
}
