package safety

import (
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire/bitmap"
)

// clearance holds back the draw shares of a node that has lost its attempts and exclusions with its disk. The node assumes that it
// has helped to draw a wrong result, until enough others report that each result of theirs was right or has convicted signers.
// Lemma 4 of the package comment has the argument.
type clearance struct {
	needsClearance bool
	// clearingHeights holds, by the index of each node whose report covers the abstention, the sealed height from which it counts.
	clearingHeights map[int]uint64
	// contradicted holds the excluded executors that this node itself has counted toward a wrong result.
	contradicted bitmap.Bitmap
}

// RequireClearance follows each extension of the abstention, and a restart before the clearance.
func (c *Commitments) RequireClearance() {
	c.needsClearance, c.clearingHeights = c.committee.Parameters.RulesVersion >= protocol.Rules6, map[int]uint64{}
}

// WaiveClearance undoes a RequireClearance that no loss of a disk has caused.
func (c *Commitments) WaiveClearance() { c.needsClearance = false }

// NeedsClearance reports whether the node shares only the draws of recovered heights.
func (c *Commitments) NeedsClearance() bool { return c.needsClearance }

// ReportClear reports whether the chain has convicted each executor that this node has counted toward a result which it has since
// found wrong. The convictions are in the blocks through convictionHeight. The caller checks that no missed attempt remains.
func (c *Commitments) ReportClear(chain Chain, tipHeight uint64) (convictionHeight uint64, isClear bool) {
	if !c.isStarted || c.needsClearance || c.contradicted.Without(chain.ChainState.ConvictedExecutors).Count() > 0 {
		return 0, false
	}
	if c.contradicted.Count() == 0 {
		return 0, true
	}
	return tipHeight, true
}

// RecordClearReport notes that the node with index is clear through clearHeight, by the convictions through convictionHeight.
func (c *Commitments) RecordClearReport(index int, clearHeight, convictionHeight uint64) {
	if c.needsClearance && clearHeight >= c.throughHeight && !c.HasClearReport(index) {
		c.clearingHeights[index] = convictionHeight
	}
}

// HasClearReport reports whether RecordClearReport has accepted a report of the node with index.
func (c *Commitments) HasClearReport(index int) bool {
	_, hasReport := c.clearingHeights[index]
	return hasReport
}

// GrantClearance ends NeedsClearance if q-1 reports count, and reports whether it did. A recovery ends it too, because
// too few nodes can then report.
func (c *Commitments) GrantClearance(chain Chain) bool {
	if !c.needsClearance || !c.isStarted {
		return false
	}
	reportCount := 0
	for _, convictionHeight := range c.clearingHeights {
		if convictionHeight <= chain.SealedHeight {
			reportCount++
		}
	}
	c.needsClearance = reportCount < c.committee.GetQuorum()-1 && c.throughHeight > c.recoveryHeight
	return !c.needsClearance
}

func (c *Commitments) canShare(chain Chain, height uint64) bool {
	return c.canSign(chain, height) && (height > c.throughHeight && !c.needsClearance || height <= c.recoveryHeight)
}
