package market

import (
	"slices"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/protocol"
)

// maxRecoveryDelayMs is a year, which rejects a Unix time or a duration in nanoseconds.
const maxRecoveryDelayMs = 365 * 24 * 3600 * 1000

var setRecoveryDefinition = Definition{
	Name: "set_recovery", Summary: "Name the key that can take over the account after a delay", ManagesKeys: true,
	Repetition: SetsValue,
	Advice:     map[protocol.Code]string{CodeInvalidArgument: "use a --delay-ms from 1 to a year"},
	Layouts:    []Layout{{Prefix: []byte{24}, Fields: []string{"key", "delay_ms"}, Rules: protocol.Rules3}},
	declare:    declareKeyring,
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
// delay of the current recovery key, so it is due no later than any recovery that this key can still start. From protocol.Rules7 on,
// a repetition of the pending change keeps its time.
func (c runContext) changeRecoveryKey(keyring contract.Keyring, change contract.RecoveryChange) {
	keyring.RecoveryStartMs = 0
	if pending := keyring.RecoveryChange; c.Rules >= protocol.Rules7 && pending != nil && pending.Key == change.Key && pending.DelayMs == change.DelayMs {
		c.writeKeyring(keyring)
		return
	}
	keyring.RecoveryChange = nil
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

var startRecoveryDefinition = Definition{
	Name: "start_recovery", Summary: "Start the delay, as the recovery key", ManagesKeys: true,
	Doc:        "starts the delay. The recovery key signs it.",
	Repetition: SetsValue, UnchangedCode: protocol.CodeRecoveryPending,
	Layouts:   []Layout{{Prefix: []byte{25}, Rules: protocol.Rules3}},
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

var cancelRecoveryDefinition = Definition{
	Name: "cancel_recovery", Summary: "Cancel the pending recovery, as the owner", ManagesKeys: true,
	Doc:        "ends the pending recovery. The recovery key can start another.",
	Repetition: SetsValue, UnchangedCode: CodeNoRecovery,
	Layouts: []Layout{{Prefix: []byte{26}, Rules: protocol.Rules3}},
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

var finishRecoveryDefinition = Definition{
	Name: "finish_recovery", Summary: "Replace all keys of the account or one lost key, as the recovery key after the delay", ManagesKeys: true,
	Doc: "replaces all keys but the recovery key with key. The recovery key signs it after the delay.",
	Layouts: []Layout{
		{Prefix: []byte{27}, Fields: []string{"key"}, Rules: protocol.Rules3},
		{Prefix: []byte{60, 2}, Fields: []string{"key", "lost_key"}, Rules: protocol.Rules6},
	},
	authority: contract.AuthorityFinishRecovery,
	declare:   declareNewKey,
	run: func(c runContext, o Operation) protocol.Code {
		keyring, primaryKey := c.readKeyring(), o.Key.GetEd25519()
		switch {
		case !o.Key.IsSecure():
			return CodeInvalidArgument
		case keyring.HasRecoveryKey(o.Key):
			return CodeKeyExists
		case o.HasLostKey:
			return c.replaceLostKey(keyring, o.LostKey, o.Key)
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

// replaceLostKey ends the recovery of the sender, which has keyring, and keeps its other keys, its limited keys and its threshold.
func (c runContext) replaceLostKey(keyring contract.Keyring, lostKey, newKey protocol.AccountKey) protocol.Code {
	switch index := slices.Index(keyring.Keys, lostKey); {
	case c.hasKey(keyring, newKey):
		return CodeKeyExists
	case index >= 0:
		keyring.Keys[index] = newKey
	case !c.isPrimaryKey(lostKey):
		return CodeUnknownKey
	case !newKey.IsPasskey():
		c.setPrimaryKey(newKey.GetEd25519())
	case len(keyring.Keys) == contract.MaxKeyringKeys:
		return CodeTooManyKeys
	default:
		keyring.Keys = append(keyring.Keys, newKey)
		c.setPrimaryKey(contract.NoPrimaryKey)
	}
	keyring.RecoveryStartMs = 0
	c.writeKeyring(keyring)
	c.recordKeyHolder(newKey)
	return protocol.CodeNone
}
