package protocol

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/wire"
	"github.com/remint/remint/internal/wire/bitmap"
)

const (
	// ProbeID is the RequestID of a SubmitRequest without transactions, which asks whether one with them would be
	// accepted.
	ProbeID = 0
	// MinRetryDelay is the retry delay of a SubmitRefusal for lack of credit or memory.
	MinRetryDelay = 50 * time.Millisecond
)

// SubmitRequest carries transactions from a gateway to a collector, which keeps those that it accepts in
// one batch.
type SubmitRequest struct {
	RequestID    uint64
	Transactions []RawTransaction
}

// Spec implements node.Message.
func (*SubmitRequest) Spec() wire.MessageSpec {
	return wire.MessageSpec{Type: 1, Bulk: true, MaxBytes: 160 << 10}
}

// Code implements wire.Coder.
func (m *SubmitRequest) Code(c *wire.Codec) {
	wire.Uint(c, &m.RequestID)
	wire.List(c, &m.Transactions, MaxBatchTransactions)
}

// SubmitReply tells a gateway that the batch with its transactions is certified.
type SubmitReply struct {
	RequestID uint64
	// Fingerprint is zero if the request had no valid transaction.
	Fingerprint Hash
}

// Spec implements node.Message.
func (*SubmitReply) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 2, MaxBytes: 48} }

// Code implements wire.Coder.
func (m *SubmitReply) Code(c *wire.Codec) {
	wire.Uint(c, &m.RequestID)
	c.Fixed(m.Fingerprint[:])
}

// SubmitRefusal asks a gateway to use another author for the transactions of a request from AcceptedCount on. It is
// sent at once, or when their batch has failed to gather a certificate.
type SubmitRefusal struct {
	RequestID     uint64
	AcceptedCount int
	RetryDelayMs  uint64
}

// Spec implements node.Message.
func (*SubmitRefusal) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 192, MaxBytes: 32} }

// Code implements wire.Coder.
func (m *SubmitRefusal) Code(c *wire.Codec) {
	wire.Uint(c, &m.RequestID)
	wire.Uint(c, &m.AcceptedCount)
	wire.Uint(c, &m.RetryDelayMs)
}

// RoundTripRequest asks a member of the sender's cluster for a RoundTripReport.
type RoundTripRequest struct{}

// Spec implements node.Message.
func (*RoundTripRequest) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 193} }

// Code implements wire.Coder.
func (*RoundTripRequest) Code(*wire.Codec) {}

// UnknownRoundTripMs stands in a RoundTripReport for a node that the sender has not reached.
const UnknownRoundTripMs = 1<<16 - 1

// RoundTripReport holds the sender's unproven round trip to each consensus node, by which an author selects assemblers.
type RoundTripReport struct {
	RoundTripsMs []uint16
}

// Spec implements node.Message.
func (*RoundTripReport) Spec() wire.MessageSpec {
	return wire.MessageSpec{Type: 194, MaxBytes: 8 + 3*MaxRoleSize}
}

// Code implements wire.Coder.
func (m *RoundTripReport) Code(c *wire.Codec) {
	wire.ListFunc(c, &m.RoundTripsMs, MaxRoleSize, wire.Uint[uint16])
}

// Assembler is a member of the author's cluster that also gets the votes for a batch.
type Assembler struct {
	Index int
	// Recipients holds the consensus nodes to which it sends its certificate.
	Recipients bitmap.Bitmap
}

// Code implements wire.Coder.
func (a *Assembler) Code(c *wire.Codec) {
	wire.Uint(c, &a.Index)
	a.Recipients.Code(c)
}

// MaxAssemblers bounds the copies of an AvailabilityVote that an author can request.
const MaxAssemblers = 6

// BatchOffer carries a batch from its author to the cluster and the executors.
type BatchOffer struct {
	Batch      Batch
	Assemblers []Assembler
}

// Spec implements node.Message.
func (*BatchOffer) Spec() wire.MessageSpec {
	return wire.MessageSpec{Type: 3, Bulk: true, MaxBytes: 160 << 10}
}

// Code implements wire.Coder.
func (m *BatchOffer) Code(c *wire.Codec) {
	m.Batch.Code(c)
	wire.List(c, &m.Assemblers, MaxAssemblers)
}

// FindAssembler returns the first of assemblers that is the collector with index, or nil.
func FindAssembler(assemblers []Assembler, index int) *Assembler {
	position := slices.IndexFunc(assemblers, func(a Assembler) bool { return a.Index == index })
	if position < 0 {
		return nil
	}
	return &assemblers[position]
}

// ListVoteRecipients returns the assemblers that are in the author's cluster, then the author. The
// header must have passed BatchRules.CheckHeader.
func (m *BatchOffer) ListVoteRecipients(committee *Committee) (recipients []peer.ID) {
	author := m.Batch.Header.Author
	for _, index := range committee.GetCluster(author) {
		if index != author && FindAssembler(m.Assemblers, index) != nil {
			recipients = append(recipients, peer.ID{Role: peer.Collector, Index: index})
		}
	}
	return append(recipients, peer.ID{Role: peer.Collector, Index: author})
}

// AvailabilityVote answers a BatchOffer after the batch is synced. It carries the header, because it
// may reach an assembler before the offer does.
type AvailabilityVote struct {
	Header    BatchHeader
	Signature eddsa.Signature
}

// Spec implements node.Message.
func (*AvailabilityVote) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 4, MaxBytes: 160} }

// Code implements wire.Coder.
func (m *AvailabilityVote) Code(c *wire.Codec) {
	m.Header.Code(c)
	m.Signature.Code(c)
}

// AnnouncementViews is the number of block intervals for which an AnnouncementRequest lasts.
const AnnouncementViews = 4

// AnnouncementRequest asks an author for the BatchAnnouncement and the CertificateNotice of each new batch.
type AnnouncementRequest struct{}

// Spec implements node.Message.
func (*AnnouncementRequest) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 14} }

// Code implements wire.Coder.
func (*AnnouncementRequest) Code(*wire.Codec) {}

// BatchAnnouncement tells an upcoming leader that every site will soon have the certificate of a batch, so
// that it can propose the batch while the votes of the holders are on their way.
type BatchAnnouncement struct {
	Header BatchHeader
}

// Spec implements node.Message.
func (*BatchAnnouncement) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 15, MaxBytes: 128} }

// Code implements wire.Coder.
func (m *BatchAnnouncement) Code(c *wire.Codec) { m.Header.Code(c) }

// CertificateNotice carries a certificate from its author or an assembler to consensus nodes. An
// assembler sends the author a copy, to confirm that its recipients have the certificate.
type CertificateNotice struct {
	Certificate Certificate
}

// Spec implements node.Message.
func (*CertificateNotice) Spec() wire.MessageSpec {
	return wire.MessageSpec{Type: 5, MaxBytes: 16 << 10}
}

// Code implements wire.Coder.
func (m *CertificateNotice) Code(c *wire.Codec) { m.Certificate.Code(c) }

// CertificateRequest asks a consensus node for the CertificateNotice of a proposed batch. One that lacks it,
// or has already sent it to the requester, does not answer.
type CertificateRequest struct {
	Header BatchHeader
}

// Spec implements node.Message.
func (*CertificateRequest) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 13, MaxBytes: 144} }

// Code implements wire.Coder.
func (m *CertificateRequest) Code(c *wire.Codec) { m.Header.Code(c) }

// BatchRequest asks a collector or executor for a batch. One that lacks it does not answer.
type BatchRequest struct {
	Header BatchHeader
}

// Spec implements node.Message.
func (*BatchRequest) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 6, MaxBytes: 128} }

// Code implements wire.Coder.
func (m *BatchRequest) Code(c *wire.Codec) { m.Header.Code(c) }

// BatchReply answers a BatchRequest or a MissingBatch.
type BatchReply struct {
	Batch Batch
}

// Spec implements node.Message.
func (*BatchReply) Spec() wire.MessageSpec {
	return wire.MessageSpec{Type: 7, Bulk: true, MaxBytes: 160 << 10}
}

// Code implements wire.Coder.
func (m *BatchReply) Code(c *wire.Codec) { m.Batch.Code(c) }

// MissingBatch is an executor's challenge, to every consensus node, that nobody serves an ordered
// batch. It is repeated until the batch arrives or is voided.
type MissingBatch struct {
	Batch Void
}

// Spec implements node.Message.
func (*MissingBatch) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 8, MaxBytes: 32} }

// Code implements wire.Coder.
func (m *MissingBatch) Code(c *wire.Codec) { m.Batch.Code(c) }

// BatchOutcomes tells an author the outcome code of each transaction of its finalized batch. It is one
// executor's unproven claim.
type BatchOutcomes struct {
	Fingerprint Hash
	Codes       []Code
}

// Spec implements node.Message.
func (*BatchOutcomes) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 9, MaxBytes: 512} }

// Code implements wire.Coder.
func (m *BatchOutcomes) Code(c *wire.Codec) {
	m.Fingerprint.Code(c)
	wire.ListFunc(c, &m.Codes, MaxBatchTransactions, wire.Uint[Code])
}
