package aggregation

import (
	"time"

	"github.com/remint/remint/internal/protocol"
)

const (
	// maxEarlyApprovals bounds the approvals of one verifier that wait for their draw.
	maxEarlyApprovals = 256
	// maxEarlyHeights bounds their distance from the sealed height.
	maxEarlyHeights = 256
)

// receivedApproval is an unverified approval with its authenticated sender.
type receivedApproval struct {
	*protocol.Approval
	verifier   int
	receivedAt time.Time
}

// earlyApprovals holds the approvals of the results that the executor has not drawn. The zero value is empty.
type earlyApprovals struct {
	// heights holds the approvals of each height in order of arrival.
	heights map[uint64][]receivedApproval
	counts  map[int]int
}

// add ignores received unless its height is above releasedHeight and near sealedHeight.
func (e *earlyApprovals) add(received receivedApproval, releasedHeight, sealedHeight uint64) {
	isPending := received.Height > releasedHeight && received.Height <= sealedHeight+maxEarlyHeights
	if !isPending || e.counts[received.verifier] >= maxEarlyApprovals {
		return
	}
	if e.heights == nil {
		e.heights, e.counts = map[uint64][]receivedApproval{}, map[int]int{}
	}
	e.counts[received.verifier]++
	e.heights[received.Height] = append(e.heights[received.Height], received)
}

// takeAll removes and returns the approvals of height.
func (e *earlyApprovals) takeAll(height uint64) []receivedApproval {
	taken := e.heights[height]
	delete(e.heights, height)
	for _, received := range taken {
		e.counts[received.verifier]--
	}
	return taken
}

// takeMatching removes and returns the approvals of the result with resultID at height.
func (e *earlyApprovals) takeMatching(height uint64, resultID protocol.Hash) (taken []receivedApproval) {
	for _, received := range e.takeAll(height) {
		if received.ResultID == resultID {
			taken = append(taken, received)
		} else {
			e.add(received, height-1, height)
		}
	}
	return taken
}

func (e *earlyApprovals) dropThrough(releasedHeight uint64) {
	for height := range e.heights {
		if height <= releasedHeight {
			e.takeAll(height)
		}
	}
}
