package inference

import "capline/guest/tensor"

// A decoder is a model of Llama's kind. It remembers the keys and values of the tokens that it has read, so it reads
// only what a text does not share with the last.
type decoder struct {
	stack
	// Queries and Keys are the widths of all of a token's heads of each. Its values are as wide as its keys.
	Queries, Keys int
	// Turns has the rotary embeddings of each position.
	Turns      uint64
	LastNorm   tensor.Norm
	Output     tensor.Matrix
	Vocabulary int

	// known are the tokens whose keys and values the caches have. There is a cache for each layer.
	known               []uint32
	caches              []tensor.Rows
	state, normed, wide []float32
	logits              tensor.Rows
}

// mostAtOnce tokens go through the layers together. Fewer would fetch the weights more often, and more leave the processor's cache.
const mostAtOnce = 256

func (d *decoder) open(host tensor.Host) {
	d.host = host
	for range d.Layers {
		d.caches = append(d.caches, tensor.Dense(newFloats(d.Tokens*2*d.Keys), d.Tokens, 2*d.Keys))
	}
	rows := min(d.Tokens, mostAtOnce)
	d.state, d.normed = newFloats(rows*d.Width), newFloats(rows*max(d.Width, d.Queries))
	d.wide = newFloats(rows * max(d.Queries+2*d.Keys, d.Inner, d.Width))
	d.logits = tensor.Dense(newFloats(d.Vocabulary), 1, d.Vocabulary)
}

// predict returns the logit of each token that might follow these. They are good until the next call.
func (d *decoder) predict(tokens []uint32) []float32 {
	shared := sharedLength(d.known, tokens[:len(tokens)-1])
	var last tensor.Rows
	inRuns(len(tokens)-shared, mostAtOnce, func(start, end int) { last = d.read(tokens[shared+start:shared+end], shared+start) })
	d.known = append(d.known[:shared], tokens[shared:]...)
	d.host.Normalize(last, last, tensor.Rows{}, d.LastNorm)
	d.host.Linear(d.logits, last, d.Output, tensor.Identity)
	return d.logits.Data
}

func sharedLength(a, b []uint32) (n int) {
	for n < len(a) && n < len(b) && a[n] == b[n] {
		n++
	}
	return n
}

// read takes tokens that begin at a position through the layers, and returns the state of the last.
func (d *decoder) read(tokens []uint32, position int) tensor.Rows {
	h, state := d.host, tensor.Dense(d.state, len(tokens), d.Width)
	h.Lookup(state, tokens, d.Words)
	for i := range d.Layers {
		l, cache := &d.Layers[i], d.caches[i].Slice(0, position+len(tokens))
		queries := d.project(l, state, cache)
		if i == len(d.Layers)-1 { // Nothing reads the other tokens' last states.
			state, queries = state.Slice(state.Count-1, state.Count), queries.Slice(state.Count-1, state.Count)
		}
		mixed, change := tensor.Dense(d.normed, state.Count, d.Queries), tensor.Dense(d.wide, state.Count, d.Width)
		h.Attend(mixed, queries, cache.Columns(0, d.Keys), cache.Columns(d.Keys, 2*d.Keys), d.Attention)
		h.Linear(change, mixed, l.Mix, tensor.Identity)

		normed, inner := tensor.Dense(d.normed, state.Count, d.Width), tensor.Dense(d.wide, state.Count, d.Inner)
		h.Normalize(normed, state, change, l.FeedNorm)
		h.Gated(inner, normed, l.Gate, l.Up, d.Activation)
		h.Linear(normed, inner, l.Down, tensor.Identity)
		h.Add(state, normed)
	}
	return state
}

// project returns the state's queries, and makes its keys and values the last rows of the cache.
func (d *decoder) project(l *layer, state, cache tensor.Rows) tensor.Rows {
	h, size, position := d.host, d.Attention.HeadSize, cache.Count-state.Count
	normed, projected := tensor.Dense(d.normed, state.Count, d.Width), tensor.Dense(d.wide, state.Count, d.Queries+2*d.Keys)
	h.Normalize(normed, state, tensor.Rows{}, l.AttentionNorm)
	h.Linear(projected, normed, l.Project, tensor.Identity)
	for at := 0; l.QueryNorm != nil && at < d.Queries+d.Keys; at += size {
		head, norm := projected.Columns(at, at+size), l.QueryNorm
		if at >= d.Queries {
			norm = l.KeyNorm
		}
		h.Normalize(head, head, tensor.Rows{}, *norm)
	}
	if !l.Unturned {
		h.Rotate(projected.Columns(0, d.Queries+d.Keys), size, d.Turns+uint64(4*position*size))
	}
	for i := range state.Count {
		copy(cache.Row(position+i), projected.Row(i)[d.Queries:])
	}
	return projected.Columns(0, d.Queries)
}
