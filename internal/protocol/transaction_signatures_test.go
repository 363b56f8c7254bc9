package protocol_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/crypto/passkey"
	. "github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

var (
	senderKey, sponsorKey = eddsa.NewPrivateKey([32]byte{1}), eddsa.NewPrivateKey([32]byte{2})
	senderPasskey         = passkey.NewSoftwareAuthenticator([32]byte{3})
)

func signPurchase(nonce uint64, hasPasskey, hasSponsor bool) RawTransaction {
	transaction := Transaction{Account: 5_000_000, Nonce: 1<<51 + nonce, ExpiryMs: 1 << 41, HasExpiringNonce: true, Payload: []byte{10, 0, 7, 5}}
	if transaction.PublicKey = senderKey.Public(); hasPasskey {
		transaction.SetSenderKey(AccountKey(senderPasskey.Public()))
	}
	if hasSponsor {
		transaction.SignAsSponsor(9, sponsorKey)
	}
	if hasPasskey {
		return transaction.SignWithPasskey(senderPasskey)
	}
	return transaction.Sign(senderKey)
}

func hasValidSignatures(raw RawTransaction) bool {
	transaction, err := raw.DecodeEnvelope()
	if err != nil {
		return false
	}
	batch := NewSignatureBatch(1)
	batch.Add(&transaction, raw)
	return batch.Verify()[0]
}

func TestNoBitOfAnExtendedTransactionCanChange(t *testing.T) {
	for _, raw := range []RawTransaction{signPurchase(0, false, true), signPurchase(0, true, false), signPurchase(0, true, true)} {
		require.True(t, hasValidSignatures(raw))
		for bit := range 8 * len(raw) {
			altered := slices.Clone(raw)
			altered[bit/8] ^= 1 << (bit % 8)
			require.False(t, hasValidSignatures(altered), "bit %d of %x", bit, raw)
		}
	}
}

func TestSponsorshipBindsBothSigners(t *testing.T) {
	for name, alter := range map[string]func(*Transaction) RawTransaction{
		"a relay strips it": func(signed *Transaction) RawTransaction {
			signed.Sponsor = nil
			return wire.Encode(signed)
		},
		"another sponsor replaces it": func(signed *Transaction) RawTransaction {
			signed.SignAsSponsor(10, sponsorKey)
			return wire.Encode(signed)
		},
		"the sender uses it for another nonce": func(signed *Transaction) RawTransaction {
			if signed.Nonce++; signed.Passkey != nil {
				return signed.SignWithPasskey(senderPasskey)
			}
			return signed.Sign(senderKey)
		},
		"another key completes it": func(signed *Transaction) RawTransaction { return signed.Sign(sponsorKey) },
	} {
		for _, hasPasskey := range []bool{false, true} {
			signed, err := signPurchase(0, hasPasskey, true).DecodeEnvelope()
			require.NoError(t, err)
			require.False(t, hasValidSignatures(alter(&signed)), "%s with hasPasskey=%t", name, hasPasskey)
		}
	}
}

func TestSignatureBatchReportsEachTransaction(t *testing.T) {
	batch := NewSignatureBatch(8)
	var expected []bool
	for index := range 8 {
		raw := signPurchase(0, index&2 != 0, index&4 != 0)
		raw[len(raw)-1] ^= byte(index & 1)
		transaction, err := raw.DecodeEnvelope()
		require.NoError(t, err)
		batch.Add(&transaction, raw)
		expected = append(expected, index&1 == 0)
	}
	require.Equal(t, expected, batch.Verify())
}

func TestPlainEnvelopeDecodesWithoutAllocation(t *testing.T) {
	raw := signPurchase(0, false, false)
	require.Zero(t, testing.AllocsPerRun(100, func() { _, _ = raw.DecodeEnvelope() }))
}

func FuzzExtendedEnvelope(f *testing.F) {
	f.Add([]byte(signPurchase(0, false, true)))
	f.Add([]byte(signPurchase(0, true, true)))
	f.Fuzz(func(t *testing.T, data []byte) {
		if transaction, err := RawTransaction(data).DecodeEnvelope(); err == nil {
			require.Equal(t, data, wire.Encode(&transaction))
			batch := NewSignatureBatch(2)
			batch.Add(&transaction, data)
			batch.Add(&transaction, data)
			require.Equal(t, slices.Repeat([]bool{hasValidSignatures(data)}, 2), batch.Verify())
		}
	})
}

// BenchmarkSignatureBatch parses and verifies a full batch. In a forged one, no signature is valid.
func BenchmarkSignatureBatch(b *testing.B) {
	for index, name := range []string{"plain", "passkey", "sponsored", "sponsored-passkey", "forged-plain", "forged-passkey", "forged-sponsored", "forged-sponsored-passkey"} {
		b.Run(name, func(b *testing.B) {
			transactions := make([]RawTransaction, MaxBatchTransactions)
			for nonce := range transactions {
				transactions[nonce] = signPurchase(uint64(nonce), index&1 != 0, index&2 != 0)
				transactions[nonce][1] ^= byte(index & 4)
			}
			for b.Loop() {
				batch := NewSignatureBatch(len(transactions))
				for _, raw := range transactions {
					parsed := ParseTransaction(ChainID{}, raw)
					batch.Add(&parsed.Transaction, raw)
				}
				batch.Verify()
			}
			b.ReportMetric(float64(len(transactions[0])), "B/tx")
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*len(transactions)), "us/tx")
		})
	}
}
