package market

import (
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/protocol"
)

// maxRecoveryDelayMs is a year, which rejects a Unix time or a duration in nanoseconds.
const maxRecoveryDelayMs = 365 * 24 * 3600 * 1000

var setRecoveryDefinition = definition{
	name: "set_recovery", summary: "Name the key that can take over the account after a delay", managesKeys: true,
	layouts: []layout{{prefix: []byte{24}, fields: []string{keyField, "delay_ms"}, rules: protocol.Rules3}},
	declare: declareKeyring,
	run: func(c runContext, o Operation) protocol.Code {
		keyring := c.readKeyring()
		switch {
		case !o.Key.IsSecure() || o.DelayMs == 0 || o.DelayMs > maxRecoveryDelayMs:
			return CodeInvalidArgument
		case c.hasKey(contract.Keyring{Keys: keyring.Keys, LimitedKeys: keyring.LimitedKeys}, o.Key):
			return CodeKeyExists
		}
		c.changeRecoveryKey(keyring, contract.RecoveryChange{Key: o.Key, DelayMs: o.DelayMs})
		return protocol.CodeNone
	},
}

// changeRecoveryKey cancels a pending recovery and an earlier change. From protocol.Rules4 on, change waits for the
// delay of the current recovery key, so it is due no later than any recovery that this key can still start.
func (c runContext) changeRecoveryKey(keyring contract.Keyring, change contract.RecoveryChange) {
	keyring.RecoveryStartMs, keyring.RecoveryChange = 0, nil
	isUnchanged := keyring.RecoveryKey == change.Key && keyring.RecoveryDelayMs == change.DelayMs
	if c.Rules < protocol.Rules4 || keyring.RecoveryDelayMs == 0 || isUnchanged {
		keyring.RecoveryKey, keyring.RecoveryDelayMs = change.Key, change.DelayMs
		c.writeKeyring(keyring)
		return
	}
	keyring.RecoveryChange = &change
	c.writeKeyring(keyring)
	c.StoreTrailingTime(contract.MakeKeyringKey(c.sender))
}

var startRecoveryDefinition = definition{
	name: "start_recovery", summary: "Start the delay, as the recovery key", managesKeys: true,
	layouts:   []layout{{prefix: []byte{25}, rules: protocol.Rules3}},
	authority: contract.AuthorityStartRecovery,
	declare:   declareKeyring,
	run: func(c runContext, _ Operation) protocol.Code {
		if c.Rules >= protocol.Rules4 {
			c.writeKeyring(c.readKeyring()) // A due change that stayed in the record would cancel this recovery.
		}
		c.StoreTime(contract.MakeKeyringKey(c.sender))
		return protocol.CodeNone
	},
}

var cancelRecoveryDefinition = definition{
	name: "cancel_recovery", summary: "Cancel the pending recovery, as the owner", managesKeys: true,
	layouts: []layout{{prefix: []byte{26}, rules: protocol.Rules3}},
	declare: declareKeyring,
	run: func(c runContext, _ Operation) protocol.Code {
		keyring := c.readKeyring()
		if keyring.RecoveryStartMs == 0 {
			return CodeNoRecovery
		}
		keyring.RecoveryStartMs = 0
		c.writeKeyring(keyring)
		return protocol.CodeNone
	},
}

var finishRecoveryDefinition = definition{
	name: "finish_recovery", summary: "Replace all keys of the account with one, as the recovery key after the delay", managesKeys: true,
	layouts:   []layout{{prefix: []byte{27}, fields: []string{keyField}, rules: protocol.Rules3}},
	authority: contract.AuthorityFinishRecovery,
	declare:   declareNewKey,
	run: func(c runContext, o Operation) protocol.Code {
		keyring, primaryKey := c.readKeyring(), o.Key.GetEd25519()
		switch {
		case !o.Key.IsSecure():
			return CodeInvalidArgument
		case keyring.HasRecoveryKey(o.Key):
			return CodeKeyExists
		}
		keyring = contract.Keyring{RecoveryKey: keyring.RecoveryKey, RecoveryDelayMs: keyring.RecoveryDelayMs}
		if o.Key.IsPasskey() {
			keyring.Keys, primaryKey = []protocol.AccountKey{o.Key}, contract.NoPrimaryKey
		}
		c.setPrimaryKey(primaryKey)
		c.writeKeyring(keyring)
		c.recordKeyHolder(o.Key)
		return protocol.CodeNone
	},
}
