package function

import (
	"fmt"
	"math"
	"strconv"
	"sync"
)

// Printing numbers with strconv was half the cost of reading embeddings. Nearly all of theirs lie in a range where 64 bits
// do the arithmetic exactly, and there appendNumber gives the same text sooner. journal/large-results.md has the figures.
const (
	leastQuick, pastQuick = 1.0 / (1 << 13), 8
	// mostDecimals tell apart any two float32s in that range.
	mostDecimals = 11
)

var (
	powersOfTen = [mostDecimals + 1]uint64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11}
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

// appendNumber is strconv.AppendFloat(text, float64(x), 'g', -1, 32).
func (digits *digitTable) appendNumber(text []byte, x float32) []byte {
	const fractionBits, bias = 23, 127
	bits := math.Float32bits(x)
	fraction, size := bits%(1<<fractionBits), math.Abs(float64(x))
	if !(size >= leastQuick && size < pastQuick) || fraction == 0 { // A power of two has a nearer neighbour below.
		return strconv.AppendFloat(text, float64(x), 'g', -1, 32)
	}
	// Counted in units of its last decimal, x is scaled/2^shift, and its neighbours are gap/2^shift away: from 1 to 10 units.
	// So the nearest whole number reads back as x. At most one multiple of ten does, and that is shorter.
	shift := (bias + fractionBits - uint64(uint8(bits>>fractionBits))) % 64
	decimals := shift*30103/100000 + 1
	gap := powersOfTen[decimals]
	scaled := uint64(1<<fractionBits|fraction) * gap
	units := (scaled + 1<<shift/2 - 1 + scaled>>shift&1) >> shift // Halves go to the even one.
	tens := (scaled + gap/2) >> shift / 10
	shorter := (scaled - gap/2 - 10*tens<<shift) >> 63 // It is 1 for about half of all numbers, so a branch would be slow.
	units, decimals = units-shorter*(units-tens), decimals-shorter
	units *= powersOfTen[mostDecimals-decimals]

	start := len(text) + int(bits>>31)
	text = append(text, "-..............."...)
	room, high, low := (*[15]byte)(text[start:]), uint32(units/1e6), uint32(units%1e6)
	*(*[4]byte)(room[1:]) = digits[high/1000]
	*(*[4]byte)(room[4:]) = digits[high%1000]
	*(*[4]byte)(room[7:]) = digits[low/1000]
	*(*[4]byte)(room[10:]) = digits[low%1000]
	room[0], room[1] = room[1], '.'
	end := 2 + int(decimals)
	for room[end-1] == '0' {
		end--
	}
	if room[end-1] == '.' {
		end--
	}
	return text[:start+end]
}
