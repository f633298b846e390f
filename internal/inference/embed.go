package inference

import (
	"cmp"
	"math"

	"capline/internal/proto/included"
)

// An embedder gives a text's vector, or one for each window.
type embedder struct {
	headed
	params params
}

func (embedder) labels() []string { return []string{"embedded"} }

func (e embedder) width() int {
	return min(e.model.Encoder.outputs(), cmp.Or(e.model.Kept, math.MaxInt))
}

func (e embedder) columns() []column {
	const vectorOverhead = len(`,""`) + 8
	numbers := func(a answer) any { return littleEndian(a.embedding) }
	if e.params.Long != inWindows {
		return []column{{name: "embedding", isVector: true, bytes: vectorOverhead + 4*e.width(), value: numbers}}
	}
	most := e.params.MaxWindows
	return []column{
		{name: "embeddings", isVector: true, width: e.width(), bytes: vectorOverhead + most*4*e.width(), value: numbers},
		{name: "at", kind: "integers", bytes: len("[]") + most*placeBytes, value: func(a answer) any { return a.starts }},
	}
}

// A group's result has room for baseWindows of each document, and for the windows of tokensPerByte for each byte of the
// group as it is sealed. Mail has about one token for two such bytes, and the rest is for texts that compress far better.
const baseWindows, tokensPerByte = 4, 3

// growth returns the bytes of a result for each document, and for each sealed byte.
func (e embedder) growth() (base, perByte int) {
	const rowBytes = 64 // It bounds what a row has beside its vectors and their places.
	window, tokens := 4*e.width()+placeBytes, e.model.Encoder.Tokens*(overlap-1)/overlap
	return rowBytes + baseWindows*window, (tokensPerByte*window + tokens - 1) / tokens
}

func (e embedder) given(columns included.Columns) (_ task, err error) {
	e.headed, err = e.under(columns)
	return e, err
}

func (embedder) merge(windows []answer) answer {
	all := answer{tokens: windows[0].tokens}
	for _, w := range windows {
		all.embedding, all.starts = append(all.embedding, w.embedding...), append(all.starts, w.at)
	}
	return all
}

func (e embedder) run(text string) (a answer) {
	a.tokens, a.truncated = e.tokenize(text)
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
