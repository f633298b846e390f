package inference

import (
	"math"
	"slices"

	"capline/guest/tensor"
	"capline/internal/inference/tokenizer"
)

// An encoder is a model of BERT's kind. It pools its tokens' last states into one row, and takes that through its Head.
type encoder struct {
	stack
	// Prefix is text before every document. Opening and Closing are the special tokens around it.
	Prefix           string
	Opening, Closing []uint32
	// Positions has the embedding of the first token type added in.
	Positions tensor.Table
	// Padding is set for RoBERTa, which gives that token the position of its own number, and counts the others from there.
	Padding   *uint32
	FirstNorm tensor.Norm
	Pooling   pooling
	Head      []dense

	tokenizer          *tokenizer.Tokenizer
	state, mixed, wide []float32
}

type dense struct {
	Matrix  tensor.Matrix
	Outputs int
	Then    tensor.Activation
}

// A pooling has the name that sentence-transformers gives it.
type pooling string

const (
	poolFirst  pooling = "cls"
	poolMean   pooling = "mean"
	poolMax    pooling = "max"
	poolByRoot pooling = "mean_sqrt_len_tokens"
)

func (e *encoder) open(host tensor.Host, t *tokenizer.Tokenizer) {
	e.host, e.tokenizer = host, t
	// Beside products of 8 bits, rounding attention loses nothing. A model that needs 16 keeps its floats.
	e.Attention.Rounded = len(e.Layers) > 0 && e.Layers[0].Project.Bits == 8
	e.state, e.mixed = newFloats(e.Tokens*e.Width), newFloats(e.Tokens*e.Width)
	e.wide = newFloats(e.Tokens * max(3*e.Width, e.Inner))
}

func (e *encoder) outputs() int {
	if len(e.Head) == 0 {
		return e.Width
	}
	return e.Head[len(e.Head)-1].Outputs
}

func (e *encoder) tokenize(text string) (tokens []uint32, truncated bool) {
	tokens, truncated = e.tokenizer.Encode(e.Prefix+text, tokenizer.Span{}, e.Tokens-len(e.Opening)-len(e.Closing))
	return slices.Concat(e.Opening, tokens, e.Closing), truncated
}

func (e *encoder) run(tokens []uint32) []float32 {
	state := e.embed(tokens)
	for i := range e.Layers {
		wanted := state.Count
		if i == len(e.Layers)-1 && e.Pooling == poolFirst {
			wanted = 1
		}
		state = e.apply(&e.Layers[i], state, wanted)
	}
	row := e.pool(state)
	for _, d := range e.Head {
		next := tensor.Dense(make([]float32, d.Outputs), 1, d.Outputs)
		e.host.Linear(next, row, d.Matrix, d.Then)
		row = next
	}
	return row.Data
}

func (e *encoder) embed(tokens []uint32) tensor.Rows {
	positions, next := make([]uint32, len(tokens)), uint32(0)
	if e.Padding != nil {
		next = *e.Padding + 1
	}
	for i, token := range tokens {
		if e.Padding != nil && token == *e.Padding {
			positions[i] = token
		} else {
			positions[i], next = next, next+1
		}
	}
	state, placed := tensor.Dense(e.state, len(tokens), e.Width), tensor.Dense(e.mixed, len(tokens), e.Width)
	e.host.Lookup(state, tokens, e.Words)
	e.host.Lookup(placed, positions, e.Positions)
	e.host.Normalize(state, state, placed, e.FirstNorm)
	return state
}

// apply returns the first rows of the state after a layer.
func (e *encoder) apply(l *layer, state tensor.Rows, rows int) tensor.Rows {
	h, w := e.host, e.Width
	projected, mixed := tensor.Dense(e.wide, state.Count, 3*w), tensor.Dense(e.mixed, rows, w)
	h.Linear(projected, state, l.Project, tensor.Identity)
	h.Attend(mixed, projected.Slice(0, rows).Columns(0, w), projected.Columns(w, 2*w), projected.Columns(2*w, 3*w), e.Attention)
	state, change := state.Slice(0, rows), tensor.Dense(e.wide, rows, w)
	h.Linear(change, mixed, l.Mix, tensor.Identity)
	h.Normalize(state, state, change, l.AttentionNorm)

	inner, change := tensor.Dense(e.wide, rows, e.Inner), mixed
	h.Linear(inner, state, l.Up, e.Activation)
	h.Linear(change, inner, l.Down, tensor.Identity)
	h.Normalize(state, state, change, l.FeedNorm)
	return state
}

func (e *encoder) pool(state tensor.Rows) tensor.Rows {
	row := tensor.Dense(make([]float32, e.Width), 1, e.Width)
	switch e.Pooling {
	case poolMean:
		e.host.Add(row, state)
		divide(row.Data, float64(state.Count))
	case poolByRoot:
		e.host.Add(row, state)
		divide(row.Data, math.Sqrt(float64(state.Count)))
	case poolFirst, poolMax: // For the first, there is no other row.
		copy(row.Data, state.Row(0))
		for i := 1; i < state.Count; i++ {
			for j, x := range state.Row(i) {
				row.Data[j] = max(row.Data[j], x)
			}
		}
	}
	return row
}
