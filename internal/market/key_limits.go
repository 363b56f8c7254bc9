package market

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/protocol"
)

// KeyLimits is what a limited key may do.
type KeyLimits struct {
	// Kinds are the operations that the key may sign. None may manage keys. With any of them, the key may also revoke.
	Kinds      OperationKinds `json:"kinds"`
	CanSponsor bool           `json:"can_sponsor"`
	// DailyLimit bounds, for each UTC day, the sum of the fees that the key pays and of the amount, max_price or offered price of its
	// successful operations. It does not count items.
	DailyLimit uint64 `json:"daily_limit"`
	// EndTimeMs is the Unix time at which the key expires, or 0 if it never does.
	EndTimeMs uint64 `json:"end_time_ms,omitempty"`
}

// OperationKinds is a list of names in JSON.
type OperationKinds []OperationKind

// MarshalJSON implements json.Marshaler.
func (k OperationKinds) MarshalJSON() ([]byte, error) {
	names := make([]string, len(k))
	for index, kind := range k {
		names[index] = kind.String()
	}
	return json.Marshal(names)
}

// ListGrantableKinds returns the operations that a limited key may get the permission for.
func ListGrantableKinds() []OperationKind {
	return slices.DeleteFunc(ListOperationKinds(), func(kind OperationKind) bool { return kind.ManagesKeys() || kind == Revoke })
}

// grantablePermissions holds the bits that a limited key may have, by rules version. An initializer would be a cycle
// through definitions.
var grantablePermissions [protocol.LatestRules + 1]uint64

func init() {
	for rules := range grantablePermissions {
		grantablePermissions[rules] = contract.PermissionSponsor
		for _, kind := range ListGrantableKinds() {
			if int(definitions[kind].Layouts[0].Rules) <= rules {
				grantablePermissions[rules] |= kind.getPermission()
			}
		}
	}
}

// getPermission returns the bit that a limited key needs for k: that with the number of its first layout.
func (k OperationKind) getPermission() uint64 {
	if !k.IsDefined() || k == Revoke {
		return 0
	}
	return 1 << definitions[k].Layouts[0].Prefix[0]
}

// MakeOperation returns the AddLimitedKey that gives l to key.
func (l KeyLimits) MakeOperation(key protocol.AccountKey) Operation {
	operation := Operation{Kind: AddLimitedKey, Key: key, DailyLimit: l.DailyLimit, EndTimeMs: l.EndTimeMs}
	if l.CanSponsor {
		operation.Permissions = contract.PermissionSponsor
	}
	for _, kind := range l.Kinds {
		operation.Permissions |= kind.getPermission()
	}
	return operation
}

// MakeKeyLimits is the inverse of KeyLimits.MakeOperation.
func MakeKeyLimits(permissions, dailyLimit, endTimeMs uint64) KeyLimits {
	limits := KeyLimits{Kinds: OperationKinds{}, DailyLimit: dailyLimit, EndTimeMs: endTimeMs}
	limits.CanSponsor = permissions&contract.PermissionSponsor != 0
	for _, kind := range ListOperationKinds() {
		if permissions&kind.getPermission() != 0 {
			limits.Kinds = append(limits.Kinds, kind)
		}
	}
	return limits
}

func areGrantable(permissions uint64, rules protocol.RulesVersion) bool {
	return permissions != 0 && permissions&^grantablePermissions[min(rules, protocol.LatestRules)] == 0
}

func (o *Operation) checkPermissions() error {
	if o.Kind == AddLimitedKey && !areGrantable(o.Permissions, protocol.LatestRules) {
		return fmt.Errorf("permissions=%d grants %v, expected sponsoring or an operation, and none that manages keys",
			o.Permissions, MakeKeyLimits(o.Permissions, 0, 0).Kinds)
	}
	return nil
}

var addLimitedKeyDefinition = Definition{
	Name: "add_limited_key", Summary: "Let a key sign within limits, or replace its limits", ManagesKeys: true,
	Defaults: []string{"end_time_ms"}, Repetition: SetsValue,
	FieldHelp: map[string]string{"end_time_ms": "the Unix time in milliseconds at which the key expires (default: never)"},
	Layouts: []Layout{{
		Prefix: []byte{28}, Fields: []string{"key", "permissions", "daily_limit", "end_time_ms"},
		Rules: protocol.Rules4,
	}},
	declare: declareKeyring,
	run: func(c runContext, o Operation) protocol.Code {
		keyring := c.readKeyring()
		added := contract.LimitedKey{
			Key: o.Key, Permissions: o.Permissions, DailyLimit: o.DailyLimit, EndTimeMs: o.EndTimeMs,
		}
		existing := keyring.FindLimitedKey(o.Key)
		switch {
		case !o.Key.IsSecure() || !areGrantable(o.Permissions, c.Rules):
			return CodeInvalidArgument
		case existing != nil && *existing == added && c.Rules >= protocol.Rules7:
			// The key gets no new limits, so it keeps its orders.
			return protocol.CodeNone
		case existing != nil:
			*existing = added
		case c.hasKey(keyring, o.Key):
			return CodeKeyExists
		case len(keyring.LimitedKeys) == contract.MaxKeyringKeys:
			return CodeTooManyKeys
		default:
			keyring.LimitedKeys = append(keyring.LimitedKeys, added)
		}
		c.writeKeyring(keyring, o.Key)
		return protocol.CodeNone
	},
}

// Admission accepts the primary key without reading the keyring, so a threshold moves that key into the keyring. A run
// cannot read the primary key, so it must be among those that sign.
var setThresholdDefinition = Definition{
	Name: "set_threshold", Summary: "Require the signatures of several unlimited keys", ManagesKeys: true,
	Doc: "makes the signing account require threshold of its unlimited keys, which then sign with SignAtomic or " +
		"a Draft. Sign it with the first of AccountKeys.Keys.",
	Repetition: SetsValue, UnchangedCode: protocol.CodeTooFewSignatures,
	Layouts: []Layout{{Prefix: []byte{29}, Fields: []string{"threshold"}, Rules: protocol.Rules4}},
	declare: declareKeyring,
	run: func(c runContext, o Operation) protocol.Code {
		keyring := c.readKeyring()
		switch {
		case o.Threshold == 0 || o.Threshold > protocol.MaxPartyKeys:
			return CodeInvalidArgument
		case o.Threshold == 1:
			keyring.Threshold = 0
			c.writeKeyring(keyring)
			return protocol.CodeNone
		}
		senderKeys := c.listSenderKeys()
		if index := slices.IndexFunc(senderKeys, c.isPrimaryKey); index >= 0 {
			keyring.Keys = append(keyring.Keys, senderKeys[index])
			c.setPrimaryKey(contract.NoPrimaryKey)
		} else if !c.HasPublicKey(contract.MakeAccountKey(c.sender), contract.NoPrimaryKey) {
			return CodePrimaryKeyRequired
		}
		keyring.Threshold = int(o.Threshold)
		switch {
		case len(keyring.Keys) > contract.MaxKeyringKeys:
			return CodeTooManyKeys
		case len(keyring.Keys) < keyring.Threshold,
			c.Rules >= protocol.Rules5 && needsSeveralPasskeys(keyring) && len(senderKeys) < keyring.Threshold:
			return CodeTooFewKeys
		}
		c.writeKeyring(keyring)
		return protocol.CodeNone
	},
}

// needsSeveralPasskeys reports whether the signatures that meet the threshold may exceed protocol.MaxTransactionBytes. The
// size of a passkey's signature depends on its authenticator, so only a transaction with such signatures shows that they fit.
func needsSeveralPasskeys(keyring contract.Keyring) bool {
	return len(slices.DeleteFunc(slices.Clone(keyring.Keys), protocol.AccountKey.IsPasskey))+1 < keyring.Threshold
}

var revokeDefinition = Definition{
	Name: "revoke", Summary: "Consume a nonce, so that a signed transaction with it can never execute",
	Doc:     "only consumes its nonce. With SignOptions.Nonce, it invalidates every unsent transaction that has that nonce.",
	Layouts: []Layout{{Prefix: []byte{30}, Rules: protocol.Rules4}},
	declare: func(d *contract.Declaration, _ uint64, _ Operation) { d.UsedNonceCode = CodeLateRevocation },
	run:     func(runContext, Operation) protocol.Code { return protocol.CodeNone },
}
