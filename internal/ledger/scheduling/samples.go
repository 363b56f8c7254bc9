package scheduling

import "github.com/remint/remint/internal/protocol/sampling"

// CountPlanned returns the number of verifiers whose approvals a chunk needs if all of them answer.
func CountPlanned(assignment *sampling.Assignment) int { return assignment.Stages()[0].ApprovalCount }

// ListPushed returns the first count verifiers of a chunk, which get it at the draw.
func ListPushed(assignment *sampling.Assignment, chunkIndex, count int) []int {
	verifiers := make([]int, count)
	for rank := range verifiers {
		verifiers[rank] = assignment.GetVerifier(chunkIndex, rank)
	}
	return verifiers
}

// ChooseVerifiers returns the fewest verifiers for which isUsable holds and whose approvals satisfy a stage of a
// chunk, or nil if there are none.
func ChooseVerifiers(assignment *sampling.Assignment, chunkIndex int, isUsable func(verifier int) bool) []int {
	var usable []int
	rank := 0
	for _, stage := range assignment.Stages() {
		for ; rank < stage.SampleSize; rank++ {
			verifier := assignment.GetVerifier(chunkIndex, rank)
			if isUsable(verifier) {
				usable = append(usable, verifier)
			}
		}
		if len(usable) >= stage.ApprovalCount {
			return usable[:stage.ApprovalCount]
		}
	}
	return nil
}
