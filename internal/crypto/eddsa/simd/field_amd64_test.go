package simd

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

var fieldOrder = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))

const maxLimb = 1<<51 + 1<<48 - 1

// runOnEachBackend runs test once for each backend that the CPU supports.
func runOnEachBackend(t *testing.T, test func(*testing.T)) {
	hasAVX512 := useAVX512
	defer func() { useAVX512 = hasAVX512 }()
	for _, name := range []string{"AVX2", "AVX512"} {
		t.Run(name, func(t *testing.T) {
			if useAVX512 = name == "AVX512"; !isSupported || useAVX512 && !hasAVX512 {
				t.Skip("the CPU lacks the instructions")
			}
			test(t)
		})
	}
}

func joinLimbs(limbs [5]uint64) *big.Int {
	value := new(big.Int)
	for _, limb := range slices.Backward(limbs[:]) {
		value.Add(value.Lsh(value, limbBits), new(big.Int).SetUint64(limb))
	}
	return value
}

func (e *element) getLimbs(lane int) [5]uint64 {
	return [5]uint64{e[0][lane], e[1][lane], e[2][lane], e[3][lane], e[4][lane]}
}

func (e *element) getValue(lane int) *big.Int { return joinLimbs(e.getLimbs(lane)) }

// requireLane checks the limb bound, and that the lane is congruent to expected.
func requireLane(t *testing.T, name string, actual *element, lane int, expected *big.Int) {
	t.Helper()
	limbs, difference := actual.getLimbs(lane), actual.getValue(lane)
	if slices.Max(limbs[:]) > maxLimb || difference.Sub(difference, expected).Mod(difference, fieldOrder).Sign() != 0 {
		t.Fatalf("%s: lane %d has limbs %x, expected %x mod p", name, lane, limbs, expected)
	}
}

// generateElement returns lanes with extreme limbs, random limbs, or values next to 0 or p.
func generateElement(random *rand.Rand) (e element) {
	extremes := []uint64{0, 1, 18, 19, 1<<51 - 20, 1<<51 - 19, 1<<51 - 1, 1 << 51, 1<<51 + 1, 1 << 50, 1<<50 - 1, 1 << 25, maxLimb - 1, maxLimb}
	for lane := range laneCount {
		kind, multiple := random.IntN(5), random.Uint64N(2)
		for i := range e {
			e[i][lane] = []uint64{
				maxLimb, extremes[random.IntN(len(extremes))], extremes[random.IntN(len(extremes))], random.Uint64N(maxLimb), multiple * limbMask,
			}[kind]
		}
		if kind == 4 {
			e[0][lane] = (e[0][lane] - 18*multiple + random.Uint64N(3) - 1) & limbMask
		}
	}
	return e
}

func TestFieldArithmeticMatchesBigIntegers(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(1, 2))
		for range 10_000 {
			a, b, count, lanes := generateElement(random), generateElement(random), 1+random.IntN(3), laneSet(random.Uint32())
			var sum, difference, product element
			add(&sum, &a, &b)
			subtract(&difference, &a, &b)
			multiply(&product, &a, &b)
			// These outputs alias the inputs.
			jointSum, jointDifference, powerA, powerB, swappedA, swappedB := a, b, a, b, a, b
			addSubtract(&jointSum, &jointDifference, &jointSum, &jointDifference)
			squarePair(&powerA, &powerB, &powerA, &powerB, count)
			swapLanes(&swappedA, &swappedB, lanes)
			for lane := range laneCount {
				x, y, exponent := a.getValue(lane), b.getValue(lane), big.NewInt(1<<count)
				requireLane(t, "add", &sum, lane, new(big.Int).Add(x, y))
				requireLane(t, "subtract", &difference, lane, new(big.Int).Sub(x, y))
				requireLane(t, "addSubtract", &jointSum, lane, new(big.Int).Add(x, y))
				requireLane(t, "addSubtract", &jointDifference, lane, new(big.Int).Sub(x, y))
				requireLane(t, "multiply", &product, lane, new(big.Int).Mul(x, y))
				requireLane(t, "squarePair", &powerA, lane, new(big.Int).Exp(x, exponent, nil))
				requireLane(t, "squarePair", &powerB, lane, new(big.Int).Exp(y, exponent, nil))
				if lanes>>lane&1 != 0 {
					x, y = y, x
				}
				requireLane(t, "swapLanes", &swappedA, lane, x)
				requireLane(t, "swapLanes", &swappedB, lane, y)
			}
		}
	})
}

func TestReductionMatchesBigIntegers(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 20_000 {
		e := generateElement(random)
		zeros, odd := e.findZeros(), e.findOdd()
		for lane := range laneCount {
			expected := new(big.Int).Mod(e.getValue(lane), fieldOrder)
			if (zeros>>lane&1 != 0) != (expected.Sign() == 0) || uint(odd>>lane&1) != expected.Bit(0) {
				t.Fatalf("lane %d has limbs %x, zeros=%08b, odd=%08b", lane, e.getLimbs(lane), zeros, odd)
			}
		}
	}
}

func TestConstants(t *testing.T) {
	for lane := range laneCount {
		d := new(big.Int).ModInverse(big.NewInt(121666), fieldOrder)
		requireLane(t, "curveD", &curveD, lane, d.Mul(d, big.NewInt(-121665)))
		requireLane(t, "sqrtMinusOne", &sqrtMinusOne, lane, new(big.Int).Exp(big.NewInt(2), new(big.Int).Rsh(fieldOrder, 2), fieldOrder))
	}
	require.Equal(t, big.NewInt(1), one.getValue(laneCount-1))
}
