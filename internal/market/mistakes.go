package market

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"github.com/remint/remint/internal/crypto/eddsa"
)

// A plausible Unix time in milliseconds is in the years 2001 to 5138. The present in seconds is below that range,
// and in microseconds above it.
const (
	minPlausibleTimeMs = 1e12
	maxPlausibleTimeMs = 1e14
)

const (
	secondsPerHour = 3600
	minuteMs       = 60_000
	hourMs         = 60 * minuteMs
)

// missingValueTexts are what programming languages print for a missing value.
var missingValueTexts = []string{"undefined", "null", "NaN", "[object Object]", "[object Promise]", "None", "<nil>"}

// validate returns an error if v is too long, or is a value that the ledger may accept for good, but that is almost
// certainly not what the caller meant. The SDK's checkMistakes has the same conditions.
func (v Value) validate() (err error) {
	switch {
	case v.Type == TypeTime:
		return checkUnixTime(v.Name, *v.GetInteger())
	case v.Type == TypeDuration:
		return checkDuration(v.Name, *v.GetInteger())
	case v.isInteger:
		return nil
	case v.Type == TypeReference:
		reference := *getMember[string](v.base, v.offset)
		return cmp.Or(ValidateReference(reference), checkReference(reference))
	case v.Type == TypeList && v.getLength() > v.MaxLength:
		return fmt.Errorf("%s has %d elements, expected at most %d", v.Name, v.getLength(), v.MaxLength)
	case v.getLength() > v.MaxLength:
		return fmt.Errorf("%s has %d bytes, expected at most %d", v.Name, v.getLength(), v.MaxLength)
	case v.Type == TypeText && !utf8.Valid(v.GetBytes()):
		return fmt.Errorf("%s is not valid UTF-8: it has another encoding, or is truncated inside a character", v.Name)
	case v.Type == TypeList:
		for _, member := range slices.Concat(v.ListElements()...) {
			err = cmp.Or(err, member.validate())
		}
	}
	return err
}

// checkUnixTime accepts 0 and math.MaxUint64, which mean "at once" and "never".
func checkUnixTime(name string, timeMs uint64) error {
	switch {
	case timeMs > 0 && timeMs < minPlausibleTimeMs:
		year := time.UnixMilli(int64(timeMs)).UTC().Year()
		return fmt.Errorf("%s=%d is in %d, expected a Unix time in milliseconds, not in seconds or a duration",
			name, timeMs, year)
	case timeMs >= maxPlausibleTimeMs && timeMs != math.MaxUint64:
		return fmt.Errorf("%s=%d is after the year 5000, expected a Unix time in milliseconds, not in a smaller unit",
			name, timeMs)
	}
	return nil
}

// checkDuration rejects a short delay that is whole hours if read as seconds, unless it is also whole minutes.
func checkDuration(name string, delayMs uint64) error {
	if delayMs < hourMs && delayMs%secondsPerHour == 0 && delayMs%minuteMs != 0 {
		return fmt.Errorf("%s=%d is only %s, expected milliseconds: %d hours are %d",
			name, delayMs, time.Duration(delayMs)*time.Millisecond, delayMs/secondsPerHour, delayMs*1000)
	}
	return nil
}

func checkReference(reference string) error {
	switch {
	case strings.TrimSpace(reference) != reference || strings.ContainsFunc(reference, isInvisible):
		return fmt.Errorf("reference=%+q has surrounding space or an invisible character, "+
			"so a retry without it would pay again", reference)
	case !norm.NFC.IsNormalString(reference):
		return fmt.Errorf("reference=%+q is not in Unicode normalization form C, "+
			"so a retry with the identical-looking %+q would pay again", reference, norm.NFC.String(reference))
	case slices.Contains(missingValueTexts, reference):
		return fmt.Errorf("reference=%q is the text of a missing value, expected the ID of the payment", reference)
	}
	return nil
}

// blankSymbols are drawn as empty space, although no Unicode property says so.
const blankSymbols = "\u2800\ufffc\U00013441\U00013442\U00016fe4\U0001d159"

// isInvisible reports whether character is drawn as nothing, or as a space although it is not U+0020.
func isInvisible(character rune) bool {
	return character != ' ' && (strings.ContainsRune(blankSymbols, character) || unicode.In(character,
		unicode.Cc, unicode.Cf, unicode.Z, unicode.Variation_Selector, unicode.Other_Default_Ignorable_Code_Point))
}

// checkNewKey leaves keys of small order and passkeys to the ledger, which validates them.
func (o *Operation) checkNewKey() error {
	var key eddsa.PublicKey
	switch {
	case o.HasPublicKey():
		key = o.PublicKey
	case o.HasKey() && !o.Key.IsPasskey() && GetDefinition(o.Kind).KeyArgument != ExistingKey:
		key = o.Key.GetEd25519()
	default:
		return nil
	}
	if key.HasPrimeOrder() || key.HasSmallOrder() {
		return nil
	}
	// The message omits the key, which may be a secret.
	return fmt.Errorf("the key of %s belongs to no private key: it is mistyped, or is not a public key", o.Kind)
}
