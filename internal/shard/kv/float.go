package kv

import (
	"bytes"
	"math"
	"math/big"
	"strconv"
)

const (
	// floatPrecision is that of the long double with which Redis computes on x86-64. math/big gives the same result on every processor.
	floatPrecision = 64
	floatDecimals  = 17
	// maxFloatSize exceeds the length of every result.
	maxFloatSize = 400
)

// IsFloat reports whether OpIncrByFloat accepts text as its increment.
func IsFloat(text []byte) bool { return parseFloat(text) != nil }

// parseFloat returns nil unless text is infinity or a number in the range of a float64, which bounds the time of all conversions.
func parseFloat(text []byte) *big.Float {
	if len(text) > maxFloatSize || bytes.ContainsRune(text, '_') {
		return nil
	}
	approximation, err := strconv.ParseFloat(string(text), 64)
	switch {
	case err != nil || math.IsNaN(approximation):
		return nil
	case approximation == 0 || math.IsInf(approximation, 0):
		return big.NewFloat(approximation)
	}
	value, _, _ := big.ParseFloat(string(text), 0, floatPrecision, big.ToNearestEven)
	return value
}

// addFloats returns Bulk with the sum, NotFloat or NotFinite. stored counts as 0 unless isStored.
func addFloats(stored []byte, isStored bool, increment []byte) Result {
	left, right := new(big.Float), parseFloat(increment)
	if isStored {
		left = parseFloat(stored)
	}
	switch {
	case left == nil || right == nil:
		return Result{Kind: ResultNotFloat}
	case left.IsInf() || right.IsInf():
		return Result{Kind: ResultNotFinite}
	}
	sum := new(big.Float).SetPrec(floatPrecision).Add(left, right)
	switch approximation, _ := sum.Float64(); {
	case math.IsInf(approximation, 0):
		return Result{Kind: ResultNotFinite}
	case math.Abs(approximation) < math.Pow10(-floatDecimals-1):
		sum.SetInt64(0) // It is rounded to 0 anyway, after 100 µs for all of its digits.
	}
	text := bytes.TrimSuffix(bytes.TrimRight(sum.Append(nil, 'f', floatDecimals), "0"), []byte("."))
	if string(text) == "-0" {
		text = text[1:]
	}
	return Result{Kind: ResultBulk, Value: text}
}
