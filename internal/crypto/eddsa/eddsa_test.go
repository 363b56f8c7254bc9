//go:build !fakecrypto

package eddsa

import (
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

type signedMessage struct {
	Key       PublicKey
	Message   []byte
	Signature Signature
}

func signMessages(count int) []signedMessage {
	messages := make([]signedMessage, count)
	for index := range messages {
		key, message := NewPrivateKey([32]byte{byte(index)}), []byte{byte(index), 1}
		messages[index] = signedMessage{key.Public(), message, key.Sign(message)}
	}
	return messages
}

func verifyBatch(messages []signedMessage) (allValid bool, valid []bool) {
	return verifyBatchWith((*Batch).Add, messages)
}

func verifyBatchWith(add func(*Batch, PublicKey, []byte, Signature), messages []signedMessage) (allValid bool, valid []bool) {
	var batch Batch
	for _, signed := range messages {
		add(&batch, signed.Key, signed.Message, signed.Signature)
	}
	return batch.Verify()
}

func TestKeysMatchStandardLibrary(t *testing.T) {
	seed, message := [32]byte{7}, []byte("message")
	key, expected := NewPrivateKey(seed), ed25519.NewKeyFromSeed(seed[:])
	if key.Seed() != seed || !key.Standard().Equal(expected) || key.Public() != PublicKey(expected[32:]) ||
		key.Sign(message) != Signature(ed25519.Sign(expected, message)) {
		t.Fatal("key or signature differs from crypto/ed25519")
	}
}

func TestBatchAndSingleVerificationAgree(t *testing.T) {
	for name, test := range map[string]struct {
		modify  func(signed *signedMessage)
		isValid bool
	}{
		"unmodified":      {func(*signedMessage) {}, true},
		"other message":   {func(s *signedMessage) { s.Message = nil }, false},
		"unreduced S":     {func(s *signedMessage) { s.Signature[63] |= 0xf0 }, false},
		"key off curve":   {func(s *signedMessage) { s.Key = PublicKey{2} }, false},
		"small order":     {func(s *signedMessage) { s.Key, s.Signature = PublicKey{}, Signature{} }, true},
		"non-canonical R": {func(s *signedMessage) { s.Key, s.Signature = PublicKey{}, Signature{0: 1, 31: 0x80} }, true},
	} {
		for _, count := range []int{1, 5, 128} {
			messages := signMessages(count)
			test.modify(&messages[count/2])
			allValid, valid := verifyBatch(messages)
			if allCached, cached := verifyBatchWith((*Batch).AddCached, messages); allCached != allValid || !slices.Equal(cached, valid) {
				t.Fatalf("%s, count=%d: AddCached yields %v, expected %v", name, count, cached, valid)
			}
			for index, signed := range messages {
				expected := index != count/2 || test.isValid
				single := Verify(signed.Key, signed.Message, signed.Signature)
				if single != expected || valid[index] != expected || allValid != test.isValid {
					t.Fatalf("%s, index %d of %d: single=%t, batch=%t, allValid=%t", name, index, count, single, valid[index], allValid)
				}
			}
		}
	}
	if allValid, _ := verifyBatch(nil); !allValid {
		t.Fatal("the empty batch is invalid")
	}
}

func TestTextEncoding(t *testing.T) {
	expected := signMessages(1)[0]
	text, err := json.Marshal(expected)
	if err != nil {
		t.Fatal(err)
	}
	var actual signedMessage
	if err := json.Unmarshal(text, &actual); err != nil || actual.Key != expected.Key || actual.Signature != expected.Signature {
		t.Fatalf("decoded %+v with err=%v, expected %+v", actual, err, expected)
	}
	for _, malformed := range []string{"", "00", strings.Repeat("0", 66), strings.Repeat("x", 64)} {
		if new(PublicKey).UnmarshalText([]byte(malformed)) == nil {
			t.Errorf("public key %q was accepted", malformed)
		}
	}
}

// TestBatchDecidesEverySignature reuses the buffer of the messages, which Add must not retain.
func TestBatchDecidesEverySignature(t *testing.T) {
	messages, random := signMessages(300), rand.New(rand.NewPCG(1, 2))
	for count := 1; count <= len(messages); count++ {
		expected := slices.Repeat([]bool{true}, count)
		for range []int{0, 1, 3, count}[count%4] {
			expected[random.IntN(count)] = false
		}
		batch, buffer := NewBatch(count/100), make([]byte, 2)
		for index, signed := range messages[:count] {
			if copy(buffer, signed.Message); !expected[index] {
				buffer[1]++
			}
			batch.Add(signed.Key, buffer, signed.Signature)
		}
		if allValid, valid := batch.Verify(); !slices.Equal(valid, expected) || allValid == slices.Contains(expected, false) {
			t.Fatalf("count=%d: allValid=%t, valid=%v, expected %v", count, allValid, valid, expected)
		}
	}
}

// BenchmarkBatch uses AVX2 under GODEBUG=cpu.avx512f=off, and only the library under GODEBUG=cpu.fma=off.
func BenchmarkBatch(b *testing.B) {
	for _, test := range []struct{ count, invalidCount int }{{1, 0}, {2, 0}, {4, 0}, {8, 0}, {16, 0}, {24, 0}, {42, 0}, {84, 0}, {128, 0}, {1024, 0}, {4, 4}, {24, 1}, {24, 24}, {128, 1}, {128, 8}} {
		b.Run(fmt.Sprintf("count=%d/invalid=%d", test.count, test.invalidCount), func(b *testing.B) {
			messages := make([]signedMessage, test.count)
			for index := range messages {
				key, message := NewPrivateKey([32]byte{byte(index), byte(index >> 8)}), make([]byte, 110)
				messages[index] = signedMessage{key.Public(), message, key.Sign(message)}
				if index < test.invalidCount {
					message[0]++
				}
			}
			b.ReportAllocs()
			for b.Loop() {
				batch := NewBatch(test.count)
				for _, signed := range messages {
					batch.Add(signed.Key, signed.Message, signed.Signature)
				}
				batch.Verify()
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*test.count), "us/signature")
		})
	}
}
