package protocol

import (
	"bytes"
	"math"
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/wire"
	"github.com/remint/remint/internal/wire/bitmap"
)

// maximizeValue gives each field of value its longest encoding. lengths has that of each type of list.
func maximizeValue(t *testing.T, value reflect.Value, lengths map[reflect.Type]int) {
	switch kind := value.Kind(); {
	case value.Type() == reflect.TypeFor[bitmap.Bitmap]():
		value.SetBytes(bytes.Repeat([]byte{0xff}, bitmap.MaxBits/8))
	case kind == reflect.Bool:
		value.SetBool(true)
	case value.CanInt():
		value.SetInt(math.MaxInt64)
	case value.CanUint():
		value.SetUint(math.MaxUint64)
	case kind == reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		maximizeValue(t, value.Elem(), lengths)
	case kind == reflect.Struct:
		for index := range value.NumField() {
			maximizeValue(t, value.Field(index), lengths)
		}
	case kind == reflect.Slice:
		length, isKnown := lengths[value.Type()]
		require.True(t, isKnown, "add the greatest length of %s here and to block_sizes.go", value.Type())
		value.Set(reflect.MakeSlice(value.Type(), length, length))
		for index := 0; index < length && value.Type().Elem().Kind() != reflect.Uint8; index++ {
			maximizeValue(t, value.Index(index), lengths)
		}
	}
}

func TestLongestEncodingsFitTheirBounds(t *testing.T) {
	lengths := map[reflect.Type]int{
		reflect.TypeFor[[]Chunk]():             MaxBlockBatches,
		reflect.TypeFor[[]NodeSignature]():     MaxRoleSize,
		reflect.TypeFor[[]QuorumSignature]():   maxApprovalGroups,
		reflect.TypeFor[[]Void]():              MaxVoids,
		reflect.TypeFor[[]DrawCharge]():        chargeLifetime,
		reflect.TypeFor[[]Hash]():              maxPeakVoids / voidsPerPeak,
		reflect.TypeFor[[]BatchHeader]():       MaxBlockBatches,
		reflect.TypeFor[[]CertifiedDecision](): MaxBlockDecisions,
		reflect.TypeFor[[]DemotionReport]():    MaxRoleSize,
		reflect.TypeFor[[]ChunkEffects]():      0,
		reflect.TypeFor[[]Batch]():             MaxChunkTransactions,
		reflect.TypeFor[[]RawTransaction]():    1,
		reflect.TypeFor[RawTransaction]():      MaxTransactionBytes,
		reflect.TypeFor[[]Outcome]():           MaxChunkTransactions,
		reflect.TypeFor[[]Write]():             maxChunkWrites,
		reflect.TypeFor[[]byte]():              MaxStateValueBytes,
	}
	for value, maxBytes := range map[wire.Coder]int{
		&SealedBlock{}: MaxSealedHeadBytes, &SealRecord{}: maxSealRecordBytes, &ChunkEffects{}: MaxChunkEffectsBytes,
	} {
		maximizeValue(t, reflect.ValueOf(value).Elem(), lengths)
		require.LessOrEqual(t, len(wire.Encode(value)), maxBytes, "%T", value)
	}
	require.Less(t, maxSealRecordBytes, new(SealRecords).Spec().MaxBytes)
	require.Less(t, maxOrderedBlockBytes, new(FinalizedBlocks).Spec().MaxBytes)
}
