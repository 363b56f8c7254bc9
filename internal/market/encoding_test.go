package market

import (
	"bytes"
	"encoding/json"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

var (
	chainID    = protocol.ChainID{1}
	accountKey = eddsa.NewPrivateKey([32]byte{1})
)

// listSamples returns an operation of each layout, with random fields.
func listSamples(seed uint64) (samples []Operation) {
	random := rand.New(rand.NewPCG(seed, 0))
	for _, l := range slices.Concat(layoutsByNumber[:]...) {
		operation := MakeOperation(l.kind, func(name string) bool { return slices.Contains(l.Fields, name) })
		operation.VisitFields(func(_ string, value *uint64) { *value = random.Uint64() >> random.IntN(64) })
		if operation.HasPublicKey() {
			operation.PublicKey = accountKey.Public()
		}
		if operation.hasField("metadata") {
			operation.Metadata = bytes.Repeat([]byte{0xff}, 1+random.IntN(MaxMetadataBytes))
		}
		if operation.hasField("seal") {
			operation.Seal = make([]byte, 1+random.IntN(GetField("seal").MaxLength))
		}
		if operation.hasField("reference") {
			operation.Reference = strings.Repeat("é", random.IntN(maxReferenceBytes/2+1))
		}
		samples = append(samples, operation)
	}
	return samples
}

func signPayload(payload []byte) protocol.RawTransaction {
	return (&protocol.Transaction{ChainID: chainID, Account: 300, Nonce: 7, Payload: payload}).Sign(accountKey)
}

func TestEveryLayoutSurvivesRoundTrip(t *testing.T) {
	for seed := range uint64(100) {
		for _, expected := range listSamples(seed) {
			payload := expected.Encode()
			if actual := DecodeOperation(payload); !reflect.DeepEqual(actual, expected) {
				t.Fatalf("seed=%d: decoded %+v, expected %+v", seed, actual, expected)
			}
			if !DecodeOperation(payload[:len(payload)-1]).IsUnknown() || !DecodeOperation(append(payload, 0)).IsUnknown() {
				t.Fatalf("seed=%d: %s decodes from a truncated or extended payload", seed, expected.Kind)
			}
		}
	}
}

func TestTransactionCodes(t *testing.T) {
	transaction := protocol.Transaction{ChainID: chainID, Payload: Operation{Kind: Transfer}.Encode()}
	valid := transaction.Sign(accountKey)
	transaction.Nonce++
	forged := wire.Encode(&transaction)
	transaction.ChainID[0]++
	forgedForOtherChain := wire.Encode(&transaction)
	transactions := []protocol.RawTransaction{
		valid, forged, forgedForOtherChain, transaction.Sign(accountKey),
		nil, append(slices.Clone(valid), 0), valid[:len(valid)-1], signPayload(nil), signPayload([]byte{120}), signPayload([]byte{10, 2, 0, 0, 0}),
	}
	expected := append([]protocol.Code{protocol.CodeNone, protocol.CodeBadSignature, protocol.CodeBadSignature, protocol.CodeWrongChain},
		slices.Repeat([]protocol.Code{protocol.CodeMalformed}, 6)...)
	for index, checked := range contract.CheckTransactions(Application{}, chainID, transactions) {
		if checked.Code != expected[index] {
			t.Errorf("transaction %d has code %q, expected %q", index, checked.Code, expected[index])
		}
	}
}

// A transaction has one code, whether its signature is verified alone or in a batch (I12).
func FuzzCheckTransactions(f *testing.F) {
	var genuine []protocol.RawTransaction
	for index, operation := range listSamples(0) {
		genuine = append(genuine, signPayload(operation.Encode()))
		f.Add([]byte(genuine[index]))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		alone := contract.CheckTransactions(Application{}, chainID, []protocol.RawTransaction{data})[0]
		batched := contract.CheckTransactions(Application{}, chainID, []protocol.RawTransaction{genuine[0], data, genuine[1]})
		if !reflect.DeepEqual(alone, batched[1]) || batched[0].Code != protocol.CodeNone || batched[2].Code != protocol.CodeNone {
			t.Fatalf("code %q alone, and %q, %q, %q between two valid transactions", alone.Code, batched[0].Code, batched[1].Code, batched[2].Code)
		}
		parsed, operation := DescribeTransaction(chainID, data)
		if !bytes.Equal(operation.Encode(), parsed.Payload) || operation.IsUnknown() != (alone.Code == protocol.CodeMalformed) {
			t.Fatalf("payload %x with code %q decodes as %+v", parsed.Payload, alone.Code, operation)
		}
		if fields := operation.AppendJSONFields([]byte("{")); !json.Valid(append(fields, '}')) {
			t.Fatalf("invalid JSON %s", fields)
		}
	})
}
