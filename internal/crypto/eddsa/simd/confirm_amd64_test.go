package simd

import (
	"crypto/sha512"
	"fmt"
	"math/big"
	"slices"
	"sync"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/stretchr/testify/require"
)

var groupOrder, _ = new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)

func hashToScalar(parts ...[]byte) *scalar.Scalar {
	digest := sha512.Sum512(slices.Concat(parts...))
	s, _ := scalar.NewFromBytesModOrderWide(digest[:])
	return s
}

// signWithTorsion returns a valid signature whose A and R have the given components of small order.
func signWithTorsion(message []byte, keyTorsion, nonceTorsion int) SignedMessage {
	secret, nonce := hashToScalar(message, []byte("secret")), hashToScalar(message, []byte("nonce"))
	encodeMultiple := func(s *scalar.Scalar, torsion int) [32]byte {
		p := new(curve.EdwardsPoint).MulBasepoint(curve.ED25519_BASEPOINT_TABLE, s)
		return encodePoint(p.Add(p, curve.EIGHT_TORSION[torsion]))
	}
	signed, r := SignedMessage{Key: encodeMultiple(secret, keyTorsion), Message: message}, encodeMultiple(nonce, nonceTorsion)
	s := hashToScalar(r[:], signed.Key[:], message)
	copy(signed.Signature[:], r[:])
	_ = s.Add(s.Mul(s, secret), nonce).ToBytes(signed.Signature[32:])
	return signed
}

// validMessages has messages of every length below 300.
var validMessages = sync.OnceValue(func() (messages []SignedMessage) {
	for index := range 300 {
		messages = append(messages, signWithTorsion(slices.Repeat([]byte{byte(index)}, index), 0, 0))
	}
	return messages
})

func (m SignedMessage) addToS(addend *big.Int) SignedMessage {
	s := m.Signature[32:]
	slices.Reverse(s)
	new(big.Int).Add(new(big.Int).SetBytes(s), addend).FillBytes(s)
	slices.Reverse(s)
	return m
}

func (m SignedMessage) verifyWithLibrary() bool {
	return ed25519.VerifyWithOptions(m.Key[:], m.Message, m.Signature[:], &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215})
}

// requireConfirmed checks that Confirm confirms exactly the messages that share no lane with one of invalidIndexes.
func requireConfirmed(t *testing.T, messages []SignedMessage, invalidIndexes ...int) {
	t.Helper()
	actual := make([]bool, len(messages))
	hasRun := Confirm(messages, actual)
	require.Equal(t, len(messages) >= getMinBatchSize(), hasRun)
	for index := range messages {
		expected := hasRun && !slices.ContainsFunc(invalidIndexes, func(invalid int) bool {
			return invalid/maxBatchSize == index/maxBatchSize && invalid%laneCount == index%laneCount
		})
		if actual[index] != expected {
			t.Fatalf("index %d of %d: confirmed=%t with invalid indexes %v: %x", index, len(messages), actual[index], invalidIndexes, messages[index])
		}
	}
}

func requireAgreement(t *testing.T, messages []SignedMessage) (invalidIndexes []int) {
	t.Helper()
	for index, signed := range messages {
		if !signed.verifyWithLibrary() {
			invalidIndexes = append(invalidIndexes, index)
		}
	}
	requireConfirmed(t, messages, invalidIndexes...)
	return invalidIndexes
}

func TestEveryBatchSize(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T) {
		require.Empty(t, requireAgreement(t, validMessages()))
		for count := range len(validMessages()) {
			messages := slices.Clone(validMessages()[:count+1])
			requireConfirmed(t, messages[:count])
			messages[count].Message = []byte("other")
			requireConfirmed(t, messages, count)
		}
	})
}

func TestInvalidSignatureAtEveryIndex(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T) {
		for name, modify := range map[string]func(*SignedMessage){
			"other message": func(m *SignedMessage) { m.Message = []byte("other") },
			"S+1":           func(m *SignedMessage) { *m = m.addToS(big.NewInt(1)) },
			"S+l":           func(m *SignedMessage) { *m = m.addToS(groupOrder) },
			"S+2^255":       func(m *SignedMessage) { m.Signature[63] |= 0x80 },
			"S=l":           func(m *SignedMessage) { *m = SignedMessage{}.addToS(groupOrder) },
			"negated R":     func(m *SignedMessage) { m.Signature[31] ^= 0x80 },
			"negated A":     func(m *SignedMessage) { m.Key[31] ^= 0x80 },
			"R off curve":   func(m *SignedMessage) { *m = SignedMessage{Signature: [64]byte{2}} },
			"A off curve":   func(m *SignedMessage) { *m = SignedMessage{Key: [32]byte{2}} },
		} {
			t.Run(name, func(t *testing.T) {
				for index := range maxBatchSize + 13 {
					messages := slices.Clone(validMessages()[:maxBatchSize+13])
					modify(&messages[index])
					require.False(t, messages[index].verifyWithLibrary())
					requireConfirmed(t, messages, index)
				}
			})
		}
	})
}

// TestCancellingPairs fails if two signatures get the same coefficient.
func TestCancellingPairs(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T) {
		for first := range maxBatchSize {
			for second := first + 1; second < maxBatchSize; second++ {
				if (second-first)%laneCount == 0 || second == first+1 {
					messages := slices.Clone(validMessages()[:second+1])
					messages[first], messages[second] = messages[first].addToS(big.NewInt(1)), messages[second].addToS(big.NewInt(-1))
					requireConfirmed(t, messages, first, second)
				}
			}
		}
	})
}

// TestEveryCoefficientBitCounts cancels two errors with equal coefficients, and then changes one bit of them.
func TestEveryCoefficientBitCounts(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T) {
		messages, w := slices.Clone(validMessages()[:laneCount+1]), new(workspace)
		messages[0], messages[laneCount] = messages[0].addToS(big.NewInt(1)), messages[laneCount].addToS(big.NewInt(-1))
		for _, filler := range []byte{0x00, 0x77, 0x88, 0xff} {
			copy(w.coefficients[:], slices.Repeat([]byte{filler}, len(w.coefficients)))
			require.EqualValues(t, 0b1111_1111, w.verifyLanes(messages))
			for bit := range 128 {
				w.coefficients[bit/8] ^= 1 << (bit % 8)
				require.EqualValues(t, 0b1111_1110, w.verifyLanes(messages), "bit %d", bit)
				w.coefficients[bit/8] = filler
			}
		}
	})
}

// TestMalformedSignaturesFailWithoutTheEquation uses the coefficient 0, with which every equation holds.
func TestMalformedSignaturesFailWithoutTheEquation(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T) {
		messages := slices.Clone(validMessages()[:laneCount])
		messages[0].Message, messages[1].Key = []byte("other"), [32]byte{2}
		messages[2], messages[3] = SignedMessage{Signature: [64]byte{2}}, messages[3].addToS(groupOrder)
		require.EqualValues(t, 0b1111_0001, new(workspace).verifyLanes(messages))
	})
}

// TestZIP215Vectors builds the specification's 196 cases: each pair of the 14 encodings of points of small order, with S = 0.
func TestZIP215Vectors(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T) {
		encodings := slices.DeleteFunc(listEdgeEncodings(), func(encoding [32]byte) bool {
			p, err := decodePoint(encoding)
			return err != nil || !p.IsSmallOrder()
		})
		var messages []SignedMessage
		for _, key := range encodings {
			for _, r := range encodings {
				messages = append(messages, SignedMessage{key, [64]byte(append(r[:], make([]byte, 32)...)), []byte("Zcash")})
			}
		}
		require.Len(t, messages, 196)
		require.Empty(t, requireAgreement(t, messages))
	})
}

func TestMixedOrderPoints(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T) {
		var messages []SignedMessage
		for index := range 64 {
			messages = append(messages, signWithTorsion([]byte{byte(index)}, index/8, index%8))
		}
		require.Empty(t, requireAgreement(t, messages))
	})
}

func TestConcurrentCalls(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T) {
		for index := range 8 {
			t.Run(fmt.Sprint(index), func(t *testing.T) {
				t.Parallel()
				messages := slices.Clone(validMessages()[index*10:])
				messages[index].Message = []byte("other")
				for range 20 {
					requireConfirmed(t, messages, index)
				}
			})
		}
	})
}

// FuzzConfirm inserts a signature into a valid batch. selector chooses the base: a valid signature of mixed order, or edge
// encodings with S = 0. mask is XORed into the key and the signature.
func FuzzConfirm(f *testing.F) {
	edges := listEdgeEncodings()
	for seed := range 64 {
		f.Add(uint8(seed*7), uint8(seed*3), uint32(seed*0x01030501), []byte("message"), append(make([]byte, seed+seed/2), byte(seed/2%2)))
	}
	f.Fuzz(func(t *testing.T, count, index uint8, selector uint32, message, mask []byte) {
		keySelector, nonceSelector := int(selector>>8&0xff), int(selector>>16&0xff)
		signed := signWithTorsion(message, keySelector%8, nonceSelector%8)
		if selector&1 != 0 {
			signed.Key, signed.Signature = edges[keySelector%len(edges)], [64]byte{}
			copy(signed.Signature[:], edges[nonceSelector%len(edges)][:])
		}
		data := slices.Concat(signed.Key[:], signed.Signature[:])
		for i := range min(len(data), len(mask)) {
			data[i] ^= mask[i]
		}
		signed.Key, signed.Signature = [32]byte(data), [64]byte(data[32:])
		position := int(index) % (int(count) + 1)
		messages := slices.Insert(slices.Clone(validMessages()[:count]), position, signed)
		runOnEachBackend(t, func(t *testing.T) {
			if signed.verifyWithLibrary() {
				requireConfirmed(t, messages)
			} else {
				requireConfirmed(t, messages, position)
			}
		})
	})
}
