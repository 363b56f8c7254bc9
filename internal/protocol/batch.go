package protocol

import (
	"time"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/crypto/merkle"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/wire"
)

// BatchHeader describes a batch. It is all that consensus sees of the transactions.
type BatchHeader struct {
	// Author is the collector's index, which also determines the cluster.
	Author           int
	TransactionCount int
	ByteCount        int
	ContentHash      Hash
	// ExpiryHeight is the last height that may order the batch.
	ExpiryHeight uint64
	// HasContentTree makes ContentHash the Merkle root of the transactions, so that a verifier needs only those
	// of its chunk. It requires Rules6.
	HasContentTree bool
	// LogRecordCount is the author's count of the operations that may write a log record, such as a resale. It
	// requires HasContentTree, and selects only the length of chunks, so nobody verifies it.
	LogRecordCount int
}

// nonIntegerMarker is no integer in its shortest form. It marks a field of Rules6 where older encodings have an integer.
const nonIntegerMarker = "\x80\x00"

// Code implements wire.Coder.
func (h *BatchHeader) Code(c *wire.Codec) {
	if c.Marker(nonIntegerMarker, h.HasContentTree) && c.IsDecoding() {
		h.HasContentTree = true
	}
	if h.HasContentTree && c.Marker(nonIntegerMarker, h.LogRecordCount > 0) {
		if wire.Uint(c, &h.LogRecordCount); h.LogRecordCount == 0 {
			c.Reject("LogRecordCount=0 is encoded")
		}
	}
	wire.Uint(c, &h.Author)
	wire.Uint(c, &h.TransactionCount)
	wire.Uint(c, &h.ByteCount)
	h.ContentHash.Code(c)
	wire.Uint(c, &h.ExpiryHeight)
}

// ComputeFingerprint returns the hash that identifies the batch.
func (h *BatchHeader) ComputeFingerprint() Hash { return HashValue(DomainBatchHeader, h) }

// CheckHeader checks the ranges of header's fields, except for ExpiryHeight.
func (r BatchRules) CheckHeader(header *BatchHeader) error {
	if header.Author >= len(r.committee.Collectors) || header.TransactionCount < 1 ||
		header.TransactionCount > r.committee.Parameters.ChunkTransactions || header.ByteCount > header.TransactionCount*MaxTransactionBytes {
		return newInvalidError("batch header: Author=%d, TransactionCount=%d or ByteCount=%d is out of range",
			header.Author, header.TransactionCount, header.ByteCount)
	}
	if header.LogRecordCount > header.TransactionCount {
		return newInvalidError("batch header: LogRecordCount=%d exceeds TransactionCount=%d", header.LogRecordCount, header.TransactionCount)
	}
	if header.HasContentTree && r.committee.Parameters.RulesVersion < Rules6 {
		return newInvalidError("batch header: HasContentTree with rules_version=%d, expected at least %d", r.committee.Parameters.RulesVersion, Rules6)
	}
	return nil
}

// Batch is a header with its transactions.
type Batch struct {
	Header       BatchHeader
	Transactions []RawTransaction
}

// Code implements wire.Coder.
func (b *Batch) Code(c *wire.Codec) {
	b.Header.Code(c)
	b.codeContent(c)
}

func (b *Batch) codeContent(c *wire.Codec) { wire.List(c, &b.Transactions, MaxBatchTransactions) }

// NewBatch returns the batch of transactions without HasContentTree, which is valid under all rules.
func NewBatch(author int, expiryHeight uint64, transactions []RawTransaction) Batch {
	return completeBatch(BatchHeader{Author: author, ExpiryHeight: expiryHeight}, transactions)
}

// MakeBatch returns the batch of transactions in the latest format that the epoch allows.
func (r BatchRules) MakeBatch(author int, expiryHeight uint64, transactions []RawTransaction) Batch {
	header := BatchHeader{Author: author, ExpiryHeight: expiryHeight, HasContentTree: r.committee.Parameters.RulesVersion >= Rules6}
	return completeBatch(header, transactions)
}

// completeBatch replaces the fields of header that follow from transactions.
func completeBatch(header BatchHeader, transactions []RawTransaction) Batch {
	header.TransactionCount, header.ByteCount = len(transactions), 0
	for _, transaction := range transactions {
		header.ByteCount += len(transaction)
	}
	batch := Batch{header, transactions}
	if header.HasContentTree {
		batch.Header.ContentHash = merkle.ComputeRoot(hashTransactions(transactions))
	} else {
		content := make([]byte, 0, header.ByteCount+2*len(transactions)+2)
		batch.Header.ContentHash = HashBytes(DomainBatchContent, wire.Append(content, wire.Func(batch.codeContent)))
	}
	return batch
}

// hashTransactions returns the leaves of a content tree.
func hashTransactions(transactions []RawTransaction) []Hash {
	leaves := make([]Hash, len(transactions))
	for index, transaction := range transactions {
		leaves[index] = merkle.HashLeaf(transaction)
	}
	return leaves
}

// CheckContent checks the transactions against the header.
func (b *Batch) CheckContent() error {
	if completeBatch(b.Header, b.Transactions).Header != b.Header {
		return newInvalidError("batch %s: the transactions do not match the header", b.Header.ComputeFingerprint())
	}
	return nil
}

// Certificate proves that a majority of the author's cluster and enough executors stored a batch.
// Each list is in ascending order of Index, and signs Statements.EncodeAvailability.
type Certificate struct {
	Header                BatchHeader
	Collectors, Executors []NodeSignature
}

// Code implements wire.Coder.
func (a *Certificate) Code(c *wire.Codec) {
	a.Header.Code(c)
	wire.List(c, &a.Collectors, MaxRoleSize)
	wire.List(c, &a.Executors, MaxRoleSize)
}

// EncodeAvailability returns the promise to keep the batch with fingerprint (I5).
func (s Statements) EncodeAvailability(fingerprint Hash) []byte {
	return s.Encode(DomainAvailability, fingerprint)
}

// GetCluster returns the collector indexes of the cluster of the collector author.
func (c *Committee) GetCluster(author int) []int { return c.Clusters[c.Collectors[author].Cluster] }

// GetClusterQuorum returns the number of collectors of cluster that must hold a batch: a majority.
func GetClusterQuorum(cluster []int) int { return len(cluster)/2 + 1 }

// GetHolderQuorum returns the number of executors without a conviction that must hold a batch: f+2, one
// fewer per convicted executor but at least 2.
func (r BatchRules) GetHolderQuorum(chainState *ChainState) int {
	return min(max(r.committee.GetFaultBound(peer.Executor)+2-chainState.ConvictedExecutors.Count(), 2), len(r.committee.Executors))
}

// CheckHolders checks that certificate has enough signers under chainState.
func (r BatchRules) CheckHolders(certificate *Certificate, chainState *ChainState) error {
	if err := r.CheckHeader(&certificate.Header); err != nil {
		return err
	}
	author := certificate.Header.Author
	collectorCount, executorCount := 0, 0
	for _, signature := range certificate.Collectors {
		if signature.Index < len(r.committee.Collectors) && r.committee.Collectors[signature.Index].Cluster == r.committee.Collectors[author].Cluster {
			collectorCount++
		}
	}
	for _, signature := range certificate.Executors {
		if !chainState.ConvictedExecutors.Has(signature.Index) {
			executorCount++
		}
	}
	collectorQuorum, executorQuorum := GetClusterQuorum(r.committee.GetCluster(author)), r.GetHolderQuorum(chainState)
	if collectorCount < collectorQuorum || executorCount < executorQuorum {
		return newInvalidError("certificate: %d collectors and %d executors signed, expected %d and %d",
			collectorCount, executorCount, collectorQuorum, executorQuorum)
	}
	return nil
}

// VerifyCertificates verifies the signatures of certificates as one batch. A certificate
// is valid if it also passes CheckHolders.
func (s SignatureChecker) VerifyCertificates(certificates ...*Certificate) error {
	var batch eddsa.Batch
	for _, certificate := range certificates {
		statement := s.committee.Statements().EncodeAvailability(certificate.Header.ComputeFingerprint())
		if err := s.addSignatures(&batch, peer.Collector, statement, certificate.Collectors); err != nil {
			return err
		}
		if err := s.addSignatures(&batch, peer.Executor, statement, certificate.Executors); err != nil {
			return err
		}
	}
	if allValid, _ := batch.Verify(); !allValid {
		return newInvalidError("certificate signature")
	}
	return nil
}

// GetBatchInterval returns the time for which transactions are gathered into one batch. It grows with a long
// block interval, in which more batches would only wait for the same block.
func (p *Parameters) GetBatchInterval() time.Duration {
	const minInterval = 20 * time.Millisecond
	return max(minInterval, time.Duration(p.BlockIntervalMs)*time.Millisecond*2/5)
}
