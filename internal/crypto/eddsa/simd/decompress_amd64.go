package simd

// elementPair holds the operands of two interleaved computations.
type elementPair [2]element

func (out *elementPair) multiply(a, b *elementPair) {
	multiply(&out[0], &a[0], &b[0])
	multiply(&out[1], &a[1], &b[1])
}

// squareAndMultiply sets out to a^(2^count) * b. out must not alias b.
func (out *elementPair) squareAndMultiply(a *elementPair, count int, b *elementPair) {
	squarePair(&out[0], &out[1], &a[0], &a[1], count)
	out.multiply(out, b)
}

// encodedPoints holds a compressed point for each lane.
type encodedPoints [laneCount][32]byte

// decompressor holds the temporaries of decompress.
type decompressor struct{ u, v, w, a, b, c elementPair }

// computePower sets d.a to d.w^((p-5)/8), where (p-5)/8 = 2^252-3. A comment n denotes the exponent 2^n-1.
func (d *decompressor) computePower() {
	a, b, c, w := &d.a, &d.b, &d.c, &d.w
	a.squareAndMultiply(w, 1, w)   // 2
	b.squareAndMultiply(a, 2, a)   // 4
	a.squareAndMultiply(b, 1, w)   // 5
	b.squareAndMultiply(a, 5, a)   // 10
	c.squareAndMultiply(b, 10, b)  // 20
	b.squareAndMultiply(c, 5, a)   // 25
	a.squareAndMultiply(b, 25, b)  // 50
	b.squareAndMultiply(a, 50, a)  // 100
	c.squareAndMultiply(b, 100, b) // 200
	b.squareAndMultiply(c, 50, a)  // 250
	a.squareAndMultiply(b, 2, w)
}

// decompress decodes 16 points, and returns the lanes in which both are on the curve. The other lanes of points are arbitrary.
// As ZIP-215 requires, it accepts y >= p, and x = 0 with the sign bit set.
func (d *decompressor) decompress(points *[2]point, encodings *[2]encodedPoints) laneSet {
	var signs [2]laneSet
	for i := range points {
		p := &points[i]
		for lane := range laneCount {
			p.y.setBytes(lane, &encodings[i][lane])
			signs[i] |= encodings[i][lane][31] >> 7 << lane
		}
		// x^2 = u/v, with u = y^2-1 and v = dy^2+1. v is never 0, because -1/d is not a square.
		multiply(&d.u[i], &p.y, &p.y)
		multiply(&d.v[i], &d.u[i], &curveD)
		subtract(&d.u[i], &d.u[i], &one)
		add(&d.v[i], &d.v[i], &one)
	}
	d.w.multiply(&d.u, &d.v)
	d.computePower()
	onCurve := ^laneSet(0)
	for i := range points {
		// x = u(uv)^((p-5)/8) has vx^2 = u or vx^2 = -u exactly if u/v is a square. In the second case the root is x*sqrt(-1).
		p, sum, difference, alternative := &points[i], &d.a[i], &d.b[i], &d.c[i]
		multiply(&p.x, &d.u[i], &d.a[i])
		multiply(sum, &p.x, &p.x)
		multiply(sum, sum, &d.v[i])
		addSubtract(sum, difference, sum, &d.u[i])
		rotated := sum.findZeros()
		onCurve &= rotated | difference.findZeros()
		multiply(alternative, &p.x, &sqrtMinusOne)
		swapLanes(&p.x, alternative, rotated)

		subtract(alternative, &zero, &p.x)
		swapLanes(&p.x, alternative, p.x.findOdd()^signs[i])
		p.z = one
		multiply(&p.t, &p.x, &p.y)
	}
	return onCurve
}
