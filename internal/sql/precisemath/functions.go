// Package precisemath rounds the results of package math's transcendental functions
// correctly in all but very rare cases.
//
// MySQL uses the C library, which nearly does so too, and prints every digit of a
// double. Package math is often one unit off in the last place, and Pow by hundreds.
package precisemath

import "math"

// termCount makes the last term of a Taylor series negligible for arguments up to pi/4.
const termCount = 26

// isOrdinary reports whether the arithmetic of pairs neither overflows nor underflows near number.
func isOrdinary(number float64) bool { return math.Abs(number) > 1e-290 && math.Abs(number) < 1e290 }

// splitExp returns e^x as mantissa * 2^exponent.
func splitExp(x pair) (mantissa pair, exponent int) {
	count := math.Round(x.high / math.Ln2)
	rest := x.add(ln2.scale(-count))
	mantissa = one
	for index := float64(termCount); index > 0; index-- {
		mantissa = one.add(mantissa.multiply(rest).divide(pair{index, 0}))
	}
	return mantissa, int(count)
}

// computeLog improves an estimate by one Newton step. x is positive and finite.
func computeLog(x float64) pair {
	fraction, exponent := math.Frexp(x)
	if fraction < 1/math.Sqrt2 {
		fraction, exponent = fraction*2, exponent-1
	}
	estimate := math.Log(fraction)
	inverse, shift := splitExp(pair{-estimate, 0})
	correction := inverse.scale(math.Ldexp(fraction, shift)).add(one.negate())
	return correction.add(pair{estimate, 0}).add(ln2.scale(float64(exponent)))
}

func computeExp(x pair) float64 {
	const overflowThreshold = 800
	if math.Abs(x.high) > overflowThreshold {
		return math.Exp(x.high)
	}
	mantissa, exponent := splitExp(x)
	return math.Ldexp(mantissa.high, exponent)
}

// Exp returns e^x.
func Exp(x float64) float64 { return computeExp(pair{x, 0}) }

// Log returns the natural logarithm of a positive x.
func Log(x float64) float64 { return computeLog(x).high }

// Log2 returns the binary logarithm of a positive x.
func Log2(x float64) float64 { return computeLog(x).divide(ln2).high }

// Log10 returns the decimal logarithm of a positive x.
func Log10(x float64) float64 {
	return computeLog(x).divide(pair{math.Ln10, -2.1707562233822494e-16}).high
}

// Pow returns base^exponent.
func Pow(base, exponent float64) float64 {
	estimate := math.Pow(base, exponent)
	if estimate == 0 || math.IsNaN(estimate) || math.IsInf(estimate, 0) || base == 0 || !isOrdinary(exponent) {
		return estimate
	}
	return math.Copysign(computeExp(computeLog(math.Abs(base)).scale(exponent)), estimate)
}

// MaxAngle is the largest angle for which Sin, Cos and Tan improve on package math.
const MaxAngle = 1 << 46

func computeSinCos(angle float64) (sine, cosine pair) {
	if math.Abs(angle) > MaxAngle || !isOrdinary(angle) {
		return pair{math.Sin(angle), 0}, pair{math.Cos(angle), 0}
	}
	turns := math.Round(angle / halfPi.high)
	rest := pair{angle, 0}.add(multiplyExactly(-turns, halfPi.high)).add(multiplyExactly(-turns, halfPi.low)).
		add(pair{-turns * halfPiRest, 0})
	square := rest.multiply(rest).negate()
	sine, cosine = one, one
	for index := float64(termCount); index > 0; index -= 2 {
		sine = one.add(sine.multiply(square).divide(pair{index * (index + 1), 0}))
		cosine = one.add(cosine.multiply(square).divide(pair{index * (index - 1), 0}))
	}
	sine = sine.multiply(rest)
	for range int64(turns) & 3 {
		sine, cosine = cosine, sine.negate()
	}
	return sine, cosine
}

// Sin returns the sine of angle.
func Sin(angle float64) float64 {
	sine, _ := computeSinCos(angle)
	return sine.high
}

// Cos returns the cosine of angle.
func Cos(angle float64) float64 {
	_, cosine := computeSinCos(angle)
	return cosine.high
}

// Tan returns the tangent of angle.
func Tan(angle float64) float64 {
	sine, cosine := computeSinCos(angle)
	return math.Copysign(sine.divide(cosine).high, sine.high/cosine.high)
}

// refineAngle improves an estimate of the direction of (x, y) by one Newton step.
func refineAngle(estimate float64, y, x pair) float64 {
	if !isOrdinary(estimate) || !isOrdinary(y.high) || !isOrdinary(x.high) {
		return estimate
	}
	sine, cosine := computeSinCos(estimate)
	return estimate + y.multiply(cosine).add(x.multiply(sine).negate()).high/math.Hypot(x.high, y.high)
}

// Atan2 returns the direction of (x, y).
func Atan2(y, x float64) float64 { return refineAngle(math.Atan2(y, x), pair{y, 0}, pair{x, 0}) }

// computeOtherLeg returns sqrt(1 - leg^2).
func computeOtherLeg(leg float64) pair {
	square := one.add(multiplyExactly(-leg, leg))
	root := math.Sqrt(square.high)
	return addExactly(root, square.add(multiplyExactly(-root, root)).high/(2*root))
}

// Asin returns the arcsine of x.
func Asin(x float64) float64 { return refineAngle(math.Asin(x), pair{x, 0}, computeOtherLeg(x)) }

// Acos returns the arccosine of x.
func Acos(x float64) float64 { return refineAngle(math.Acos(x), computeOtherLeg(x), pair{x, 0}) }
