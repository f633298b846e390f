package inference

import (
	"cmp"
	"math"
)

const embeddingField = "embedding"

// An embedder gives a text's vector.
type embedder struct{ model *contents }

func (embedder) labels() []string { return []string{"embedded"} }

func (e embedder) width() int {
	return min(e.model.Encoder.outputs(), cmp.Or(e.model.Kept, math.MaxInt))
}

func (e embedder) columns() []column {
	const vectorOverhead = len(`,""`) + 8
	return []column{{embeddingField, vectorOverhead + 4*e.width(), func(a answer) any { return littleEndian(a.embedding) }}}
}

func (e embedder) run(text string) (a answer) {
	a.tokens, a.truncated = e.model.Encoder.tokenize(text)
	a.embedding = e.model.Encoder.run(a.tokens)
	if e.model.UnitLength {
		squares := 0.0
		for _, x := range a.embedding {
			squares += float64(x) * float64(x)
		}
		divide(a.embedding, max(math.Sqrt(squares), 1e-12))
	}
	a.embedding = a.embedding[:e.width()]
	return a
}

func divide(numbers []float32, by float64) {
	for i := range numbers {
		numbers[i] /= float32(by)
	}
}
