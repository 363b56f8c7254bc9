package protocol

import (
	"cmp"
	"slices"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/wire"
	"github.com/remint/remint/internal/wire/bitmap"
)

// SilenceReport lists the verifiers that a consensus node, at finalized Height, finds silent.
type SilenceReport struct {
	Height uint64
	Silent bitmap.Bitmap
	Signer NodeSignature
}

// Code implements wire.Coder.
func (r *SilenceReport) Code(c *wire.Codec) {
	wire.Uint(c, &r.Height)
	r.Silent.Code(c)
	r.Signer.Code(c)
}

// MakeSilenceStatement returns the signed bytes of report.
func (c *Committee) MakeSilenceStatement(report *SilenceReport) []byte {
	return c.MakeStatement(DomainSilenceReport, HashValue(DomainSilenceReport, &report.Silent), report.Height)
}

// ComputeDemoted returns at most f verifiers: the convicted, then those that the most reports
// name. A verifier needs f+1 reports, so faulty consensus nodes alone cannot demote it.
func (c *Committee) ComputeDemoted(reports []SilenceReport, convicted bitmap.Bitmap) bitmap.Bitmap {
	counts := make([]int, len(c.Verifiers))
	var candidates []int
	for verifier := range counts {
		for _, report := range reports {
			if report.Silent.Has(verifier) {
				counts[verifier]++
			}
		}
		if convicted.Has(verifier) {
			counts[verifier] = len(c.Consensus) + 1
		}
		if counts[verifier] > c.GetFaultBound(peer.Consensus) {
			candidates = append(candidates, verifier)
		}
	}
	slices.SortStableFunc(candidates, func(a, b int) int { return cmp.Compare(counts[b], counts[a]) })
	var demoted bitmap.Bitmap
	for _, verifier := range candidates[:min(len(candidates), c.GetFaultBound(peer.Verifier))] {
		demoted.Set(verifier)
	}
	return demoted
}
