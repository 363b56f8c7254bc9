package scheduling

import (
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/sampling"
	"github.com/remint/remint/internal/wire/bitmap"
)

const (
	// A verifier is omitted only if it takes more than minOmittedPercent of the median time.
	// A lower value gains nothing, and lets a paused machine delay more chunks.
	minOmittedPercent = 150
	// A verifier is not omitted at one height in measurementPeriod, so that its report stays current.
	measurementPeriod = 8
)

// ChooseOmitted returns the Omitted set for plan: the slowest verifier on which each chunk of the result at
// height counts. Its approval would rarely arrive in time, and the other verifiers of its machine get its cores.
func (v View) ChooseOmitted(assignment *sampling.Assignment, height uint64, chunkCount int, plan *protocol.VerificationPlan) (omitted bitmap.Bitmap) {
	reports := v.listReports(nil)
	if plan.SpareCount < MaxSpareCount || len(reports) == 0 {
		return nil
	}
	medianNs := findMedian(reports, func(r *protocol.VerifierReport) uint32 { return r.SustainedByteTimeNs })
	if medianNs == 0 {
		return nil
	}
	for chunkIndex := range chunkCount {
		slowest, slowestNs := -1, uint64(medianNs)*minOmittedPercent/100
		for _, verifier := range ListPlanned(assignment, chunkIndex, plan) {
			isEligible := !plan.Slow.Has(verifier) && (height+uint64(verifier))%measurementPeriod != 0
			if byteTimeNs := uint64(v.getByteTimeNs(verifier)); isEligible && byteTimeNs > slowestNs {
				slowest, slowestNs = verifier, byteTimeNs
			}
		}
		if slowest >= 0 {
			omitted.Set(slowest)
		}
	}
	return omitted
}
