package protocol

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/remint/remint/internal/crypto/merkle"
	"github.com/remint/remint/internal/wire"
)

// Version is the version of every signed and hashed format. Versions has that of the peer protocol.
const Version = 1

// Hash is a SHA-256 digest.
type Hash = merkle.Hash

// Domain separates the kinds of hashed and signed values. The numbers are part of the format.
type Domain uint8

// Domains of hashes.
const (
	DomainGenesis Domain = iota + 1
	DomainTransactionID
	DomainBatchContent
	DomainBatchHeader
	DomainBatchList
	DomainBlockHeader
	DomainBlockPayload
	DomainResultHeader
	DomainChunkData
	DomainWorkDigest
	DomainWorkTag
	DomainSampleSeed
	DomainChange
	DomainAccountKey
	DomainRaffleSeed
	DomainRaffleShuffle
	DomainPaymentReference
	DomainStepTask
	DomainAuctionEnd
)

// DomainIdempotencyKey is the domain of the hash from which clients derive a nonce.
const DomainIdempotencyKey Domain = 40

// Domains of the hashes in a Claim.
const (
	DomainAttempt Domain = 46
	DomainClaim   Domain = 47
)

// Domains of signatures.
const (
	DomainTransaction Domain = iota + 64
	DomainAvailability
	DomainNotarize
	DomainNullify
	DomainFinalize
	DomainResult
	DomainDraw
	DomainApproval
	DomainApprovalTag
	DomainChallenge
	DomainSeal
	DomainDecision
	DomainDemotionReport
	DomainSponsorship
	DomainTime
	DomainSealRejection Domain = 96
	DomainHoldings      Domain = 110
)

// appendDomain appends the prefix of all hashed and signed bytes. Its first byte differs from the
// first byte of every Merkle leaf and node.
func appendDomain(buffer []byte, domain Domain) []byte {
	return append(buffer, 'r', 'e', 'm', 'i', 'n', 't', Version, byte(domain))
}

// HashBytes returns the hash of data in domain.
func HashBytes(domain Domain, data []byte) Hash {
	var buffer [256]byte
	if len(data) <= len(buffer)-8 {
		return merkle.SumInPlace(append(appendDomain(buffer[:0], domain), data...))
	}
	hasher := sha256.New()
	hasher.Write(appendDomain(nil, domain))
	hasher.Write(data)
	return Hash(hasher.Sum(nil))
}

// HashValue returns the hash of the encoding of value in domain.
func HashValue(domain Domain, value wire.Coder) Hash {
	return sha256.Sum256(wire.Append(appendDomain(make([]byte, 0, 256), domain), value))
}

// Encode returns the bytes that a node signs: the domain, chain and epoch, then subject and
// numbers. Each domain has a fixed number of numbers.
func (s Statements) Encode(domain Domain, subject Hash, numbers ...uint64) []byte {
	return s.encodeInEpoch(s.epoch, domain, subject, numbers...)
}

func (s Statements) encodeInEpoch(epoch uint64, domain Domain, subject Hash, numbers ...uint64) []byte {
	statement := append(appendDomain(make([]byte, 0, 96), domain), s.genesisHash[:]...)
	statement = append(binary.BigEndian.AppendUint64(statement, epoch), subject[:]...)
	for _, number := range numbers {
		statement = binary.BigEndian.AppendUint64(statement, number)
	}
	return statement
}
