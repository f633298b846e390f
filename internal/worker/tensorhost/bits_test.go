package tensorhost

import (
	"crypto/sha256"
	"encoding/hex"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"capline/guest/tensor"
	"capline/internal/worker/tensorhost/vector"
	"capline/internal/worker/tensorop"
)

func TestEverySetPassesTheSelfTest(t *testing.T) {
	for _, set := range vector.Sets() {
		if err := SelfTest(set); err != nil {
			t.Error(err)
		}
	}
	faulty := *vector.Sets()[0]
	faulty.GELU = faulty.GELUTanh
	if SelfTest(&faulty) == nil {
		t.Error("a set with a slightly wrong loop passes")
	}
}

// A trial is one operation with arguments that a hostile module might choose. It makes no float by arithmetic, so it
// is the same on every architecture.
type trial struct {
	*rand.Rand
	memory, data []float32
	// used is how much of the memory has been given to rows.
	used int
}

var awkward = []uint32{
	0, 1 << 31, 1, 0x807fffff, 0x00800000, 0x7f7fffff, 0xff7fffff, 0x7f800000, 0xff800000, 0x7fc00000, 0xffc00001, 0x7f800001, 0xffa00000, 0x3f000000,
}

const trialMemory, trialData = 48 << 10, 32 << 10

func (c *trial) fill(numbers []float32) {
	exponent, spread, rarity := pick[uint32](c.Rand, 122, 122, 122, 0, 55, 185), pick[uint32](c.Rand, 1, 8, 8, 69), pick(c.Rand, 3, 300, 1<<30, 1<<30)
	for i := range numbers {
		bits := c.Uint32()&0x807fffff | (exponent+c.Uint32N(spread))<<23
		if c.IntN(rarity) == 0 {
			bits = pick(c.Rand, awkward...)
		}
		numbers[i] = math.Float32frombits(bits)
	}
}

// odd returns n, or now and then something else.
func (c *trial) odd(n int) int {
	if c.IntN(40) > 0 {
		return n
	}
	return pick(c.Rand, 0, -1, -n, n-1, n+1, 2*n, n+64, 1<<16, 1<<24, math.MaxInt32, math.MaxInt, math.MaxInt/4+1, math.MinInt)
}

// rows are laid from the end of the memory down, so that the first lie against its guard.
func (c *trial) rows(count, width int) tensor.Rows {
	pitch := width + pick(c.Rand, 0, 0, 1, 16)
	c.used += (count-1)*pitch + width
	start := min(max(len(c.memory)-c.odd(c.used), 0), len(c.memory))
	return tensor.Rows{Data: c.memory[start:], Count: c.odd(count), Width: c.odd(width), Pitch: c.odd(pitch)}
}

// offset puts so many bytes against the guard of the data.
func (c *trial) offset(bytes int) uint64 { return uint64(c.odd(4*len(c.data) - bytes)) }

func (c *trial) operate(h *Host) {
	rows, width := 1+c.IntN(14), pick(c.Rand, 2, 30, 64, 96, 128, 200)
	shapes := [][2]int{{rows, width}, {rows, width}, {rows, width}, {1, 1}}
	kind, outputs, size := c.IntN(10), pick(c.Rand, 1, 64, 65, 128), pick(c.Rand, 1, 8, 13, 32)
	switch {
	case kind < 4:
		shapes[0][1] = outputs
	case kind < 6:
		queries, keys := [2]int{rows * pick(c.Rand, 1, 3), size * pick(c.Rand, 2, 4, 6)}, [2]int{3*rows + pick(c.Rand, 0, 90), 2 * size}
		shapes = [][2]int{queries, queries, keys, keys}
	}
	var r [4]tensor.Rows
	for _, i := range c.Perm(len(r)) {
		r[i] = c.rows(shapes[i][0], shapes[i][1])
	}
	m := tensor.Matrix{Bits: pick(c.Rand, 8, 16), Rotation: pick(c.Rand, 0, 64, 128)}
	m.Group = max(m.Rotation, lanes) * pick(c.Rand, 1, 2)
	m = tensor.Matrix{Offset: c.offset(int(m.Bytes(width, outputs))), Bits: c.odd(m.Bits), Group: c.odd(m.Group), Rotation: c.odd(m.Rotation)}
	switch then := tensor.Activation(c.odd(c.IntN(len(curves)))); kind {
	case 0, 1, 2:
		h.Linear(r[0], r[1], m, then)
	case 3:
		h.Gated(r[0], r[1], tensor.Matrix{Offset: uint64(c.odd(4)), Bits: m.Bits, Group: c.odd(m.Group), Rotation: m.Rotation}, m, then)
	case 4, 5:
		h.Attend(r[0], r[1], r[2], r[3], tensor.Attention{HeadSize: c.odd(size), Scale: c.data[0], Causal: c.IntN(2) == 0})
	case 6:
		n := tensor.Norm{Offset: c.offset(8 * width), Epsilon: pick(c.Rand, 0, 1e-5, c.data[0]), Centred: c.IntN(2) == 0}
		h.Normalize(r[c.IntN(2)], r[1], pick(c.Rand, r[2], tensor.Rows{}), n)
	case 7:
		h.Rotate(r[0], c.odd(width), c.offset(4*rows*width))
	case 8:
		h.Add(r[0], r[1])
	default:
		ids := slices.Repeat([]uint32{uint32(c.odd(4))}, rows)
		h.Lookup(r[0], ids, tensor.Table{Offset: c.offset(5 * width * m.Bits / 4), Rows: c.odd(5), Bits: 2 * m.Bits})
	}
}

func (c *trial) attendRounded(h *Host) {
	queries, keys, width := pick(c.Rand, 1, 7, 17, 65), 1+c.IntN(14)+pick(c.Rand, 0, 90), pick(c.Rand, 64, 128)
	var r [4]tensor.Rows
	for _, i := range c.Perm(len(r)) {
		r[i] = c.rows([]int{queries, keys}[i/2], width)
	}
	h.Attend(r[0], r[1], r[2], r[3], tensor.Attention{HeadSize: c.odd(pick(c.Rand, 2, 16, 32, 64)), Scale: pick(c.Rand, 1, c.data[0]), Rounded: true})
}

// A bench has a host for each set, whose scratch keeps what earlier trials left there.
type bench struct {
	memory, data []float32
	hosts        []*Host
}

func newBench(t testing.TB) bench {
	b := bench{memory: guarded(t, trialMemory), data: guarded(t, trialData)}
	for _, set := range vector.Sets() {
		b.hosts = append(b.hosts, NewWith(vector.View[byte](b.data), set))
	}
	return b
}

// try runs a trial on every set, and on a host that has run no other. It returns what they all left in the memory.
func (b bench) try(t *testing.T, seed uint64, operate func(*trial, *Host)) (left []uint32, refused tensorop.Misuse) {
	filler := trial{Rand: rand.New(rand.NewPCG(seed, 0))}
	filler.fill(b.memory)
	filler.fill(b.data)
	memory := vector.View[uint32](b.memory)
	before := slices.Clone(memory)
	for i, h := range append([]*Host{New(vector.View[byte](b.data))}, b.hosts...) {
		copy(memory, before)
		misuse := misuseOf(func() { operate(&trial{Rand: rand.New(rand.NewPCG(seed, 1)), memory: b.memory, data: b.data}, h) })
		if i == 0 {
			left, refused = slices.Clone(memory), misuse
		} else if misuse != refused || !slices.Equal(memory, left) {
			t.Fatalf("seed %d: %s differs (%q, %q)", seed, h.set.Name, misuse, refused)
		}
	}
	for i, bits := range left {
		if bits != before[i] && (refused != "" || bits<<1 > 0xff000000 && !slices.Contains(vector.View[uint16](b.data), uint16(bits>>16))) {
			t.Fatalf("seed %d: it made a NaN, or wrote before it refused (%q)", seed, refused)
		}
	}
	return left, refused
}

// misuseOf lets any other panic through.
func misuseOf(operation func()) (misuse tensorop.Misuse) {
	defer func() {
		if reason := recover(); reason != nil {
			var is bool
			if misuse, is = reason.(tensorop.Misuse); !is {
				panic(reason)
			}
		}
	}()
	operation()
	return ""
}

// The digest ties the architectures together.
func TestHostileArgumentsGiveTheSameBitsEverywhere(t *testing.T) {
	checkTrials(t, (*trial).operate, 1000, 7, "36c6e8a91fb55c4e94ace5c0859cb1873f1586a97bfe6751a501c41fc674d669")
	checkTrials(t, (*trial).attendRounded, 300, 4, "5e0d655f7e2c51ff765083422f2dd636a49fbb965678d9c41dfcd7fe90c7a7b6")
}

func checkTrials(t *testing.T, operate func(*trial, *Host), trials, leastOutcomes int, want string) {
	b, digest, outcomes := newBench(t), sha256.New(), map[tensorop.Misuse]int{}
	for seed := range uint64(trials) {
		left, refused := b.try(t, seed, operate)
		digest.Write(vector.View[byte](left))
		digest.Write([]byte(refused))
		outcomes[refused]++
	}
	if len(outcomes) < leastOutcomes || outcomes[""] < trials/2 {
		t.Errorf("the trials are too much alike: %v", outcomes)
	}
	if got := hex.EncodeToString(digest.Sum(nil)); got != want {
		t.Errorf("the results of %s have changed, to %s", tensor.Set, got)
	}
}

func FuzzOperations(f *testing.F) {
	b := newBench(f)
	f.Add(uint64(1) << 40)
	f.Fuzz(func(t *testing.T, seed uint64) {
		_, _ = b.try(t, seed, (*trial).operate)
		_, _ = b.try(t, seed, (*trial).attendRounded)
	})
}

func TestOperandsMustMatchAndNotOverlap(t *testing.T) {
	memory, m, a := make([]float32, 1024), tensor.Matrix{Bits: 8, Group: lanes}, tensor.Attention{HeadSize: lanes}
	h := New(make([]byte, m.Bytes(lanes, lanes)))
	at := func(start int) tensor.Rows { return tensor.Dense(memory[start:], 2, lanes) }
	to, far := at(256), at(768)
	for name, operation := range map[string]func(x tensor.Rows){
		"add":              func(x tensor.Rows) { h.Add(to, x) },
		"linear":           func(x tensor.Rows) { h.Linear(to, x, m, tensor.GELU) },
		"gated":            func(x tensor.Rows) { h.Gated(to, x, m, m, tensor.SiLU) },
		"state":            func(x tensor.Rows) { h.Normalize(to, x, far, tensor.Norm{}) },
		"change":           func(x tensor.Rows) { h.Normalize(to, far, x, tensor.Norm{}) },
		"change and state": func(x tensor.Rows) { h.Normalize(far, to, x, tensor.Norm{}) },
		"queries":          func(x tensor.Rows) { h.Attend(to, x, far, far, a) },
		"keys":             func(x tensor.Rows) { h.Attend(to, far, x, far, a) },
		"values":           func(x tensor.Rows) { h.Attend(to, far, far, x, a) },
	} {
		for _, rows := range []int{1, 3} {
			if got := misuseOf(func() { operation(tensor.Dense(memory, rows, lanes)) }); got != tensorop.ErrShape {
				t.Errorf("%s with %d rows: %q", name, rows, got)
			}
		}
		for start, want := range map[int]tensorop.Misuse{128: "", 129: tensorop.ErrOverlap, 257: tensorop.ErrOverlap, 383: tensorop.ErrOverlap, 384: ""} {
			if got := misuseOf(func() { operation(at(start)) }); got != want {
				t.Errorf("%s at %d: %q, not %q", name, start, got, want)
			}
		}
	}
	clear(memory)
	if got := misuseOf(func() { h.Lookup(to, vector.View[uint32](memory[255:257]), tensor.Table{Rows: 1, Bits: 32}) }); got != tensorop.ErrOverlap {
		t.Errorf("IDs that a lookup would overwrite: %q", got)
	}
}

func TestSeveralCoresGiveTheSameBits(t *testing.T) {
	if len(vector.Sets()) == 1 {
		t.Skip("work enough for several cores takes the portable loops too long")
	}
	random, m := rand.New(rand.NewPCG(1, 1)), tensor.Matrix{Bits: 8, Group: 512, Rotation: 128}
	from, data := gapped(random, 900, 2048), vector.View[byte](normal(random, 1<<18))
	var want []float32
	for _, cores := range []int{1, 2, 5} {
		h := New(data)
		h.UseCores(cores)
		out := make([]float32, from.Count*(from.Width+400))
		normed, hidden, found := tensor.Dense(out[900*400:], 900, 2048), tensor.Dense(out, 900, 200), tensor.Dense(out[900*200:], 100, 200)
		h.Normalize(normed, from, tensor.Rows{}, tensor.Norm{})
		h.Gated(hidden, normed, m, m, tensor.Tanh)
		h.Attend(found, hidden.Slice(0, 100), hidden.Columns(0, 100), hidden.Columns(100, 200), tensor.Attention{HeadSize: 50, Scale: 1e-10, Causal: true})
		if len(h.cores) != cores {
			t.Errorf("it used %d cores of %d", len(h.cores), cores)
		}
		if cores == 1 {
			want = out
		} else if !slices.Equal(out, want) {
			t.Errorf("%d cores differ from one", cores)
		}
	}
}

// A sandbox collects no garbage during a call, which may last for hours.
func TestAnOperationOnSeveralCoresLeavesNoGarbage(t *testing.T) {
	h := New(nil)
	h.UseCores(8)
	if allocations := testing.AllocsPerRun(1000, func() { h.run(&h.norm, 8, 8*workForACore) }); allocations > 0 {
		t.Errorf("it makes %v allocations", allocations)
	}
}
