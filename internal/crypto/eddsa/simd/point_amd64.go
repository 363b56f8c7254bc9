package simd

// point holds one point of -x^2 + y^2 = 1 + dx^2y^2 in each lane, as (x/z, y/z) with t = xy/z.
// The formulas are those of Hisil, Wong, Carter and Dawson (2008). They are complete on this curve,
// so they hold for the identity and for points of small or mixed order.
type point struct{ x, y, z, t element }

// tableEntry is a point prepared for addition, padded to three 8x8 matrices of limbs.
type tableEntry struct {
	yPlusX, yMinusX, twoZ, twoDT element
	_                            [4]vector
}

// table holds the multiples 0 to 8 of a point. Each entry is transposed, so that a lane's limbs are three
// whole vectors, and reading another entry for each lane needs no gather instruction.
type table [9]tableEntry

// calculator holds the temporaries of the point formulas. On the stack they would straddle cache lines.
type calculator struct {
	a, b, c, d, e, f, g, h element
	entry, generator       tableEntry
}

func (p *point) setIdentity() { p.x, p.y, p.z, p.t = zero, one, one, zero }

// findIdentities returns the lanes in which p is the identity.
func (c *calculator) findIdentities(p *point) laneSet {
	subtract(&c.a, &p.y, &p.z)
	return p.x.findZeros() & c.a.findZeros() &^ p.z.findZeros()
}

// double multiplies p by 2^count, for count >= 1.
func (c *calculator) double(p *point, count int) {
	for range count {
		add(&c.d, &p.x, &p.y)
		squarePair(&c.a, &c.b, &p.x, &p.y, 1)
		squarePair(&c.c, &c.d, &p.z, &c.d, 1)
		addSubtract(&c.h, &c.g, &c.b, &c.a)
		add(&c.c, &c.c, &c.c)
		subtract(&c.e, &c.d, &c.h)
		subtract(&c.f, &c.c, &c.g)
		multiply(&p.y, &c.g, &c.h)
		multiply(&p.x, &c.e, &c.f)
		multiply(&p.z, &c.f, &c.g)
	}
	multiply(&p.t, &c.e, &c.h)
}

// addEntry adds q to p, or subtracts it in the lanes of negative. It modifies those lanes of q.
func (c *calculator) addEntry(p *point, q *tableEntry, negative laneSet) {
	// Negating q exchanges y+x with y-x, and negates c.c, which exchanges c.f with c.g.
	swapLanes(&q.yPlusX, &q.yMinusX, negative)
	addSubtract(&c.b, &c.a, &p.y, &p.x)
	multiply(&c.d, &p.z, &q.twoZ)
	multiply(&c.c, &p.t, &q.twoDT)
	multiply(&c.a, &c.a, &q.yMinusX)
	multiply(&c.b, &c.b, &q.yPlusX)
	addSubtract(&c.g, &c.f, &c.d, &c.c)
	addSubtract(&c.h, &c.e, &c.b, &c.a)
	multiply(&p.z, &c.f, &c.g)
	swapLanes(&c.f, &c.g, negative)
	multiply(&p.x, &c.e, &c.f)
	multiply(&p.y, &c.g, &c.h)
	multiply(&p.t, &c.e, &c.h)
}

// addMultiple adds d times the point of multiples to p.
func (c *calculator) addMultiple(p *point, multiples *table, d digit) {
	transposeEntries(&c.entry, &multiples[0], d.magnitudes)
	c.addEntry(p, &c.entry, d.negative)
}

func (q *tableEntry) setPoint(p *point) {
	addSubtract(&q.yPlusX, &q.yMinusX, &p.y, &p.x)
	add(&q.twoZ, &p.z, &p.z)
	add(&q.twoDT, &p.t, &p.t)
	multiply(&q.twoDT, &q.twoDT, &curveD)
}

var identityEntry = tableEntry{yPlusX: one, yMinusX: one, twoZ: broadcast([5]uint64{2})}

// fillTable computes the multiples of p, which it overwrites.
func (c *calculator) fillTable(multiples *table, p *point) {
	transposeEntries(&multiples[0], &identityEntry, 0)
	c.generator.setPoint(p)
	transposeEntries(&multiples[1], &c.generator, 0)
	for index := 2; index < len(multiples); index++ {
		c.addEntry(p, &c.generator, 0)
		c.entry.setPoint(p)
		transposeEntries(&multiples[index], &c.entry, 0)
	}
}
