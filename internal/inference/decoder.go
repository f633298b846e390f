package inference

import (
	"slices"

	"capline/guest/tensor"
	"capline/guest/workspace"
)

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
	known                       []uint32
	caches                      []cache
	state, normed, wide, logits area
	// predicted is set while the workspace has the logits that follow the known tokens, and fetched while odds has them too.
	predicted, fetched bool
	odds               []float32
	choice             [1]uint32
}

// A cache is one of the workspace's if its layer's attention is in integers, and else rows of floats.
type cache struct {
	number int
	floats area
}

// mostAtOnce tokens go through the layers together. Fewer would fetch the weights more often, and more leave the processor's cache.
const mostAtOnce = 256

func (d *decoder) open(host workspace.Imports) {
	rows := min(d.Tokens, mostAtOnce)
	d.state, d.normed = d.allot(rows*d.Width), d.allot(rows*max(d.Width, d.Queries))
	d.wide, d.logits = d.allot(rows*max(d.Queries+2*d.Keys, d.Inner, d.Width)), d.allot(d.Vocabulary)
	for _, l := range d.Layers {
		if l.Integers {
			d.caches = append(d.caches, cache{number: d.allotCache(d.Keys)})
		} else {
			d.caches = append(d.caches, cache{floats: d.allot(d.Tokens * 2 * d.Keys)})
		}
	}
	d.known, d.odds = make([]uint32, 0, d.Tokens), make([]float32, d.Vocabulary)
	d.reserve(host)
}

// remember reads tokens with which later texts will begin.
func (d *decoder) remember(tokens []uint32) {
	d.readFrom(sharedLength(d.known, tokens), tokens)
}

// predict returns the logit of each token that might follow these. They are good until the next call.
func (d *decoder) predict(tokens []uint32) []float32 {
	if logits := d.follow(tokens); !d.fetched {
		d.host.Fetch(d.odds, logits)
		d.fetched = true
	}
	return d.odds
}

// best returns the likeliest token to follow these, and the first of equals. If any are allowed, it is one of those.
func (d *decoder) best(tokens, allowed []uint32) uint32 {
	if len(allowed) == 0 {
		d.host.Highest(d.wide.rows(1, 1), d.follow(tokens))
		d.host.FetchIDs(d.choice[:], d.wide.rows(1, 1))
		return d.choice[0]
	}
	logits, best := d.predict(tokens), allowed[0]
	for _, token := range allowed {
		if logits[token] > logits[best] {
			best = token
		}
	}
	return best
}

// follow returns where the workspace has the logits after these tokens.
func (d *decoder) follow(tokens []uint32) workspace.Rows {
	logits := d.logits.rows(1, d.Vocabulary)
	if !d.predicted || !slices.Equal(d.known, tokens) {
		last := d.readFrom(sharedLength(d.known, tokens[:len(tokens)-1]), tokens)
		d.host.Normalize(last, last, workspace.Rows{}, d.LastNorm)
		d.host.Linear(logits, last, d.Output, tensor.Identity)
		d.predicted = true
	}
	return logits
}

// readFrom reads the tokens after so many that are known, and returns the state of the last.
func (d *decoder) readFrom(shared int, tokens []uint32) (last workspace.Rows) {
	inRuns(len(tokens)-shared, mostAtOnce, func(start, end int) { last = d.read(tokens[shared+start:shared+end], shared+start) })
	d.known, d.predicted, d.fetched = append(d.known[:shared], tokens[shared:]...), false, false
	return last
}

func sharedLength(a, b []uint32) (n int) {
	for n < len(a) && n < len(b) && a[n] == b[n] {
		n++
	}
	return n
}

// read takes tokens that begin at a position through the layers, and returns the state of the last.
func (d *decoder) read(tokens []uint32, position int) workspace.Rows {
	h, state := d.host, d.state.rows(len(tokens), d.Width)
	d.lookUp(state, tokens, d.Words, d.wide)
	for i := range d.Layers {
		l := &d.Layers[i]
		projected, wanted := d.project(l, state, position), state.Len()
		if i == len(d.Layers)-1 { // Nothing reads the other tokens' last states.
			wanted = 1
		}
		state = state.Slice(state.Len()-wanted, state.Len())
		mixed, change := d.normed.rows(wanted, d.Queries), d.wide.rows(wanted, d.Width)
		d.attend(i, mixed, projected, position)
		h.Linear(change, mixed, l.Mix, tensor.Identity)

		normed, inner := d.normed.rows(wanted, d.Width), d.wide.rows(wanted, d.Inner)
		h.Normalize(normed, state, change, l.FeedNorm)
		h.Gated(inner, normed, l.Gate, l.Up, d.Activation)
		h.Linear(normed, inner, l.Down, tensor.Identity)
		h.Add(state, normed)
	}
	return state
}

// project returns the state's queries, keys and values, side by side.
func (d *decoder) project(l *layer, state workspace.Rows, position int) workspace.Rows {
	h, size := d.host, d.Attention.HeadSize
	normed, projected := d.normed.rows(state.Len(), d.Width), d.wide.rows(state.Len(), d.Queries+2*d.Keys)
	h.Normalize(normed, state, workspace.Rows{}, l.AttentionNorm)
	h.Linear(projected, normed, l.Project, tensor.Identity)
	if l.QueryNorm != nil {
		h.NormalizeHeads(projected.Columns(0, d.Queries), size, *l.QueryNorm)
		h.NormalizeHeads(projected.Columns(d.Queries, d.Queries+d.Keys), size, *l.KeyNorm)
	}
	if !l.Unturned {
		h.Rotate(projected.Columns(0, d.Queries+d.Keys), size, d.Turns, position)
	}
	return projected
}

// attend adds the keys and values to a layer's cache, and fills mixed for as many of the last queries as it has rows.
func (d *decoder) attend(layer int, mixed, projected workspace.Rows, position int) {
	h, own, end := d.host, d.caches[layer], position+projected.Len()
	queries, both := projected.Slice(projected.Len()-mixed.Len(), projected.Len()).Columns(0, d.Queries), projected.Columns(d.Queries, d.Queries+2*d.Keys)
	if d.Layers[layer].Integers {
		h.Store(own.number, position, both.Columns(0, d.Keys), both.Columns(d.Keys, 2*d.Keys))
		h.Recall(mixed, queries, workspace.Recalling{Cache: own.number, Keys: end, Scale: d.Attention.Scale, Causal: true})
		return
	}
	all := own.floats.rows(end, 2*d.Keys)
	h.Copy(all.Slice(position, end), both)
	h.Attend(mixed, queries, all.Columns(0, d.Keys), all.Columns(d.Keys, 2*d.Keys), d.Attention)
}
