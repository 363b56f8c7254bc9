package market_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
)

func TestValidateNamesTheCauseOfAMistake(t *testing.T) {
	const seconds = 1_893_456_000
	for expected, operation := range map[string]market.Operation{
		"start_time_ms=1893456000 is in 1970":        {Kind: market.CreateDrop, StartTimeMs: seconds},
		"start_time_ms=3600000 is in 1970":           {Kind: market.CreateDrop, StartTimeMs: 3_600_000},
		"start_time_ms=1893456000000000 is after":    {Kind: market.CreateDrop, StartTimeMs: seconds * 1e6},
		"end_time_ms=1893456000 is in 1970":          {Kind: market.CreateRaffle, EndTimeMs: seconds},
		"only 4m19.2s":                               {Kind: market.SetRecovery, DelayMs: 3 * 86_400},
		"720 hours are 2592000000":                   {Kind: market.SetRecovery, DelayMs: 30 * 86_400},
		`reference="card-1\r" has surrounding space`: {Kind: market.Issue, Reference: "card-1\r"},
		`reference=" card-1"`:                        {Kind: market.Issue, Reference: " card-1"},
		`reference="\ufeffcard-1"`:                   {Kind: market.Redeem, Reference: "\ufeffcard-1"},
		"metadata is not valid UTF-8":                {Kind: market.CreateDrop, Metadata: []byte("caf\xe9")},
		"the text of a missing value":                {Kind: market.Issue, Reference: "undefined"},
	} {
		require.ErrorContains(t, operation.Validate(), expected)
	}
}

func TestValidateRejectsReferencesThatLookLikeAnother(t *testing.T) {
	for _, character := range "\u00a0\u034f\u115f\u1160\u17b4\u180b\u2028\u2800\u3000\u3164\ufe0f\uffa0\U000e0100" {
		operation := market.Operation{Kind: market.Issue, Reference: "card" + string(character) + "1"}
		require.ErrorContains(t, operation.Validate(), "invisible character", "%U", character)
	}
	require.ErrorContains(t, (&market.Operation{Kind: market.Issue, Reference: "cafe\u0301"}).Validate(), "form C")
	require.NoError(t, (&market.Operation{Kind: market.Issue, Reference: "caf\u00e9 決済 1"}).Validate())
}

func TestValidateRejectsFieldsThatTheEncodingOmits(t *testing.T) {
	for _, operation := range []market.Operation{
		{Kind: market.BuyDrop, MaxPrice: 10},
		{Kind: market.BuyDrop, MaxPrice: math.MaxUint64, HasCreator: true},
		{Kind: market.BuyDrop, HasMaxPrice: true, Creator: 4},
		{Kind: market.EnterRaffle, Creator: 4},
		{Kind: market.CreateDrop, Cosigner: 3},
		{Kind: market.CreateDrop, EndTimeMs: math.MaxUint64},
		{Kind: market.BuyItem, HasCreator: true, Creator: 4},
		{Kind: market.Transfer, Reference: "order-1"},
		{Kind: market.Transfer, Metadata: []byte("memo")},
	} {
		require.ErrorContains(t, operation.Validate(), "would ignore", "%+v", operation)
	}
	for _, operation := range []market.Operation{
		{Kind: market.BuyDrop, MaxPrice: math.MaxUint64},
		{Kind: market.BuyDrop, HasMaxPrice: true, MaxPrice: 10, HasCreator: true, Creator: 4},
		{Kind: market.BuyItem, HasMaxPrice: true, MaxPrice: 10},
	} {
		require.NoError(t, operation.Validate())
	}
}

func TestValidateAcceptsPlausibleValues(t *testing.T) {
	for _, operation := range []market.Operation{
		{Kind: market.CreateDrop},
		{Kind: market.CreateDrop, StartTimeMs: math.MaxUint64},
		{Kind: market.CreateRaffle, StartTimeMs: 1_893_456_000_000, EndTimeMs: 1_893_457_000_000},
		{Kind: market.SetRecovery, DelayMs: 1},
		{Kind: market.SetRecovery, DelayMs: 30_000},
		{Kind: market.SetRecovery, DelayMs: 15 * 60_000},
		{Kind: market.SetRecovery, DelayMs: 3 * 86_400_000},
		{Kind: market.Issue, Reference: "virement nº 17"},
	} {
		require.NoError(t, operation.Validate())
	}
}

// Of all 32-byte strings, a half are curve points, and a sixteenth have prime order.
func TestValidateRejectsMostMistypedKeys(t *testing.T) {
	key := eddsa.NewPrivateKey([32]byte{1}).Public()
	require.NoError(t, (&market.Operation{Kind: market.RotateKey, PublicKey: key}).Validate())
	acceptedCount := 0
	for bit := range 256 {
		mistyped := key
		mistyped[bit/8] ^= 1 << (bit % 8)
		rotation := market.Operation{Kind: market.RotateKey, PublicKey: mistyped}
		addition := market.Operation{Kind: market.AddKey, Key: protocol.MakeAccountKey(mistyped)}
		removal := market.Operation{Kind: market.RemoveKey, Key: addition.Key}
		require.Equal(t, rotation.Validate() == nil, addition.Validate() == nil)
		require.NoError(t, removal.Validate())
		if rotation.Validate() == nil {
			acceptedCount++
		}
	}
	require.Less(t, acceptedCount, 32)
}
