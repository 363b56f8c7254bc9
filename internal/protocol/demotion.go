package protocol

import (
	"cmp"
	"slices"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/wire"
	"github.com/remint/remint/internal/wire/bitmap"
)

// MaxReportAge is the number of heights for which a DemotionReport is usable. It bounds how old a demoted set a
// faulty leader can restore for its own block.
const MaxReportAge = 48

// DemotionReport holds the weights that an executor, at finalized Height, gives the verifiers. It goes to every
// consensus node. Stored blocks of peer protocols up to 3 hold reports that consensus nodes signed.
type DemotionReport struct {
	Height uint64
	// Flagged is the result of EncodeWeights.
	Flagged bitmap.Bitmap
	Signer  NodeSignature
}

// Spec implements node.Message.
func (*DemotionReport) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 28, MaxBytes: 1 << 10} }

// Code implements wire.Coder.
func (r *DemotionReport) Code(c *wire.Codec) {
	wire.Uint(c, &r.Height)
	r.Flagged.Code(c)
	r.Signer.Code(c)
}

// IsUsableAfter reports whether a child of the block at parentHeight may include r.
func (r *DemotionReport) IsUsableAfter(parentHeight uint64) bool {
	return r.Height <= parentHeight && parentHeight-r.Height <= MaxReportAge
}

// EncodeDemotion returns the signed bytes of report.
func (s Statements) EncodeDemotion(report *DemotionReport) []byte {
	return s.Encode(DomainDemotionReport, HashValue(DomainDemotionReport, &report.Flagged), report.Height)
}

// GetDemotionQuorum returns the number of reports with which a block may change the demoted set. Any such quorum
// holds f+1 reports of honest executors.
func (r ChainRules) GetDemotionQuorum() int {
	return len(r.committee.Executors) - r.committee.GetFaultBound(peer.Executor)
}

// ComputeDemoted returns the Demoted field of the block at height. Besides the excluded verifiers, it demotes at most f:
// the other convicted ones, then those to which the most reports give weight 0, then those that rest. A verifier has the
// (f+1)th lowest weight of reports, which are a quorum, so faulty executors alone can neither lower nor raise it.
func (r ChainRules) ComputeDemoted(reports []DemotionReport, convicted bitmap.Bitmap, height uint64) bitmap.Bitmap {
	weights, zeroCounts := make([]int, len(r.committee.Verifiers)), make([]int, len(r.committee.Verifiers))
	reported := make([]int, len(reports))
	excluded := r.committee.Sampling().SelectExcluded(convicted)
	var demoted []int
	for verifier := range weights {
		if excluded.Has(verifier) {
			continue
		}
		for index := range reports {
			reported[index] = decodeWeight(reports[index].Flagged, verifier, len(weights))
			if reported[index] == 0 {
				zeroCounts[verifier]++
			}
		}
		slices.Sort(reported)
		weights[verifier] = reported[r.committee.GetFaultBound(peer.Executor)]
		if convicted.Has(verifier) {
			weights[verifier], zeroCounts[verifier] = 0, len(r.committee.Executors)+1
		}
		if weights[verifier] == 0 {
			demoted = append(demoted, verifier)
		}
	}
	slices.SortStableFunc(demoted, func(a, b int) int { return cmp.Compare(zeroCounts[b], zeroCounts[a]) })
	maxCount := r.committee.GetFaultBound(peer.Verifier)
	demoted = demoted[:min(len(demoted), maxCount)]
	demoted = append(demoted, listResting(weights, height, maxCount-len(demoted))...)
	return r.committee.Sampling().encodeDemoted(bitmap.New(demoted...), excluded)
}

// checkDemotionReports checks all but the signatures of the reports in a child of the block at parentHeight.
func (r ChainRules) checkDemotionReports(reports []DemotionReport, parentHeight uint64) error {
	if len(reports) < r.GetDemotionQuorum() {
		return newInvalidError("demotion reports: found %d, expected %d", len(reports), r.GetDemotionQuorum())
	}
	previous := -1
	for _, report := range reports {
		if report.Signer.Index <= previous || !report.IsUsableAfter(parentHeight) {
			return newInvalidError("demotion report of executor %d at height %d", report.Signer.Index, report.Height)
		}
		previous = report.Signer.Index
	}
	return nil
}

func (s SignatureChecker) verifyDemotionReports(reports []DemotionReport) error {
	var batch eddsa.Batch
	for _, report := range reports {
		err := s.addSignatures(&batch, peer.Executor, s.committee.Statements().EncodeDemotion(&report), []NodeSignature{report.Signer})
		if err != nil {
			return err
		}
	}
	allValid, _ := batch.Verify()
	if !allValid {
		return newInvalidError("demotion report signature")
	}
	return nil
}
