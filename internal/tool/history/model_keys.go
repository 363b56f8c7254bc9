package history

import "slices"

const (
	maxAddedKeys       = 8
	maxRecoveryDelayMs = 365 * 24 * 3600 * 1000
	// noPrimaryKey is the value by which the ledger marks the absence of a primary key.
	noPrimaryKey = "0200000000000000000000000000000000000000000000000000000000000000"
)

// keySet is the keys of an account, in hexadecimal.
type keySet struct {
	// primary and recovery are empty if the account has no such key.
	primary, recovery string
	added             []string
	delayMs           uint64
	// dueTimeMs is the time from which the pending recovery can finish, or 0.
	dueTimeMs uint64
	// threshold is 0 if one owner's key suffices.
	threshold uint64
	limited   map[string]keyLimits
	change    recoveryChange
}

// recoveryChange is the recovery key, or its absence, from timeMs on. timeMs is 0 if no change is pending.
type recoveryChange struct {
	key             string
	delayMs, timeMs uint64
}

func (k *keySet) hasRole(key string) bool {
	return k.isOwner(key) || k.isLimited(key) || key == k.recovery || key == k.change.key
}

func isRecoveryOperation(op string) bool { return op == "start_recovery" || op == "finish_recovery" }

func (k *keySet) isOwner(key string) bool { return key == k.primary || slices.Contains(k.added, key) }

func (k *keySet) replaceOwners(key string) {
	if k.primary, k.added = key, nil; isPasskey(key) {
		k.primary, k.added = "", []string{key}
	}
}

// findSkipCode returns the code that skips record because of the key that signed it, or "".
func (k *keySet) findSkipCode(record *Record) string {
	isRecovery := isRecoveryOperation(record.Op)
	switch {
	case isRecovery && record.SignerKey != k.recovery, !isRecovery && !k.isOwner(record.SignerKey):
		return "wrong_key"
	case record.Op == "start_recovery" && k.dueTimeMs != 0:
		return "recovery_pending"
	case record.Op == "finish_recovery" && (k.dueTimeMs == 0 || record.TimeMs < k.dueTimeMs):
		return "recovery_not_due"
	}
	return ""
}

func (m *model) openAccount(record *Record) string {
	key := record.Key
	// An export shows neither the keys of the genesis nor the steps of the migration, which may have linked key.
	if m.genesis.RulesVersion < 6 && m.rulesVersion >= 6 && record.Code == "account_exists" && isSecure(key) {
		m.linkedKeys[key] = true
	}
	switch {
	case !isSecure(key):
		return "invalid_argument"
	case m.linkedKeys[key]:
		return "account_exists"
	// The list of holders also has those of rules version 5, whose genesis keys an export does not show.
	case m.rulesVersion >= 7 && record.isConditional() && (m.addedKeys[key] || m.genesis.RulesVersion < 6 && record.Code == "key_exists"):
		return "key_exists"
	}
	keys := new(keySet)
	keys.replaceOwners(key)
	m.keySets[uint64(len(m.balances))], m.linkedKeys[key], m.balances = keys, true, append(m.balances, 0)
	return ""
}

// manageKeys applies an operation on the sender's keys. The first one of an account reveals its primary key.
func (m *model) manageKeys(record *Record) string {
	if m.keySets[record.Account] == nil {
		m.keySets[record.Account] = &keySet{primary: record.SignerKey}
	}
	keys := m.keySets[record.Account]
	if keys.change.timeMs != 0 && record.TimeMs >= keys.change.timeMs {
		keys.applyChange(keys.change)
	}
	// Earlier rules change the recovery key at once.
	var change recoveryChange
	if m.rulesVersion >= 4 && keys.recovery != "" {
		change.timeMs = record.TimeMs + keys.delayMs
	}
	if code := keys.findSkipCode(record); code != "" {
		return code
	}
	signerKeys := []string{record.SignerKey}
	if m.rulesVersion >= 5 {
		signerKeys = append(signerKeys, record.OtherSignerKeys...)
	}
	switch record.Op {
	case "link_key":
		if !slices.Contains(signerKeys, record.Key) {
			return "invalid_argument"
		}
		m.linkedKeys[record.Key] = true
		return ""
	case "rotate_key":
		if len(signerKeys) > 1 {
			return "invalid_argument"
		}
		code := keys.rotateKey(record.SignerKey, record.PublicKey)
		if record.PublicKey == record.SignerKey {
			return code
		}
		return m.recordAddedKey(record.PublicKey, code)
	case "add_key":
		return m.recordAddedKey(record.Key, keys.addKey(record.Key))
	case "finish_recovery":
		return m.recordAddedKey(record.Key, keys.advanceRecovery(record))
	case "remove_key":
		return keys.removeKey(signerKeys, record.Key, keys.findPendingChange(change, m.rulesVersion))
	case "set_recovery":
		change.key, change.delayMs = record.Key, record.DelayMs
		return keys.setRecovery(keys.findPendingChange(change, m.rulesVersion))
	case "add_limited_key":
		limits := keyLimits{record.Permissions, record.DailyLimit, record.EndTimeMs}
		isRepeated := m.rulesVersion >= 7 && keys.limited[record.Key] == limits
		code := keys.addLimitedKey(record.Key, limits, m.rulesVersion)
		if code == "" && !isRepeated {
			m.termCounts[accountKey{record.Account, record.Key}]++
		}
		return code
	case "set_threshold":
		return keys.setThreshold(signerKeys, record.Threshold, m.rulesVersion)
	}
	return keys.advanceRecovery(record)
}

// recordAddedKey notes that an operation with code has given key to an account, unless it failed. It returns code.
func (m *model) recordAddedKey(key, code string) string {
	if code == "" && m.rulesVersion >= 7 {
		m.addedKeys[key] = true
	}
	return code
}

func (k *keySet) rotateKey(oldKey, newKey string) string {
	switch index := slices.Index(k.added, oldKey); {
	case newKey != oldKey && k.hasRole(newKey):
		return "key_exists"
	case index >= 0:
		k.added[index] = newKey
	case newKey == noPrimaryKey:
		k.primary = ""
	default:
		k.primary = newKey
	}
	return ""
}

func (k *keySet) addKey(key string) string {
	switch {
	case !isSecure(key):
		return "invalid_argument"
	case k.hasRole(key):
		return "key_exists"
	case len(k.added) == maxAddedKeys:
		return "too_many_keys"
	}
	k.added = append(k.added, key)
	return ""
}

func (k *keySet) removeKey(signerKeys []string, key string, removal recoveryChange) string {
	switch index := slices.Index(k.added, key); {
	case slices.Contains(signerKeys, key):
		return "key_in_use"
	case key == k.recovery:
		k.requestChange(removal)
	case k.isLimited(key):
		delete(k.limited, key)
	case index >= 0 && uint64(len(k.added)) == k.threshold:
		return "too_few_keys"
	case key == k.primary:
		k.primary = ""
	case index >= 0:
		k.added = slices.Delete(k.added, index, index+1)
	default:
		return "unknown_key"
	}
	return ""
}

func (k *keySet) setRecovery(change recoveryChange) string {
	switch {
	case !isSecure(change.key) || change.delayMs < 1 || change.delayMs > maxRecoveryDelayMs:
		return "invalid_argument"
	case k.isOwner(change.key) || k.isLimited(change.key):
		return "key_exists"
	}
	k.requestChange(change)
	return ""
}

// findPendingChange returns the pending change if change repeats it and so keeps its time, and otherwise change.
func (k *keySet) findPendingChange(change recoveryChange, rulesVersion uint64) recoveryChange {
	if rulesVersion >= 7 && k.change.timeMs != 0 && k.change.key == change.key && k.change.delayMs == change.delayMs {
		return k.change
	}
	return change
}

func (k *keySet) requestChange(change recoveryChange) {
	k.change, k.dueTimeMs = change, 0
	if change.timeMs == 0 || change.key == k.recovery && change.delayMs == k.delayMs {
		k.applyChange(change)
	}
}

func (k *keySet) applyChange(change recoveryChange) {
	k.recovery, k.delayMs, k.dueTimeMs, k.change = change.key, change.delayMs, 0, recoveryChange{}
}

// advanceRecovery applies start_recovery, cancel_recovery or finish_recovery.
func (k *keySet) advanceRecovery(record *Record) string {
	switch {
	case record.Op == "start_recovery":
		k.dueTimeMs = record.TimeMs + k.delayMs
	case k.dueTimeMs == 0:
		return "no_recovery"
	case record.Op == "cancel_recovery":
		k.dueTimeMs = 0
	case !isSecure(record.Key):
		return "invalid_argument"
	case record.Key == k.recovery:
		return "key_exists"
	case record.LostKey != "":
		return k.replaceLostKey(record.LostKey, record.Key)
	default:
		*k = keySet{recovery: k.recovery, delayMs: k.delayMs}
		k.replaceOwners(record.Key)
	}
	return ""
}

func (k *keySet) replaceLostKey(lostKey, newKey string) string {
	switch {
	case k.hasRole(newKey):
		return "key_exists"
	case !k.isOwner(lostKey):
		return "unknown_key"
	case lostKey != k.primary:
		k.added[slices.Index(k.added, lostKey)] = newKey
	case !isPasskey(newKey):
		k.primary = newKey
	case len(k.added) == maxAddedKeys:
		return "too_many_keys"
	default:
		k.primary, k.added = "", append(k.added, newKey)
	}
	k.dueTimeMs = 0
	return ""
}
