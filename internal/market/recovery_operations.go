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
		keyring := contract.Keyring{Keys: c.readKeyring().Keys}
		switch {
		case !o.Key.IsSecure() || o.DelayMs == 0 || o.DelayMs > maxRecoveryDelayMs:
			return CodeInvalidArgument
		case c.hasKey(keyring, o.Key):
			return CodeKeyExists
		}
		keyring.RecoveryKey, keyring.RecoveryDelayMs = o.Key, o.DelayMs
		c.writeKeyring(keyring)
		return protocol.CodeNone
	},
}

var startRecoveryDefinition = definition{
	name: "start_recovery", summary: "Start the delay, as the recovery key", managesKeys: true,
	layouts:   []layout{{prefix: []byte{25}, rules: protocol.Rules3}},
	authority: contract.AuthorityStartRecovery,
	declare:   declareKeyring,
	run: func(c runContext, _ Operation) protocol.Code {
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
	declare:   declareKeyring,
	run: func(c runContext, o Operation) protocol.Code {
		keyring, primaryKey := c.readKeyring(), o.Key.GetEd25519()
		switch {
		case !o.Key.IsSecure():
			return CodeInvalidArgument
		case keyring.HasRecoveryKey(o.Key):
			return CodeKeyExists
		}
		if keyring.Keys, keyring.RecoveryStartMs = nil, 0; o.Key.IsPasskey() {
			keyring.Keys, primaryKey = []protocol.AccountKey{o.Key}, contract.NoPrimaryKey
		}
		c.setPrimaryKey(primaryKey)
		c.writeKeyring(keyring)
		return protocol.CodeNone
	},
}
