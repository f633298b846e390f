package resultfmt

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"sync"
)

// Printing numbers with strconv was half the cost of reading embeddings. Nearly all of theirs lie in a range where 64 bits
// do the arithmetic exactly, and there appendNumbers gives the same text sooner. journal/large-results.md has the figures.
const (
	// The range is from 2^leastQuick to 2^pastQuick.
	leastQuick, pastQuick = -13, 3
	// mostDecimals tell apart any two float32s in that range.
	mostDecimals = 11
)

var (
	powersOfTen = [16]uint64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11}
	threeDigits = sync.OnceValue(func() (table *digitTable) {
		table = new(digitTable)
		for n := range table {
			copy(table[n][:], fmt.Sprintf("%03d", n))
		}
		return table
	})
)

// A digitTable has three digits of each number, and a spare byte, so that an entry is copied as one word.
type digitTable [1000][4]byte

// longestNumber is the most that one takes with its comma, and more than a quick one writes.
const longestNumber = len("-1.23456789e-38,")

// appendNumbers joins with commas what strconv.AppendFloat(nil, float64(x), 'g', -1, 32) gives for each.
func appendNumbers(text []byte, numbers []float32) []byte {
	const fractionBits, bias = 23, 127
	if len(numbers) == 0 {
		return text
	}
	digits, at := threeDigits(), len(text)
	text = slices.Grow(text, len(numbers)*longestNumber)
	text = text[:cap(text)]
	for _, x := range numbers {
		bits := math.Float32bits(x)
		fraction, exponent := bits%(1<<fractionBits), uint8(bits>>fractionBits)
		if exponent < bias+leastQuick || exponent >= bias+pastQuick || fraction == 0 { // A power of two has a nearer neighbour below.
			at = len(append(strconv.AppendFloat(text[:at], float64(x), 'g', -1, 32), ','))
			continue
		}
		// Counted in units of its last decimal, x is scaled/2^shift, and its neighbours are gap/2^shift away: from 1 to 10 units.
		// So the nearest whole number reads back as x. At most one multiple of ten does, and that is shorter.
		shift := (bias + fractionBits - uint64(exponent)) % 64
		decimals := shift*1233>>12 + 1 // That ratio is log10(2), nearly.
		gap := powersOfTen[decimals%16]
		scaled := uint64(1<<fractionBits|fraction) * gap
		units := (scaled + 1<<shift/2 - 1 + scaled>>shift&1) >> shift // Halves go to the even one.
		tens := (scaled + gap/2) >> shift / 10 * 10
		shorter := (scaled - gap/2 - tens<<shift) >> 63 // It is 1 for about half of all numbers, so a branch would be slow.
		units = (units - -shorter&(units-tens)) * powersOfTen[(mostDecimals-decimals)%16]

		text[at] = '-'
		at += int(bits >> 31)
		room, high, low := (*[15]byte)(text[at:]), uint32(units/1e6), uint32(units%1e6)
		*(*[4]byte)(room[1:]) = digits[high/1000]
		*(*[4]byte)(room[4:]) = digits[high%1000]
		*(*[4]byte)(room[7:]) = digits[low/1000]
		*(*[4]byte)(room[10:]) = digits[low%1000]
		room[0], room[1] = room[1], '.'
		end := 2 + int(decimals-shorter)
		for room[end-1] == '0' {
			end--
		}
		if end == 2 {
			end--
		}
		room[end] = ','
		at += end + 1
	}
	return text[:at-1]
}
