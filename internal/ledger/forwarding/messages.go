package forwarding

import (
	"encoding/binary"

	"github.com/remint/remint/internal/crypto/mac"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

const (
	sequenceBytes = 8
	// maxDataBytes covers a VerifierReport with the routes of protocol.MaxRoleSize executors.
	maxDataBytes = 25 << 10
	// A bundle leaves early when it has maxBundleReports, or fullBundleBytes.
	maxBundleReports, fullBundleBytes = 256, 64 << 10
	maxTaggedBytes                    = maxDataBytes + protocol.MaxRoleSize*len(mac.Tag{}) + 64
)

// taggedReport is a report with the MAC of each executor.
type taggedReport struct {
	// data is the big-endian sequence number, which starts at 1 with each key, and then the encoded VerifierReport.
	data []byte
	// tags is indexed by executor. It is empty in a copy that is not to be forwarded.
	tags []mac.Tag
}

func encodeReport(sequence uint64, report *protocol.VerifierReport) []byte {
	return wire.Append(binary.BigEndian.AppendUint64(make([]byte, 0, 384), sequence), report)
}

func (r *taggedReport) getSequence() uint64 { return binary.BigEndian.Uint64(r.data) }

// Code implements wire.Coder.
func (r *taggedReport) Code(c *wire.Codec) {
	c.Bytes(&r.data, maxDataBytes)
	wire.List(c, &r.tags, protocol.MaxRoleSize)
}

// directReport goes from a verifier to one executor.
type directReport struct {
	taggedReport
	// key is that of the recipient's tags. It changes with each start of the verifier.
	key mac.Key
}

// Spec implements node.Message.
func (*directReport) Spec() wire.MessageSpec {
	return wire.MessageSpec{Type: 57, MaxBytes: maxTaggedBytes}
}

// Code implements wire.Coder.
func (m *directReport) Code(c *wire.Codec) {
	m.taggedReport.Code(c)
	m.key.Code(c)
}

// forwardedReport is an element of a bundle. verifier may be no valid index.
type forwardedReport struct {
	taggedReport
	verifier int
}

// Code implements wire.Coder.
func (r *forwardedReport) Code(c *wire.Codec) {
	r.taggedReport.Code(c)
	wire.Uint(c, &r.verifier)
}

// bundle goes from a forwarder to the other executors.
type bundle struct{ reports []forwardedReport }

// Spec implements node.Message.
func (*bundle) Spec() wire.MessageSpec {
	return wire.MessageSpec{Type: 58, MaxBytes: fullBundleBytes + maxTaggedBytes + 16*maxBundleReports}
}

// Code implements wire.Coder.
func (m *bundle) Code(c *wire.Codec) { wire.List(c, &m.reports, maxBundleReports) }

// subscription asks a verifier for direct copies of its reports.
type subscription struct {
	// firstMissing is the lowest sequence number that the executor lacks.
	firstMissing uint64
	// isLong selects longIntervals instead of shortIntervals.
	isLong bool
}

// Spec implements node.Message.
func (*subscription) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 59, MaxBytes: 16} }

// Code implements wire.Coder.
func (m *subscription) Code(c *wire.Codec) {
	wire.Uint(c, &m.firstMissing)
	c.Bool(&m.isLong)
}
