package protocol

import (
	"errors"
	"fmt"
)

// RulesVersion selects the state transition function of an epoch (I16). docs/membership.md lists
// the differences.
type RulesVersion uint64

const (
	// Rules1 is the version of every genesis that names none.
	Rules1 RulesVersion = iota + 1
	// Rules2 adds expiring nonces and the bounds of BuyDrop, rejects keys of small order, bounds
	// dependency depth (the skip "congested"), and cuts a block into equal chunks.
	Rules2
	// Rules3 adds sponsored fees, several keys per account, co-signed drops, raffles and issuance.
	Rules3
	// Rules4 adds limited keys, thresholds and atomic transactions, delays each change of a recovery key, and
	// forbids the pause of a raffle, which let its creator admit only its own entries.
	Rules4
	// Rules5 makes outcomes independent of the order of signers and parties, counts the spending of a key without a daily
	// limit, rejects every key that is no curve point, and lets only a sole revocation be late. It keeps the holders of each key,
	// and the nonces of atomic transactions, so a revocation fails for an executed draft of any age.
	// RotateKey takes one signer, and a threshold of several passkeys needs their signatures.
	Rules5
	// Rules6 makes earlier heights, histories, inventories and the account of a key provable: blocks hold an accumulator
	// of the results, the state counts events and items, and CreateAccount links its key. It adds minting, burning, packs, terms,
	// orders, conditional transactions, the recovery of one key and the draw budget, doubles the transactions of a chunk, and
	// excludes convicted verifiers from the samples.
	// A listing ends with its limited key. A step of its migration covers from 1,024 keys or items, in a chunk of one transaction,
	// down to 128 in a chunk of eight or more.
	Rules6
	// Rules7 has the operations and transaction formats of Rules6. A chunk writes each of its log records, even one that
	// would equal the record that it replaces. A bid cannot enter the successor of a void auction, and an offer for a burned item fails.
	// A repetition of AddLimitedKey keeps the key's orders, and one of a change of the recovery key keeps its time.
	// The state again lists the accounts that get a key without its signature.
	Rules7
	// LatestRules is the highest version that this binary implements.
	LatestRules = Rules7
)

// ErrUnsupportedRules reports a genesis or an epoch whose rules this binary lacks.
var ErrUnsupportedRules = errors.New("unsupported rules")

// UnsupportedEpochError is ErrUnsupportedRules for the epoch that follows Previous, above BaseHeight.
type UnsupportedEpochError struct {
	BaseHeight uint64
	Previous   *Committee
	Required   Versions
	Transition *Transition
	cause      error
}

func (e *UnsupportedEpochError) Error() string { return e.cause.Error() }

func (e *UnsupportedEpochError) Unwrap() error { return e.cause }

// IsZero makes JSON omit Rules1, so that binaries which know no other version can read the file.
func (v RulesVersion) IsZero() bool { return v <= Rules1 }

func (v RulesVersion) checkSupported() error {
	if v > Implemented.Rules {
		return fmt.Errorf("%w: rules_version=%d, but this binary implements versions up to %d: install a newer one", ErrUnsupportedRules, v, Implemented.Rules)
	}
	return nil
}
