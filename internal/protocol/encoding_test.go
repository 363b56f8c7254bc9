package protocol_test

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/remint/remint/internal/ledger/state"
	. "github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire"
	"github.com/remint/remint/internal/wire/bitmap"
)

// codedValues has every message, and every other type that is decoded on its own.
var codedValues = []wire.Coder{
	&SubmitRequest{}, &SubmitReply{}, &SubmitRefusal{}, &ClaimRequest{}, &ClaimNotice{}, &RoundTripReport{},
	&BatchOffer{}, &AvailabilityVote{}, &CertificateNotice{}, &BatchRequest{}, &BatchReply{},
	&MissingBatch{}, &BatchOutcomes{}, &Subscribe{}, &ChainStatus{}, &BlockRequest{}, &FinalizedBlocks{}, &SealRequest{}, &SealRecords{},
	&IDRequest{}, &IDReply{},
	&SignedResult{}, &DrawShare{}, &ApprovalSums{}, &VerifierReport{}, &SupplyOffer{}, &ChunkPush{}, &VerifyRequest{},
	&DemotionReport{},
	&CertificateRequest{},
	&ChunkRequest{}, &ChunkReply{}, &Challenge{}, &TagAccusation{}, &RelayOffer{}, &RelayRequest{},
	&RelayReceipt{}, &RelayRoutes{}, &RelayedPush{},
	&Transaction{}, &Receipt{}, &ValueProof{}, &ChunkData{}, &ExecutedBlock{}, &SealedBlock{}, &VotedBlock{}, &Transition{},
}

func allocateValue(typeIndex int) wire.Coder {
	return reflect.New(reflect.TypeOf(codedValues[typeIndex]).Elem()).Interface().(wire.Coder)
}

// fillValue sets value at random, within the values that have an encoding.
func fillValue(random *rand.Rand, value reflect.Value) {
	switch value.Kind() {
	case reflect.Bool:
		value.SetBool(random.IntN(2) == 1)
	case reflect.Int:
		value.SetInt(random.Int64() >> random.IntN(64))
	case reflect.Uint8, reflect.Uint64:
		value.SetUint(random.Uint64() >> random.IntN(64))
	case reflect.Pointer:
		if random.IntN(2) == 1 {
			value.Set(reflect.New(value.Type().Elem()))
			fillValue(random, value.Elem())
		}
	case reflect.Slice, reflect.Array:
		if length := random.IntN(3); value.Kind() == reflect.Slice && length > 0 {
			value.Set(reflect.MakeSlice(value.Type(), length, length))
		}
		for index := range value.Len() {
			fillValue(random, value.Index(index))
		}
	case reflect.Struct:
		for _, field := range value.Fields() {
			fillValue(random, field)
		}
	}
	restrictValue(random, value.Addr().Interface())
}

func restrictValue(random *rand.Rand, pointer any) {
	switch value := pointer.(type) {
	case *bitmap.Bitmap:
		*value = nil
		for range random.IntN(3) {
			value.Set(random.IntN(MaxBlockBatches))
		}
	case *BatchHeader:
		if !value.HasContentTree {
			value.LogRecordCount = 0
		}
	case *ExecutedBlock:
		value.EncodedEffects = nil // It is derived from Effects.
	case *DecisionKind:
		*value %= RenewDraws + 1
	case *DrawBudget:
		value.SpentCount = 1 + value.SpentCount%MaxSpentDraws
	case *DrawCharge:
		value.HeightCount = 1 + value.HeightCount%MaxDrawnHeights
	case *Decision:
		if value.Kind != EndEpoch {
			value.ChangeID = Hash{}
		}
	case *KeySignature:
		value.Key[0] &= 2
		if value.Key.IsPasskey() {
			clear(value.Signature[:])
		} else {
			value.Assertion = KeySignature{}.Assertion
		}
	case *Atomic:
		*value = Atomic{}
		for index := range 1 + random.IntN(MaxAtomicParties) {
			party := Party{Account: random.Uint64(), Nonce: random.Uint64(), Signatures: make([]KeySignature, 1+index)}
			for offset := range party.Signatures {
				fillValue(random, reflect.ValueOf(&party.Signatures[offset]).Elem())
			}
			value.Parties = append(value.Parties, party)
			value.Steps = append(value.Steps, Step{PartyIndex: index, Payload: []byte{byte(random.Uint32())}})
		}
	case *Transaction:
		value.Party = nil
		if value.Atomic != nil {
			value.Account, value.Nonce = value.Atomic.Parties[0].Account, value.Atomic.Parties[0].Nonce
			value.Passkey, value.Payload = nil, nil
			clear(value.PublicKey[:])
			clear(value.Signature[:])
		}
		if value.Passkey != nil {
			value.Passkey.PublicKey[0] = 2 | value.Passkey.PublicKey[0]&1
			clear(value.PublicKey[:])
			clear(value.Signature[:])
		}
	case *Void:
		value.BatchIndex %= MaxBlockBatches
	case *state.Leaf:
		if !value.Exists() {
			*value = state.Leaf{}
		}
	case *ValueProof:
		if value.NextWrite != nil {
			value.StateProof = nil
		}
	}
}

func makeRandomValue(typeIndex int, seed uint64) wire.Coder {
	value := allocateValue(typeIndex)
	fillValue(rand.New(rand.NewPCG(seed, 0)), reflect.ValueOf(value).Elem())
	return value
}

// checkCanonical requires that data is malformed or the one encoding of its value.
func checkCanonical(t rapid.TB, typeIndex int, data []byte) {
	value := allocateValue(typeIndex)
	if err := wire.Decode(data, value); err != nil && !errors.Is(err, wire.ErrMalformed) {
		t.Fatalf("%T: error %v, expected ErrMalformed", value, err)
	} else if err == nil && !bytes.Equal(wire.Encode(value), data) {
		t.Fatalf("%T: %x decodes but encodes as %x", value, data, wire.Encode(value))
	}
}

// A field that Code omits fails this test, as does a MaxBytes below a small value.
func TestEveryFieldSurvivesRoundTrip(t *testing.T) {
	for typeIndex := range codedValues {
		for seed := range uint64(100) {
			expected, actual := makeRandomValue(typeIndex, seed), allocateValue(typeIndex)
			data := wire.Encode(expected)
			if err := wire.Decode(data, actual); err != nil || !reflect.DeepEqual(actual, expected) {
				t.Fatalf("seed=%d: decoded %+v with error %v, expected %+v", seed, actual, err, expected)
			}
			if message, isMessage := expected.(node.Message); isMessage && len(data) > message.Spec().MaxBytes {
				t.Fatalf("seed=%d: %T has %d bytes, above MaxBytes=%d", seed, message, len(data), message.Spec().MaxBytes)
			}
			if _, isEnvelope := expected.(*Transaction); isEnvelope {
				// Its payload has no length prefix, so the application rejects a truncated or extended one.
				continue
			}
			if wire.Decode(data[:len(data)-1], allocateValue(typeIndex)) == nil || wire.Decode(append(data, 0), allocateValue(typeIndex)) == nil {
				t.Fatalf("seed=%d: %T decodes from a truncated or extended encoding", seed, expected)
			}
		}
	}
}

func TestAlteredEncodingIsCanonicalOrMalformed(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		seed, offset, replacement := rapid.Uint64().Draw(t, "seed"), rapid.IntMin(0).Draw(t, "offset"), rapid.Byte().Draw(t, "replacement")
		for typeIndex := range codedValues {
			data := wire.Encode(makeRandomValue(typeIndex, seed))
			data[offset%len(data)] = replacement
			checkCanonical(t, typeIndex, data)
		}
	})
}

func TestMessageTypesAreDistinct(t *testing.T) {
	owners := map[wire.MessageType]node.Message{}
	for _, value := range codedValues {
		if message, isMessage := value.(node.Message); isMessage {
			if owner := owners[message.Spec().Type]; owner != nil {
				t.Errorf("%T and %T share type %d", owner, message, message.Spec().Type)
			}
			owners[message.Spec().Type] = message
		}
	}
}

func TestLargestMessagesFitMaxBytes(t *testing.T) {
	var all bitmap.Bitmap
	for index := range MaxRoleSize {
		all.Set(index)
	}
	header := ResultHeader{Height: 1 << 63, TimeMs: 1 << 63, Voided: all[:MaxBlockBatches/8], Demoted: all}
	result := Result{Header: header, Chunks: make([]Chunk, MaxBlockBatches)}
	ticket, data := result.MakeTickets([48]byte{})[0], make([]byte, MaxChunkDataBytes)
	transactions := make([]RawTransaction, MaxBatchTransactions)
	for index := range transactions {
		transactions[index] = make([]byte, MaxTransactionBytes)
	}
	chainState := ChainState{Demoted: all, ConvictedExecutors: all, ConvictedVerifiers: all}
	for range MaxVoids {
		chainState.Voids = append(chainState.Voids, Void{Height: 1 << 63, BatchIndex: MaxBlockBatches - 1})
	}
	relayed := RelayedPush{Push: &ChunkPush{Ticket: ticket, Data: data[:MaxRelayedDataBytes]}}
	recipients := slices.Repeat([]RelayRecipient{{Index: MaxRoleSize, Address: data[:MaxRelayAddressBytes]}}, MaxRelayRecipients)
	for _, message := range []node.Message{
		&relayed, &RelayRequest{Recipients: recipients, Relayed: relayed},
		&SubmitRequest{Transactions: transactions}, &BatchOffer{Batch: NewBatch(0, 0, transactions)}, &BatchReply{Batch: NewBatch(0, 0, transactions)},
		&SignedResult{Result: result}, &VerifyRequest{Ticket: ticket}, &ChunkPush{Ticket: ticket, Data: data},
		&ChunkReply{Data: data}, &Challenge{Ticket: ticket, Data: data},
		&TagAccusation{
			Tags: slices.Repeat([]AccusedTag{{Work: &WorkProof{Header: header, Proof: ticket.Proof}}}, MaxAccusedTags),
		},
		&VerifierReport{
			Routes: slices.Repeat([]ExecutorRoute{{MaxRoleSize, math.MaxUint16, SupplierFailed}}, MaxRoleSize), Approval: &Approval{},
		},
		&ChainStatus{Tip: BlockHeader{ChainState: chainState}, Finalization: QuorumSignature{Signers: all}, Seal: Seal{Header: header}},
	} {
		if size := len(wire.Encode(message)); size > message.Spec().MaxBytes {
			t.Errorf("%T has %d bytes, above MaxBytes=%d", message, size, message.Spec().MaxBytes)
		}
	}
}

func FuzzDecode(f *testing.F) {
	for typeIndex := range codedValues {
		for seed := range uint64(3) {
			f.Add(uint8(typeIndex), wire.Encode(makeRandomValue(typeIndex, seed)))
		}
	}
	f.Fuzz(func(t *testing.T, typeIndex uint8, data []byte) {
		checkCanonical(t, int(typeIndex)%len(codedValues), data)
	})
}
