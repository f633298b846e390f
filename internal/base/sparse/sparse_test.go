package sparse

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"capline/internal/base/image"
)

func saved(t *testing.T, visit func(*image.Image)) []byte {
	var out bytes.Buffer
	if err := image.Capture("", visit)(&out); err != nil {
		t.Fatal(err)
	}
	return out.Bytes()
}

func TestATableActsAsAnArrayWouldAndIsStoredByItsCounts(t *testing.T) {
	for seed := range uint64(200) {
		random, table, array := rand.New(rand.NewPCG(seed, 1)), new(Table[uint32]), []uint32(nil)
		span, steps := 1+random.IntN(1<<random.IntN(17)), random.IntN(1<<random.IntN(13))
		for range steps {
			key, count := random.IntN(span), random.Uint32N(3)
			array = append(array, make([]uint32, max(0, key+1-len(array)))...)
			if random.IntN(2) == 0 {
				table.Set(uint32(key), count)
				array[key] = count
			} else {
				table.Add(uint32(key), count)
				array[key] += count
			}
		}
		if len(table.dense) > steps*slotsForEntry {
			t.Fatalf("seed %d: %d numbers have %d slots", seed, steps, len(table.dense))
		}
		want, loaded, earlier := saved(t, table.Visit), new(Table[uint32]), new(Table[uint32])
		asArray := saved(t, func(im *image.Image) { image.Table(im, &array, image.Int) })
		if err := errors.Join(image.Load(bytes.NewReader(want), "", loaded.Visit), image.Load(bytes.NewReader(asArray), "", earlier.LoadArray)); err != nil {
			t.Fatal(err)
		} else if len(want) > 8+(slotsForEntry+4)*steps {
			t.Fatalf("seed %d: %d numbers take %d bytes", seed, steps, len(want))
		}
		for _, table := range []*Table[uint32]{table, loaded, earlier} {
			var keys, wantKeys []uint32
			for key := range table.All() {
				keys = append(keys, key)
			}
			for key, count := range array {
				if got := table.Get(uint32(key)); got != count {
					t.Fatalf("seed %d: %d has %d, want %d", seed, key, got, count)
				} else if count > 0 {
					wantKeys = append(wantKeys, uint32(key))
				}
			}
			if !slices.Equal(keys, wantKeys) || table.Span() != len(array) {
				t.Fatalf("seed %d: the table lists other numbers than the array", seed)
			}
		}
	}
}
