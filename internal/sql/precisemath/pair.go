package precisemath

import "math"

// pair is the number high + low, where high is that sum rounded to a float64. It has about 106 bits.
//
// The conversions to float64 in this file keep the compiler from fusing a product into a sum.
type pair struct{ high, low float64 }

var (
	one    = pair{1, 0}
	ln2    = pair{math.Ln2, 2.3190468138462996e-17}
	halfPi = pair{math.Pi / 2, 6.123233995736766e-17}
)

// halfPiRest is the part of pi/2 that halfPi lacks.
const halfPiRest = -1.4973849048591698e-33

func addExactly(left, right float64) pair {
	sum := left + right
	rightPart := sum - left
	return pair{sum, (left - (sum - rightPart)) + (right - rightPart)}
}

func multiplyExactly(left, right float64) pair {
	product := float64(left * right)
	return pair{product, math.FMA(left, right, -product)}
}

func (p pair) negate() pair { return pair{-p.high, -p.low} }

func (p pair) add(other pair) pair {
	high, low := addExactly(p.high, other.high), addExactly(p.low, other.low)
	sum := addExactly(high.high, high.low+low.high)
	return addExactly(sum.high, sum.low+low.low)
}

func (p pair) multiply(other pair) pair {
	product := multiplyExactly(p.high, other.high)
	return addExactly(product.high, product.low+(p.high*other.low+p.low*other.high))
}

func (p pair) scale(factor float64) pair { return p.multiply(pair{factor, 0}) }

func (p pair) divide(divisor pair) pair {
	quotient := p.high / divisor.high
	return addExactly(quotient, p.add(divisor.scale(-quotient)).high/divisor.high)
}
