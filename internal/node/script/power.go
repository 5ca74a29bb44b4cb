package script

import "math"

// math.Pow, math.Exp and math.Log can be wrong in the last digits, which changes the result of math.floor. The functions of
// this file compute with about 100 bits and round once, like those of the C library.

// extendedFloat is the sum of two numbers, of which high is that sum rounded.
type extendedFloat struct{ high, low float64 }

var extendedLn2 = extendedFloat{math.Ln2, math.Ln2 - 0x1.62e42fefa39efp-1}

// addExactly returns the sum with its rounding error.
func addExactly(left, right float64) extendedFloat {
	sum := left + right
	rightPart := sum - left
	return extendedFloat{sum, (left - (sum - rightPart)) + (right - rightPart)}
}

func (x extendedFloat) addNumber(y extendedFloat) extendedFloat {
	sum := addExactly(x.high, y.high)
	return addExactly(sum.high, sum.low+x.low+y.low)
}

func (x extendedFloat) multiplyBy(y extendedFloat) extendedFloat {
	product := float64(x.high * y.high) // The conversion keeps the compiler from fusing it with an addition.
	return addExactly(product, math.FMA(x.high, y.high, -product)+x.high*y.low+x.low*y.high)
}

func (x extendedFloat) divideBy(y extendedFloat) extendedFloat {
	quotient := x.high / y.high
	return addExactly(quotient, x.addNumber(y.multiplyBy(extendedFloat{high: -quotient})).high/y.high)
}

// computeExtendedLog takes a positive finite number, and sums the series of 2*atanh((fraction-1)/(fraction+1)).
func computeExtendedLog(number float64) extendedFloat {
	const lastDivisor = 37
	fraction, exponent := math.Frexp(number)
	if fraction < math.Sqrt2/2 {
		fraction, exponent = 2*fraction, exponent-1
	}
	power := addExactly(fraction, -1).divideBy(addExactly(fraction, 1))
	square, sum := power.multiplyBy(power), extendedLn2.multiplyBy(extendedFloat{high: float64(exponent)})
	for divisor := 1.0; divisor <= lastDivisor; divisor += 2 {
		sum, power = sum.addNumber(power.divideBy(extendedFloat{high: divisor / 2})), power.multiplyBy(square)
	}
	return sum
}

// computeExtendedExp sums the Taylor series, after it has removed a multiple of ln 2 from x.
func computeExtendedExp(x extendedFloat) float64 {
	const termCount, overflowBound = 22, 1000
	if !(math.Abs(x.high) < overflowBound) {
		return math.Exp(x.high)
	}
	exponent := math.Round(x.high / math.Ln2)
	remainder := x.addNumber(extendedLn2.multiplyBy(extendedFloat{high: -exponent}))
	sum, term := extendedFloat{high: 1}, extendedFloat{high: 1}
	for index := 1.0; index <= termCount; index++ {
		term = term.multiplyBy(remainder).divideBy(extendedFloat{high: index})
		sum = sum.addNumber(term)
	}
	return math.Ldexp(sum.high, int(exponent))
}

func computeExp(number float64) float64 { return computeExtendedExp(extendedFloat{high: number}) }

func computeLog(number float64) float64 {
	if number > 0 && number <= math.MaxFloat64 {
		return computeExtendedLog(number).high
	}
	return math.Log(number)
}

func computePower(base, exponent float64) float64 {
	// Only a small integer exponent can give a result exactly between two numbers. Multiplication rounds that to even.
	const maxMultipliedExponent = 64
	estimate := math.Pow(base, exponent)
	switch magnitude := math.Abs(estimate); {
	case !(magnitude > 0 && magnitude <= math.MaxFloat64) || exponent == 0 || math.Abs(base) == 1:
		return estimate
	case exponent < 0 || exponent > maxMultipliedExponent || exponent != math.Trunc(exponent):
		return math.Copysign(computeExtendedExp(computeExtendedLog(math.Abs(base)).multiplyBy(extendedFloat{high: exponent})), estimate)
	}
	fraction, scale := math.Frexp(base)
	product := extendedFloat{high: 1}
	for range int(exponent) {
		product = product.multiplyBy(extendedFloat{high: fraction})
	}
	return math.Ldexp(product.high, scale*int(exponent))
}
