package kernels

import (
	"capline/guest/tensor"
	"capline/guest/workspace"
	"capline/internal/worker/gpu/ptx"
)

// A product multiplies rounded rows by weights as the data has them: a word of a panel is just what a lane of a
// tensor core wants. A warp takes 32 outputs in each of its slots, for some tokens. A slot is a panel: two
// neighbours, or one of the gate and one of the second matrix.
//
// A thin product has few tokens, so the memory bounds it. Its warps share the steps, since sums of integers have no order.
type product struct {
	bits, tokens                  int
	gated, grouped, aligned, thin bool
	then                          tensor.Activation
}

const (
	// A panel has a line for its biases, one for each group's scales, and stepLines for each step.
	lineBytes, stepLines = 4 * tensor.Panel, stepBytes / 4
	panelStepBytes       = stepLines * lineBytes
	thinWarps            = 8
)

func (q *Queue) planProduct(s *Step) kernel {
	p := product{bits: int(s.Bits), tokens: 64, gated: s.Kind == workspace.Gated, grouped: s.Parts[0].From.Width > int(s.Group), aligned: s.aligned(), then: s.Then}
	rows, _ := s.rows()
	p.thin = rows <= 64 && !p.grouped
	if p.thin {
		p.tokens = 32
		if rows <= 8 {
			p.tokens = 8
		}
		return p
	}
	// Running outputs take registers, and a large tile may leave multiprocessors idle.
	if grid := p.grid(rows, s.Parts[0].To.Width); p.grouped || p.bits == 16 || grid[0]*grid[1] < 3*q.processors/2 {
		p.tokens = 32
	}
	return p
}

func (p product) grid(rows, outputs int) [3]int {
	switch panels := count(outputs, tensor.Panel); {
	case p.thin:
		return [3]int{count(rows, p.tokens), 2 * panels, 1}
	case p.gated:
		return [3]int{count(rows, 2*p.tokens), panels, 1}
	default:
		return [3]int{count(rows, 2*p.tokens), count(panels, 2), 1}
	}
}

func (p product) launch(q *Queue, s *Step) {
	l, outputs := q.layOut(s), s.Parts[0].To.Width
	bytes, gainBytes := int(s.Matrix().Bytes(l.inputs, outputs)), 4*l.inputs
	first := q.alignedData(s, s.Offset, bytes, forMatrix)
	second := first
	if p.gated {
		second = q.alignedData(s, s.Up, bytes, forUpMatrix)
	}
	q.start(p, nil, p.grid(l.rows, outputs), l.rounded, l.scales, l.places, l.padded, l.rows, outputs,
		first+uint64(gainBytes), second+uint64(gainBytes), (bytes-gainBytes)/count(outputs, tensor.Panel), l.groups, int(s.Group*s.Bits/8/stepBytes))
}

// A productWriter has the registers of a product. A tile is 8 tokens.
type productWriter struct {
	product
	k            *ptx.Kernel
	slots, tiles int

	rounded, scales, places, padded, rows, width, steps, groupSteps reg
	// top is the block's first row, token the warp's first within the block, and t the lane's number in its group of four.
	top, token, t reg
	// four says which four outputs of a panel are the lane's.
	four reg
	// For each slot, these are its panel's number and address, and the address of its weights.
	panels, heads, weights []reg
	// sums has a tensor core's result for each half of a slot's four outputs, and each tile.
	sums [][]reg
	// outputs has four numbers for each slot and each of the lane's tokens.
	outputs [][][]reg
}

func (p product) write(k *ptx.Kernel) {
	w := productWriter{product: p, k: k, slots: 2, tiles: p.tokens / 8, t: k.Thread().Rem(4)}
	k.Param(ptx.Pointer) // The rows are no longer in parts.
	w.rounded, w.scales, w.places = k.Param(ptx.Pointer), k.Param(ptx.Pointer), k.Param(ptx.Pointer)
	w.padded, w.rows, w.width = k.Param(ptx.Int), k.Param(ptx.Int), k.Param(ptx.Int)
	matrices, panelBytes, groups := []reg{k.Param(ptx.Pointer), k.Param(ptx.Pointer)}, k.Param(ptx.Int), k.Param(ptx.Int)
	w.groupSteps = k.Param(ptx.Int)
	w.steps = groups.Mul(w.groupSteps)

	w.four = w.chooseWork().Mul(8).Add(k.Thread().Rem(warp).Div(4))
	last := w.width.Sub(1).Div(tensor.Panel)
	w.heads = ptx.Each(w.slots, func(s int) reg { return matrices[s].At(w.panels[s].Min(last), panelBytes) })
	w.weights = ptx.Each(w.slots, func(s int) reg { return w.heads[s].At(groups.Add(1), lineBytes) })
	w.sums = ptx.Each(w.slots*2*w.tiles, func(int) []reg { return k.Vars(4, ptx.Int, 0) })
	if p.thin {
		w.writeThin()
	} else {
		w.writeStaged()
	}
}

// chooseWork sets the warp's rows and panels, and returns which half of those is its own.
func (w *productWriter) chooseWork() (side reg) {
	x, y, own := w.k.Block("x"), w.k.Block("y"), w.k.Thread().Div(warp)
	if w.thin {
		w.top, w.token, w.panels = x.Mul(w.tokens), w.k.Var(ptx.Int, 0), []reg{y.Div(2), y.Div(2)}
		if !w.gated {
			w.slots = 1
		}
		return y.Rem(2)
	}
	w.top, w.token, w.panels = x.Mul(2*w.tokens), own.Div(2).Mul(w.tokens), []reg{y, y}
	if !w.gated {
		w.panels = []reg{y.Mul(2), y.Mul(2).Add(1)}
	}
	return own.Rem(2)
}

// step takes, for each slot, four lines of four outputs, and for each tile four words of a token.
func (w *productWriter) step(lines [][][]reg, words [][]reg) {
	if w.bits == 16 {
		w.stepOfWords(lines, words)
		return
	}
	for half := range 2 {
		for m := range 2 * w.slots {
			a := ptx.Each(4, func(i int) reg { return lines[m/2][2*half+i/2][m%2*2+i%2].Xor(0x80808080) })
			for n := range w.tiles {
				w.k.Product(w.sums[m*w.tiles+n], a, words[n][2*half:][:2], "s8.s8")
			}
		}
	}
}

func (w *productWriter) stepOfWords(lines [][][]reg, words [][]reg) {
	for m := range 2 * w.slots {
		for n := range w.tiles {
			var a, b [2][]reg
			for plane, which := range []int{0x6420, 0x7531} {
				a[plane] = ptx.Each(4, func(i int) reg { return lines[m/2][i/2*2][m%2*2+i%2].Bytes(lines[m/2][i/2*2+1][m%2*2+i%2], which) })
				b[plane] = ptx.Each(2, func(i int) reg { return words[n][2*i].Bytes(words[n][2*i+1], which) })
			}
			for i, more := range wordProduct(w.k, [][2][]reg{a}, [][2][]reg{b}) {
				sum := w.sums[m*w.tiles+n][i]
				sum.Set(sum.Add(more))
			}
		}
	}
}

// ownRow is the first of the lane's two rows in the first tile.
func (w *productWriter) ownRow() reg { return w.top.Add(w.token).Add(w.t.Mul(2)) }

func (w *productWriter) beginOutputs() {
	w.outputs = ptx.Each(w.slots, func(s int) [][]reg {
		biases := w.heads[s].At(w.four, 16).Load(ptx.Float, 4, 0)
		return ptx.Each(2*w.tiles, func(int) []reg { return ptx.Each(4, func(j int) reg { return w.k.Var(ptx.Float, biases[j]) }) })
	})
}

// endGroup scales the sums into the outputs, and clears them.
func (w *productWriter) endGroup(group reg) {
	columns := ptx.Each(w.slots, func(s int) []reg { return w.heads[s].At(group, lineBytes).At(w.four, 16).Load(ptx.Float, 4, lineBytes) })
	scales := w.scales.At(group.Mul(w.padded).Add(w.ownRow()), 4)
	for n := range w.tiles {
		for e, scale := range scales.Load(ptx.Float, 2, 32*n) {
			for i := range 4 * w.slots {
				s, j := i/4, i%4
				sum, out := w.sums[(2*s+j/2)*w.tiles+n][j%2*2+e], w.outputs[s][2*n+e][j]
				out.Set(clean(sum.Float().Fma(scale.Mul(columns[s][j]), out)))
				sum.Set(0)
			}
		}
	}
}

func (w *productWriter) finish() {
	if !w.grouped {
		w.beginOutputs()
		w.endGroup(w.k.Var(ptx.Int, 0))
	}
	own := w.ownRow()
	for i := range 2 * w.tiles {
		row := own.Add(i/2*8 + i%2)
		to := w.places.At(row, 8).Load(ptx.Pointer, 1, 0)[0]
		for s := 0; s < w.slots && (s == 0 || !w.gated); s++ {
			storeFour(to, w.panels[s].Mul(tensor.Panel).Add(w.four.Mul(4)), w.width, row.Lt(w.rows), w.aligned, ptx.Each(4, func(j int) reg {
				x := activate(w.k, w.then, w.outputs[s][i][j])
				if w.gated {
					return clean(x.Mul(w.outputs[1][i][j]))
				}
				return x
			}))
		}
	}
}

func (w *productWriter) writeThin() {
	k, atOnce := w.k, 4/w.slots
	k.Threads = thinWarps * warp
	own := k.Thread().Div(warp)
	k.For(own, w.steps, thinWarps*atOnce, func(first reg) {
		lines, words := make([][][][]reg, atOnce), make([][][]reg, atOnce)
		for u := range atOnce {
			i := first.Add(thinWarps * u)
			exists := i.Lt(w.steps)
			lines[u] = ptx.Each(w.slots, func(s int) [][]reg {
				at := w.weights[s].At(i, panelStepBytes).At(w.t, 4*lineBytes).At(w.four, 16)
				return ptx.Each(4, func(line int) []reg { return at.LoadIf(exists, 0, ptx.Int, 4, line*lineBytes) })
			})
			at := w.rounded.At(i.Mul(w.padded).Add(w.top), stepBytes).At(k.Thread().Rem(warp), 16)
			words[u] = ptx.Each(w.tiles, func(n int) []reg { return at.LoadIf(exists, 0, ptx.Int, 4, n*8*stepBytes) })
		}
		for u := range atOnce {
			w.step(lines[u], words[u])
		}
	})
	// The first warp adds up the sums of all, a few at a time.
	const sumBytes, mostSums = 16 * thinWarps * warp, 8
	shares := k.Shared(min(len(w.sums), mostSums)*sumBytes).At(k.Thread(), 16)
	for first := 0; first < len(w.sums); first += mostSums {
		sums := w.sums[first:min(first+mostSums, len(w.sums))]
		k.Barrier()
		for i, sum := range sums {
			shares.Store(i*sumBytes, sum...)
		}
		k.Barrier()
		k.If(own.Eq(0), func() {
			for i, sum := range sums {
				for other := 1; other < thinWarps; other++ {
					for j, share := range shares.Load(ptx.Int, 4, i*sumBytes+16*other*warp) {
						sum[j].Set(sum[j].Add(share))
					}
				}
			}
		})
	}
	k.If(own.Eq(0), w.finish)
}

// writeStaged keeps some steps in shared memory, and fetches the next into the stage that was last spent.
// A stage has a step of both panels, and then of the block's rows.
func (w *productWriter) writeStaged() {
	k := w.k
	k.Threads = 4 * warp
	stageBytes := 2*panelStepBytes + 2*w.tokens*stepBytes
	stages := min(4, ptx.MaxShared/stageBytes)
	memory, fetch := k.Shared(stages*stageBytes), w.fetcher()
	for i := range stages - 1 {
		fetch(k.Var(ptx.Int, i), memory.Add(i*stageBytes), func() {})
	}
	if w.grouped {
		w.beginOutputs()
	}
	last := memory.Add((stages - 1) * stageBytes)
	now, spent := k.Var(ptx.Int, memory), k.Var(ptx.Int, last)
	k.For(0, w.steps, 1, func(i reg) {
		k.Await(stages - 2)
		k.Barrier()
		weights, inputs := now.At(w.t, 4*lineBytes).At(w.four.Xor(w.t.Mul(2)), 16), now.At(w.token, stepBytes).At(k.Thread().Rem(warp), 16)
		lines := ptx.Each(2, func(s int) [][]reg {
			return ptx.Each(4, func(line int) []reg { return weights.Load(ptx.Int, 4, s*panelStepBytes+line*lineBytes) })
		})
		words := ptx.Each(w.tiles, func(n int) []reg { return inputs.Load(ptx.Int, 4, 2*panelStepBytes+n*8*stepBytes) })
		fetch(i.Add(stages-1), spent, func() { w.step(lines, words) })
		spent.Set(now)
		now.Set(memory.Where(now.Eq(last), now.Add(stageBytes)))
		if w.grouped {
			k.If(i.Add(1).Rem(w.groupSteps).Eq(0), func() { w.endGroup(i.Div(w.groupSteps)) })
		}
	})
	w.finish()
	k.Await(0)
}

// fetcher returns what fetches each step in turn into a stage, and does other work meanwhile.
// Past the last step it fetches that again, which saves a branch.
func (w *productWriter) fetcher() func(step, stage reg, meanwhile func()) {
	k, thread := w.k, w.k.Thread()
	sources := []reg{w.weights[0].At(thread, 16), w.weights[1].At(thread, 16), w.rounded.At(w.top, stepBytes).At(thread, 16)}
	// Each four lines are shuffled in their own way, so that the lanes read different banks.
	shuffled := ptx.Each(panelStepBytes/16/k.Threads, func(n int) reg {
		piece := thread.Add(n * k.Threads)
		return piece.Xor(piece.Div(64).Mul(2)).Mul(16)
	})
	return func(step, stage reg, meanwhile func()) {
		var lands []func()
		for n, place := range shuffled {
			for s := range 2 {
				lands = append(lands, stage.Add(place).Fetch(s*panelStepBytes, sources[s], 16*n*k.Threads))
			}
		}
		for at := 0; at < 2*w.tokens*stepBytes; at += 16 * k.Threads {
			lands = append(lands, stage.At(thread, 16).Fetch(2*panelStepBytes+at, sources[2], at))
		}
		k.Commit()
		onward := k.Var(ptx.Int, stepBytes).Where(step.Add(1).Lt(w.steps), 0)
		for i, times := range []operand{tensor.Panel, tensor.Panel, w.padded} {
			sources[i].Set(sources[i].At(onward, times))
		}
		meanwhile()
		for _, land := range lands {
			land()
		}
	}
}
