package pairing

import (
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	blst "github.com/supranational/blst/bindings/go"
)

func requireSupport(t testing.TB) {
	if !IsSupported {
		t.Skip("the CPU lacks the instructions")
	}
}

func drawScalar(random *rand.ChaCha8) *blst.Scalar {
	var seed [32]byte
	_, _ = random.Read(seed[:])
	return blst.KeyGen(seed[:])
}

func listCoefficients(e *element) (coefficients []string) {
	for index := range degree {
		coefficients = append(coefficients, e.getLane(index).String(), e.getLane(laneCount+index).String())
	}
	return coefficients
}

func TestProductEqualsThatOfTheLibrary(t *testing.T) {
	requireSupport(t)
	random, c := rand.NewChaCha8([32]byte{1}), new(calculator)
	for iteration := range 200 {
		pairs, product := make([]Pair, 1+iteration%4), blst.Fp12One()
		for index := range pairs {
			p, q := new(blst.P1Affine).From(drawScalar(random)), new(blst.P2Affine).From(drawScalar(random))
			pairs[index] = Pair{p.Serialize(), q.Serialize()}
			product.MulAssign(blst.Fp12MillerLoop(q, p))
		}
		product.FinalExp()
		var expected []string
		for index := range 2 * degree {
			expected = append(expected, decodeCoordinate(product.ToBendian(), index).String())
		}
		require.True(t, c.computeProduct([]*MillerValue{RunMillerLoop(pairs[:len(pairs)/2]), RunMillerLoop(pairs[len(pairs)/2:])}))
		require.False(t, c.f.isOne())
		c.conjugate(&c.f, &c.f)
		require.Equal(t, expected, listCoefficients(&c.f))
	}
}

func TestIsOneComparesEveryCoefficient(t *testing.T) {
	one := getOperations().one
	require.True(t, one.isOne())
	for index := range 2 * degree {
		changed := one
		changed.setLane(index/2+index%2*laneCount, big.NewInt(2))
		require.False(t, changed.isOne(), "index=%d", index)
	}
}

func TestZeroHasNoFinalExponentiation(t *testing.T) {
	requireSupport(t)
	require.False(t, IsProductOne([]*MillerValue{new(MillerValue(makeElement()))}))
}

// Random field elements almost never have limbs of all ones or all zeros, or come near the bound of 2p.
func TestMultiplicationOfExtremeRepresentatives(t *testing.T) {
	requireSupport(t)
	random, c, o := rand.New(rand.NewPCG(1, 2)), new(calculator), getOperations()
	bound := new(big.Int).Lsh(modulus, 1)
	drawElement := func() element {
		e := o.one
		for index := range 2 * degree {
			number := splitLimbs(new(big.Int).Sub([]*big.Int{big.NewInt(1), modulus, bound}[random.IntN(3)], big.NewInt(1)))
			for limb := range limbCount {
				if limb < limbCount-1 && number[limbCount-1] < constants.modulus[limbCount-1]*2 {
					number[limb] = []uint64{0, limbMask, number[limb]}[random.IntN(3)]
				}
				e[index%2][limb][index/2] = number[limb]
			}
		}
		return e
	}
	multiplySlowly := func(a, b *element) []string {
		var sums [degree]fp2
		for power := range sums {
			sums[power] = makeReal(new(big.Int))
			for i := range degree {
				j := (power - i + degree) % degree
				term := fp2{a.getLane(i), a.getLane(laneCount + i)}.multiply(fp2{b.getLane(j), b.getLane(laneCount + j)})
				if i > power {
					term = term.multiply(fp2{big.NewInt(1), big.NewInt(1)})
				}
				sums[power] = reduceFp2(term.re.Add(term.re, sums[power].re), term.im.Add(term.im, sums[power].im))
			}
		}
		return listCoefficients(new(makeElement(sums[:]...)))
	}
	for range 300 {
		a, b := drawElement(), drawElement()
		c.multiply(&c.a, &a, &b)
		require.Equal(t, multiplySlowly(&a, &b), listCoefficients(&c.a))
		c.runProgram(o.square, &c.b, &a, &a)
		require.Equal(t, multiplySlowly(&a, &a), listCoefficients(&c.b))
		for _, top := range append(c.a[0][limbCount-1][:], c.a[1][limbCount-1][:]...) {
			require.LessOrEqual(t, top, constants.modulus[limbCount-1]+1)
		}
	}
}
