package pairing

import (
	"math/big"
	"sync"
)

// degree is the number of coefficients of an element of Fp12 over Fp2.
const degree = 6

// complexForm is a form with values in Fp2.
type complexForm struct{ re, im form }

func selectCoefficient(index int) complexForm {
	return complexForm{selectLane(index), selectLane(laneCount + index)}
}

func (f complexForm) scale(factor int8) complexForm {
	return complexForm{f.re.scale(factor), f.im.scale(factor)}
}

func (f complexForm) addMultiple(factor int8, other complexForm) complexForm {
	return complexForm{f.re.addMultiple(factor, other.re), f.im.addMultiple(factor, other.im)}
}

// addTerm adds first * second * w^power, where w^6 = 1+u.
func (m *bilinearMap) addTerm(power int, first, second complexForm) {
	if power >= degree {
		power, second = power-degree, complexForm{second.re.addMultiple(-1, second.im), second.re.addMultiple(1, second.im)}
	}
	m.addProduct(power, first.re, second.re)
	m.addProduct(power, first.im, second.im.scale(-1))
	m.addProduct(laneCount+power, first.re, second.im)
	m.addProduct(laneCount+power, first.im, second.re)
}

// addLinearTerm adds factor times the term of w^power of the first argument.
func (m *bilinearMap) addLinearTerm(power int, factor int8) {
	m.addTerm(power, selectCoefficient(power), complexForm{re: selectLane(oneLane).scale(factor)})
}

// addCyclotomicTerms adds the terms of Granger and Scott's squaring (2010) that come from the coefficients a of w^index
// and b of w^(index+3): 3(a^2 + (1+u)b^2) w^(2 index) + 6ab w^(2 index+3).
func (m *bilinearMap) addCyclotomicTerms(index int) {
	a, b, re, im := selectCoefficient(index), selectCoefficient(index+3), 2*index, laneCount+2*index
	m.addProduct(re, a.re.addMultiple(1, a.im), a.re.addMultiple(-1, a.im).scale(3))
	m.addProduct(re, b.re, b.re.addMultiple(-2, b.im).scale(3))
	m.addProduct(re, b.im, b.im.scale(-3))
	m.addProduct(im, a.re, a.im.scale(6))
	m.addProduct(im, b.re, b.re.addMultiple(2, b.im).scale(3))
	m.addProduct(im, b.im, b.im.scale(-3))
	m.addTerm(2*index+3, b, a.scale(6))
}

// operations holds the programs and constants of Fp12.
type operations struct {
	multiply, square, conjugate *program
	// squareCyclotomic is square for an element whose order divides p^4-p^2+1.
	squareCyclotomic *program
	// frobenius raises to the power p. Its second argument is frobeniusFactors.
	frobenius *program

	one, frobeniusFactors element
}

var getOperations = sync.OnceValue(func() *operations {
	var multiply, square, conjugate, squareCyclotomic, frobenius bilinearMap
	for index := range degree / 2 {
		squareCyclotomic.addCyclotomicTerms(index)
	}
	for i := range degree {
		a, sign := selectCoefficient(i), int8(1-i%2*2)
		square.addTerm(2*i, a, a)
		for j := range degree {
			if multiply.addTerm(i+j, a, selectCoefficient(j)); j > i {
				square.addTerm(i+j, a, selectCoefficient(j).scale(2))
			}
		}
		conjugate.addLinearTerm(i, sign)
		squareCyclotomic.addLinearTerm(i, -2*sign)
		frobenius.addTerm(i, complexForm{a.re, a.im.scale(-1)}, a)
	}
	// w^p = (1+u)^((p-1)/6) * w.
	root := fp2{big.NewInt(1), big.NewInt(1)}.computePower(new(big.Int).Div(modulus, big.NewInt(degree)))
	factors := []fp2{makeReal(big.NewInt(1))}
	for index := range degree - 1 {
		factors = append(factors, factors[index].multiply(root))
	}
	return &operations{
		multiply: multiply.compile(false), square: square.compile(true), conjugate: conjugate.compile(true),
		squareCyclotomic: squareCyclotomic.compile(true), frobenius: frobenius.compile(false),
		one: makeElement(factors[0]), frobeniusFactors: makeElement(factors...),
	}
})
