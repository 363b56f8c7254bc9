package market

import (
	"slices"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/protocol"
)

var rotateKeyDefinition = Definition{
	Name: "rotate_key", Summary: "Replace the signer's key", ManagesKeys: true,
	Doc:     "replaces the key of the signing account.",
	Layouts: []Layout{{Prefix: []byte{3}, Fields: []string{"public_key"}}},
	declare: func(d *contract.Declaration, sender uint64, o Operation) {
		declareNewKey(d, sender, Operation{Key: protocol.MakeAccountKey(o.PublicKey)})
	},
	run: func(c runContext, o Operation) protocol.Code {
		// With several signers, only their order could tell which key to replace.
		if !isKeyAllowed(o.PublicKey, c.Rules) || len(c.listSenderKeys()) > 1 {
			return CodeInvalidArgument
		}
		if c.Rules >= protocol.Rules3 {
			keyring, oldKey, newKey := c.readKeyring(), c.transaction.GetSenderKey(), protocol.MakeAccountKey(o.PublicKey)
			if newKey != oldKey && c.hasKey(keyring, newKey) {
				return CodeKeyExists
			}
			if newKey != oldKey {
				c.recordKeyHolder(newKey)
			}
			if index := slices.Index(keyring.Keys, oldKey); index >= 0 {
				keyring.Keys[index] = newKey
				c.writeKeyring(keyring)
				return protocol.CodeNone
			}
		}
		c.setPrimaryKey(o.PublicKey)
		return protocol.CodeNone
	},
}

var addKeyDefinition = Definition{
	Name: "add_key", Summary: "Let a further key or passkey sign for the account", ManagesKeys: true,
	Doc: "lets key sign for the signing account, with the same authority as its other keys. " +
		"key finds the account only after LinkKey.",
	Repetition: SetsValue, UnchangedCode: CodeKeyExists,
	Layouts: []Layout{{Prefix: []byte{22}, Fields: []string{"key"}, Rules: protocol.Rules3}},
	declare: declareNewKey,
	run: func(c runContext, o Operation) protocol.Code {
		keyring := c.readKeyring()
		switch {
		case !o.Key.IsSecure():
			return CodeInvalidArgument
		case c.hasKey(keyring, o.Key):
			return CodeKeyExists
		case len(keyring.Keys) == contract.MaxKeyringKeys:
			return CodeTooManyKeys
		}
		keyring.Keys = append(keyring.Keys, o.Key)
		c.writeKeyring(keyring)
		c.recordKeyHolder(o.Key)
		return protocol.CodeNone
	},
}

// A key cannot remove itself, so an account always keeps the keys that have just met its threshold.
var removeKeyDefinition = Definition{
	Name: "remove_key", Summary: "Remove another key of the account, or its recovery key", ManagesKeys: true,
	Doc:         "removes the recovery key as SetRecovery replaces it, or any key but the one that signs.",
	KeyArgument: ExistingKey, Repetition: SetsValue, UnchangedCode: CodeUnknownKey,
	Layouts: []Layout{{Prefix: []byte{23}, Fields: []string{"key"}, Rules: protocol.Rules3}},
	declare: declareKeyring,
	run: func(c runContext, o Operation) protocol.Code {
		switch keyring := c.readKeyring(); {
		case slices.Contains(c.listSenderKeys(), o.Key):
			return CodeKeyInUse
		case keyring.HasRecoveryKey(o.Key):
			c.changeRecoveryKey(keyring, contract.RecoveryChange{})
		case keyring.FindLimitedKey(o.Key) != nil:
			isRemoved := func(limited contract.LimitedKey) bool { return limited.Key == o.Key }
			keyring.LimitedKeys = slices.DeleteFunc(keyring.LimitedKeys, isRemoved)
			c.writeKeyring(keyring)
		case keyring.HasKey(o.Key) && len(keyring.Keys) <= keyring.Threshold:
			return CodeTooFewKeys
		case keyring.HasKey(o.Key):
			keyring.Keys = slices.DeleteFunc(keyring.Keys, func(key protocol.AccountKey) bool { return key == o.Key })
			c.writeKeyring(keyring)
		case c.isPrimaryKey(o.Key):
			c.setPrimaryKey(contract.NoPrimaryKey)
		default:
			return CodeUnknownKey
		}
		return protocol.CodeNone
	},
}

func declareKeyring(d *contract.Declaration, sender uint64, _ Operation) {
	d.AddInput(contract.MakeKeyringKey(sender), contract.AccessWrite)
	d.AddInput(makeGrantsKey(sender), contract.AccessAttached)
}

// listSenderKeys returns the keys that sign for the sender. Before protocol.Rules5, only the first one counts.
func (c runContext) listSenderKeys() []protocol.AccountKey {
	if c.Rules < protocol.Rules5 || c.transaction.Party == nil {
		return []protocol.AccountKey{c.transaction.GetSenderKey()}
	}
	return c.transaction.Party.ListKeys()
}

func (c runContext) readKeyring() contract.Keyring {
	return contract.ReadKeyring(c.Read, c.sender).ApplyDueChange(c.HasTimeReached)
}

// writeKeyring also ends the orders of the limited keys that keyring lacks, and of those in renewedKeys.
func (c runContext) writeKeyring(keyring contract.Keyring, renewedKeys ...protocol.AccountKey) {
	if c.Rules >= protocol.Rules6 {
		c.updateGrants(keyring, renewedKeys)
	}
	c.Write(contract.MakeKeyringKey(c.sender), keyring.Encode())
}

func (c runContext) setPrimaryKey(key eddsa.PublicKey) {
	c.SetPublicKey(contract.MakeAccountKey(c.sender), key)
}

func (c runContext) isPrimaryKey(key protocol.AccountKey) bool {
	return !key.IsPasskey() && key.GetEd25519() != contract.NoPrimaryKey && c.HasPublicKey(contract.MakeAccountKey(c.sender), key.GetEd25519())
}

// hasKey reports whether key has any role in the sender's account, which has keyring. No key gets two.
func (c runContext) hasKey(keyring contract.Keyring, key protocol.AccountKey) bool {
	isNextRecoveryKey := keyring.RecoveryChange != nil && keyring.RecoveryChange.Key == key
	return keyring.HasKey(key) || keyring.FindLimitedKey(key) != nil ||
		keyring.HasRecoveryKey(key) || isNextRecoveryKey || c.isPrimaryKey(key)
}
