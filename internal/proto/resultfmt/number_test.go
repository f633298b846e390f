package resultfmt

import (
	"bytes"
	"flag"
	"math"
	"math/rand/v2"
	"strconv"
	"testing"
)

var numberStep = flag.Uint("number-step", 61, "check one in so many of the float32s that are printed without strconv")

func TestNumbersArePrintedAsStrconvDoes(t *testing.T) {
	t.Parallel()
	var got, want []byte
	check := func(x float32) {
		got, want = appendNumbers(got[:0], []float32{x}), strconv.AppendFloat(want[:0], float64(x), 'g', -1, 32)
		if !bytes.Equal(got, want) {
			t.Fatalf("%s is printed as %s", want, got)
		}
	}
	for bits := math.Float32bits(1.0 / (1 << -leastQuick)); bits <= math.Float32bits(1<<pastQuick); bits += uint32(*numberStep) {
		check(math.Float32frombits(bits))
	}
	for i := range uint32(1 << 18) { // These have few bits, or few decimals.
		check(math.Float32frombits(i << 14))
		check(-float32(i) / 10_000)
	}
}

func BenchmarkPrintingAnEmbedding(b *testing.B) {
	dice, numbers := rand.New(rand.NewPCG(1, 2)), make([]float32, 1<<18)
	for i := range numbers {
		numbers[i] = float32(dice.NormFloat64() / math.Sqrt(384))
	}
	var text []byte
	b.Run("strconv", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			for _, x := range numbers[i%600*384:][:384] {
				text = strconv.AppendFloat(text[:0], float64(x), 'g', -1, 32)
			}
		}
	})
	b.Run("own", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			text = appendNumbers(text[:0], numbers[i%600*384:][:384])
		}
	})
}
