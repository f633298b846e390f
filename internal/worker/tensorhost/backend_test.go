package tensorhost

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"flag"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"capline/guest/tensor"
	"capline/guest/workspace"
	"capline/internal/lab/tensortrial"
	"capline/internal/worker/tensorhost/vector"
	"capline/internal/worker/tensorop"
)

var moreTrials = flag.Int("trials", 0, "further trials of each kind of operation on a workspace")

func runBatch(t *testing.T, b *Backend, batch []tensorop.Work) (all [][]uint32) {
	t.Helper()
	fetched, _, err := b.Run(context.Background(), batch)
	if err != nil {
		t.Fatal(err)
	}
	for _, numbers := range fetched {
		all = append(all, slices.Clone(vector.View[uint32](numbers)))
	}
	return all
}

// Each document is run alone in a new workspace, then in a batch on every set, and then alone in another's used seat.
func TestNeitherABatchNorASetNorAUsedSeatChangesABit(t *testing.T) {
	for _, kind := range tensortrial.Kinds {
		for seed := range uint64(6 + *moreTrials) {
			trial := tensortrial.New(seed, kind, seed%2 == 1)
			var want [][]uint32
			for _, work := range trial.Batch {
				b := NewBackend(New(trial.Data), &trial.Model)
				want = append(want, runBatch(t, b, []tensorop.Work{work})...)
				b.Close()
			}
			for _, set := range vector.Sets() {
				b := NewBackend(NewWith(trial.Data, set), &trial.Model)
				if got := runBatch(t, b, trial.Batch); !slices.EqualFunc(got, want, slices.Equal) {
					t.Errorf("kind %d, seed %d: a batch on %s differs", kind, seed, set.Name)
				}
				moved := trial.Batch[0]
				moved.Seat = trial.Batch[len(trial.Batch)-1].Seat
				if got := runBatch(t, b, []tensorop.Work{moved}); !slices.Equal(got[0], want[0]) {
					t.Errorf("kind %d, seed %d: a used seat on %s differs", kind, seed, set.Name)
				}
				b.Close()
			}
		}
	}
}

// The digest ties the architectures together.
func TestTheSecondSetIsFrozen(t *testing.T) {
	digest := sha256.New()
	for _, kind := range tensortrial.Kinds {
		for seed := range uint64(16) {
			trial := tensortrial.New(seed, kind, seed%2 == 1)
			b := NewBackend(New(trial.Data), &trial.Model)
			digest.Write(vector.View[byte](slices.Concat(runBatch(t, b, trial.Batch)...)))
			b.Close()
		}
	}
	if got := hex.EncodeToString(digest.Sum(nil)); got != "140315836bbfd9a63c24b58a6f8d66f5a2d69765fe468c28a4e21d8861a53fec" {
		t.Errorf("the results of %s have changed, to %s", workspace.Set, got)
	}
}

// A recalling has all of one Store and one Recall.
type recalling struct {
	queries, keys, values tensor.Rows
	headSize              int
	causal                bool
}

func randomRecalling(random *rand.Rand) recalling {
	size, queries := pick(random, 32, 64, 128, 256), pick(random, 1, 5, 19)
	width, keys := max(size, 64)*pick(random, 1, 2), queries+pick(random, 0, 60, 150, 600)
	return recalling{dense(random, queries, width*pick(random, 1, 2, 3)), dense(random, keys, width), dense(random, keys, width), size, random.IntN(3) > 0}
}

func (r recalling) run(set *vector.Set, cores int, scale float32) tensor.Rows {
	h := NewWith(nil, set)
	h.UseCores(cores)
	local := NewLocal(h)
	defer local.Close()
	w, n, width := &workspace.Host{Imports: local}, len(r.queries.Data), r.keys.Width
	w.Reserve(workspace.Shape{Floats: uint32(2*n + 2*len(r.keys.Data)), Caches: 1, Tokens: uint32(r.keys.Count), Width: uint32(width), HeadSize: uint32(r.headSize)})
	to, queries := workspace.Dense(0, r.queries.Count, r.queries.Width), workspace.Dense(n, r.queries.Count, r.queries.Width)
	keys, values := workspace.Dense(2*n, r.keys.Count, width), workspace.Dense(2*n+len(r.keys.Data), r.keys.Count, width)
	w.Write(queries, r.queries.Data)
	w.Write(keys, r.keys.Data)
	w.Write(values, r.values.Data)
	w.Store(0, 0, keys, values)
	w.Recall(to, queries, workspace.Recalling{Keys: r.keys.Count, Scale: scale, Causal: r.causal})
	got := tensor.Dense(make([]float32, n), r.queries.Count, r.queries.Width)
	w.Fetch(got.Data, to)
	return got
}

// checkDefinition gives the definition only the keys that a query sees, so the hidden ones must have no effect.
func (r recalling) checkDefinition(t *testing.T, set *vector.Set, cores int, scale float32) {
	t.Helper()
	got := r.run(set, cores, scale)
	keys, values := slices.Collect(slices.Chunk(r.keys.Data, r.keys.Width)), slices.Collect(slices.Chunk(r.values.Data, r.keys.Width))
	for i := range got.Count {
		seen := len(keys)
		if r.causal {
			seen -= got.Count - 1 - i
		}
		want := tensortrial.Recall(r.queries.Row(i), keys[:seen], values[:seen], r.headSize, scale)
		if !slices.Equal(vector.View[uint32](got.Row(i)), vector.View[uint32](want)) {
			t.Fatalf("%s: query %d of %d, with %d keys and heads of %d, gave\n%v, not\n%v", set.Name, i, got.Count, seen, r.headSize, got.Row(i), want)
		}
	}
}

func TestRecallKeepsToItsDefinition(t *testing.T) {
	for seed := range uint64(16 + *moreTrials) {
		random := rand.New(rand.NewPCG(seed, 2))
		r := randomRecalling(random)
		if seed%2 == 1 {
			for _, rows := range []tensor.Rows{r.queries, r.keys, r.values} {
				(&trial{Rand: random}).fill(rows.Row(rows.Count - 1 - random.IntN(r.queries.Count)))
			}
		}
		r.checkDefinition(t, vector.Sets()[int(seed/2)%len(vector.Sets())], 1, 0.125)
	}
}

// With equal scores and equal values every weight is the largest, and the sums come closest to overflowing.
func TestRecallOfTheMostKeysOverflowsNoSum(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes 100 MB")
	}
	flat := func(count int, x float32) tensor.Rows {
		return tensor.Dense(slices.Repeat([]float32{x}, count*64), count, 64)
	}
	r := recalling{flat(1, 1), flat(tensor.MaxTokens, 1), flat(tensor.MaxTokens, -3), 64, true}
	r.checkDefinition(t, vector.Sets()[0], 1, 1)
	if got := r.run(vector.Sets()[0], 1, 1).Data[0]; math.Abs(float64(got)+3) > 0.01 {
		t.Errorf("the mean of values that are all -3 is %v", got)
	}
}

func TestRecallIsCloseToAttentionInFloats(t *testing.T) {
	for seed := range uint64(10) {
		r := randomRecalling(rand.New(rand.NewPCG(seed, 3)))
		scale := 1 / root(float32(r.headSize))
		got, want := r.run(vector.Sets()[0], 1, scale), tensor.Dense(make([]float32, len(r.queries.Data)), r.queries.Count, r.queries.Width)
		New(nil).Attend(want, r.queries, r.keys, r.values, tensor.Attention{HeadSize: r.headSize, Scale: scale, Causal: r.causal})
		if off := 1 - 2*dot(got.Data, want.Data)/(dot(got.Data, got.Data)+dot(want.Data, want.Data)); !(off < 2e-4) {
			t.Errorf("seed %d: off by %v", seed, off)
		}
	}
}

func TestRecallOnSeveralCoresGivesTheSameBits(t *testing.T) {
	if len(vector.Sets()) == 1 {
		t.Skip("work enough for several cores takes the portable loops too long")
	}
	random := rand.New(rand.NewPCG(1, 1))
	r := recalling{dense(random, 200, 256), dense(random, 1100, 256), dense(random, 1100, 256), 64, true}
	if !slices.Equal(r.run(vector.Sets()[0], 1, 0.1).Data, r.run(vector.Sets()[0], 3, 0.1).Data) {
		t.Error("three cores differ from one")
	}
}

// Whatever a list holds, the back end refuses it or stays within its own memory. Any other panic fails the test.
func TestASpoiledListIsRefusedOrHarmless(t *testing.T) {
	refused, trials := 0, 150+*moreTrials
	for seed := range uint64(trials) {
		random := rand.New(rand.NewPCG(seed, 4))
		trial := tensortrial.New(seed, pick(random, tensortrial.Kinds...), true)
		ops := trial.Batch[0].Ops
		words := vector.View[uint32](tensorop.AsBytes(ops[len(ops)-2 : len(ops)-1]))
		for range 1 + random.IntN(2) {
			word := &words[random.IntN(len(words))]
			*word = pick(random, 0, 1, *word+1, *word-1, *word*2, *word+64, 1<<24, 1<<31, math.MaxUint32, random.Uint32N(14))
		}
		b := NewBackend(New(trial.Data), &trial.Model)
		if _, _, err := b.Run(context.Background(), trial.Batch); err != nil {
			refused++
		}
		b.Close()
	}
	if refused < trials/10 || refused > trials*9/10 {
		t.Errorf("%d of %d were refused", refused, trials)
	}
}
