package inference

import (
	"math"
	"slices"

	"capline/guest/tensor"
	"capline/guest/workspace"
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
	state, mixed, wide area
	// pooled has room for all tokens' states, if the module pools them by their greatest.
	pooled []float32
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

func (e *encoder) open(host workspace.Imports, t *tokenizer.Tokenizer) {
	e.tokenizer = t
	// Beside products of 8 bits, rounding attention loses nothing. A model that needs 16 keeps its floats.
	e.Attention.Rounded = len(e.Layers) > 0 && e.Layers[0].Project.Bits == 8
	widest := e.Width
	for _, d := range e.Head {
		widest = max(widest, d.Outputs)
	}
	e.state, e.mixed = e.allot(max(e.Tokens*e.Width, widest)), e.allot(max(e.Tokens*e.Width, widest))
	e.wide = e.allot(e.Tokens * max(3*e.Width, e.Inner))
	if slices.ContainsFunc(e.Layers, func(l layer) bool { return l.Integers }) {
		e.allotCache(e.Width) // The layers take turns at it.
	}
	if e.Pooling == poolMax {
		e.pooled = make([]float32, e.Tokens*e.Width)
	}
	e.reserve(host)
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
		wanted := state.Len()
		if i == len(e.Layers)-1 && e.Pooling == poolFirst {
			wanted = 1
		}
		state = e.apply(&e.Layers[i], state, wanted)
	}
	row := state.Slice(0, 1)
	if e.Pooling != poolFirst {
		pooled := e.pool(state)
		if len(e.Head) == 0 {
			return pooled
		}
		e.host.Write(row, pooled)
	}
	for i, d := range e.Head {
		next := [...]area{e.mixed, e.state}[i%2].rows(1, d.Outputs)
		e.host.Linear(next, row, d.Matrix, d.Then)
		row = next
	}
	outputs := make([]float32, row.Width)
	e.host.Fetch(outputs, row)
	return outputs
}

func (e *encoder) embed(tokens []uint32) workspace.Rows {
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
	state, placed := e.state.rows(len(tokens), e.Width), e.mixed.rows(len(tokens), e.Width)
	e.lookUp(state, tokens, e.Words, e.wide)
	e.lookUp(placed, positions, e.Positions, e.wide)
	e.host.Normalize(state, state, placed, e.FirstNorm)
	return state
}

// apply returns the first rows of the state after a layer.
func (e *encoder) apply(l *layer, state workspace.Rows, rows int) workspace.Rows {
	h, w := e.host, e.Width
	projected, mixed := e.wide.rows(state.Len(), 3*w), e.mixed.rows(rows, w)
	h.Linear(projected, state, l.Project, tensor.Identity)
	queries, keys, values := projected.Slice(0, rows).Columns(0, w), projected.Columns(w, 2*w), projected.Columns(2*w, 3*w)
	if l.Integers {
		h.Store(0, 0, keys, values)
		h.Recall(mixed, queries, workspace.Recalling{Keys: keys.Len(), Scale: e.Attention.Scale})
	} else {
		h.Attend(mixed, queries, keys, values, e.Attention)
	}
	state, change := state.Slice(0, rows), e.wide.rows(rows, w)
	h.Linear(change, mixed, l.Mix, tensor.Identity)
	h.Normalize(state, state, change, l.AttentionNorm)

	inner, change := e.wide.rows(rows, e.Inner), mixed
	h.Linear(inner, state, l.Up, e.Activation)
	h.Linear(change, inner, l.Down, tensor.Identity)
	h.Normalize(state, state, change, l.FeedNorm)
	return state
}

// pool makes one row of all tokens' states.
func (e *encoder) pool(state workspace.Rows) []float32 {
	row := make([]float32, e.Width)
	if e.Pooling == poolMax {
		e.host.Fetch(e.pooled, state)
		copy(row, e.pooled)
		for i, x := range e.pooled[:state.Len()*e.Width] {
			row[i%e.Width] = max(row[i%e.Width], x)
		}
		return row
	}
	sum, tokens := e.mixed.rows(1, e.Width), float64(state.Len())
	e.host.Write(sum, row)
	e.host.Add(sum, state)
	e.host.Fetch(row, sum)
	if e.Pooling == poolByRoot {
		tokens = math.Sqrt(tokens)
	}
	divide(row, tokens)
	return row
}
