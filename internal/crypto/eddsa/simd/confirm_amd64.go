package simd

import (
	"crypto/rand"
	"crypto/sha512"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/remint/remint/internal/parallel"
)

const (
	// maxBatchSize bounds the signatures that share their doublings. Their tables take 432 KiB, which fits a level 2 cache.
	maxBatchSize = 128

	coefficientSize = 16
	// coefficientDigitCount includes the carry of the signed representation.
	coefficientDigitCount = 2*coefficientSize + 1
	scalarDigitCount      = 2 * scalar.ScalarSize
)

// getMinBatchSize returns the size from which Confirm is faster than the library.
func getMinBatchSize() int {
	if useAVX512 {
		return 3
	}
	return 16
}

// workspace is the memory of one batch. It is large enough to be allocated at a page boundary,
// and its vectors come first, so each of them fills one cache line.
type workspace struct {
	calculator   calculator
	decompressor decompressor
	sum          point
	points       [2]point
	// tables and digits hold the terms of R and A for each group of 8 signatures.
	tables       [maxBatchSize / laneCount][2]table
	digits       [maxBatchSize / laneCount][2]scalarDigits
	coefficients [maxBatchSize * coefficientSize]byte
	// baseScalars holds the sum of z*S for each lane.
	baseScalars [laneCount]scalar.Scalar
}

var workspaces = parallel.FreeList[workspace]{New: func() *workspace { return new(workspace) }}

var getBaseTable = sync.OnceValue(func() *table {
	var encodings [2]encodedPoints
	for lane := range laneCount {
		encodings[0][lane] = *curve.ED25519_BASEPOINT_COMPRESSED
	}
	w, multiples := new(workspace), new(table)
	w.decompressor.decompress(&w.points, &encodings)
	w.calculator.fillTable(multiples, &w.points[0])
	return multiples
})

// Confirm sets isValid[i] if it finds messages[i] valid, and leaves the other elements unchanged. It confirms an invalid
// signature with a probability of at most 2^-128. An invalid signature leaves up to 15 others unconfirmed.
// It does not run if the CPU lacks the instructions, or if the library is faster for so few messages.
func Confirm(messages []SignedMessage, isValid []bool) (hasRun bool) {
	if !isSupported || len(messages) < getMinBatchSize() {
		return false
	}
	w := workspaces.Get()
	defer workspaces.Put(w)
	for len(messages) > 0 {
		batch := messages[:min(len(messages), maxBatchSize)]
		rand.Read(w.coefficients[:len(batch)*coefficientSize])
		validLanes := w.verifyLanes(batch)
		for index := range batch {
			if validLanes>>(index%laneCount)&1 != 0 {
				isValid[index] = true
			}
		}
		messages, isValid = messages[len(batch):], isValid[len(batch):]
	}
	return true
}

// verifyLanes assigns batch[i] to lane i mod 8. It returns the lanes whose signatures are all well-formed and satisfy
//
//	[8]( sum [z]R + sum [zk]A - [sum zS]B ) = 0,
//
// where k = SHA-512(R, A, message), and z is the signature's 128 bits of w.coefficients. The factor 8 maps every point into
// the subgroup of prime order l > 2^128. So scalars may be reduced mod l, and for an invalid signature at most one z satisfies the equation.
func (w *workspace) verifyLanes(batch []SignedMessage) laneSet {
	clear(w.baseScalars[:])
	wellFormed, groupCount := ^laneSet(0), (len(batch)+laneCount-1)/laneCount
	for group := range groupCount {
		wellFormed &= w.prepareGroup(group, batch[group*laneCount:min((group+1)*laneCount, len(batch))])
	}
	var baseDigits scalarDigits
	for lane := range w.baseScalars {
		baseDigits.setLane(lane, w.baseScalars[lane].Neg(&w.baseScalars[lane]))
	}

	// Straus's method: all terms of a lane share the doublings. The last 3 are the cofactor.
	baseTable := getBaseTable()
	w.sum.setIdentity()
	for index := scalarDigitCount - 1; index >= 0; index-- {
		w.calculator.addMultiple(&w.sum, baseTable, baseDigits.getDigit(index))
		for group := range groupCount {
			if index < coefficientDigitCount {
				w.calculator.addMultiple(&w.sum, &w.tables[group][0], w.digits[group][0].getDigit(index))
			}
			w.calculator.addMultiple(&w.sum, &w.tables[group][1], w.digits[group][1].getDigit(index))
		}
		if index > 0 {
			w.calculator.double(&w.sum, 4)
		}
	}
	w.calculator.double(&w.sum, 3)
	return wellFormed & w.calculator.findIdentities(&w.sum)
}

// prepareGroup computes the terms of up to 8 signatures, and returns the lanes that have no malformed one.
// A lane without a signature gets the scalar 0, and the point with y = 0, which is on the curve.
func (w *workspace) prepareGroup(group int, messages []SignedMessage) laneSet {
	var (
		encodings    [2]encodedPoints
		nonCanonical laneSet
		digest       [sha512.Size]byte
	)
	digits, hash := &w.digits[group], sha512.New()
	digits[0], digits[1] = zeroDigits, zeroDigits
	for lane := range messages {
		signed := &messages[lane]
		if !scalar.ScMinimalVartime(signed.Signature[32:]) {
			nonCanonical |= 1 << lane
			continue
		}
		encodings[0][lane], encodings[1][lane] = [32]byte(signed.Signature[:]), signed.Key
		hash.Reset()
		hash.Write(signed.Signature[:32])
		hash.Write(signed.Key[:])
		hash.Write(signed.Message)
		var coefficient [scalar.ScalarSize]byte
		copy(coefficient[:coefficientSize], w.coefficients[(group*laneCount+lane)*coefficientSize:])
		// These calls fail only for other lengths.
		var s, k, z scalar.Scalar
		_, _ = s.SetBits(signed.Signature[32:])
		_, _ = k.SetBytesModOrderWide(hash.Sum(digest[:0]))
		_, _ = z.SetBits(coefficient[:])

		digits[0].setLane(lane, &z)
		digits[1].setLane(lane, k.Mul(&k, &z))
		w.baseScalars[lane].Add(&w.baseScalars[lane], s.Mul(&s, &z))
	}
	onCurve := w.decompressor.decompress(&w.points, &encodings)
	for i := range w.points {
		w.calculator.fillTable(&w.tables[group][i], &w.points[i])
	}
	return onCurve &^ nonCanonical
}
