package sparse

import (
	"bytes"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"capline/internal/base/image"
)

func TestAMapActsAndIsStoredAsGosOwn(t *testing.T) {
	for seed := range uint64(200) {
		random, want := rand.New(rand.NewPCG(seed, 2)), map[uint32]uint32{}
		var m, loaded Map[uint32, uint32]
		span := 1 + random.Uint32N(1<<random.IntN(12))
		for step := range random.Uint32N(1 << random.IntN(13)) {
			if key := random.Uint32N(span); random.IntN(3) == 0 {
				m.Delete(key)
				delete(want, key)
			} else {
				m.Set(key, step)
				want[key] = step
			}
		}
		stored, clone := saved(t, func(im *image.Image) { m.Visit(im, image.Int) }), m.Clone()
		if !bytes.Equal(stored, saved(t, func(im *image.Image) { image.Map(im, &want, image.Int) })) {
			t.Fatalf("seed %d: it is stored otherwise", seed)
		} else if err := image.Load(bytes.NewReader(stored), "", func(im *image.Image) { loaded.Visit(im, image.Int) }); err != nil {
			t.Fatal(err)
		}
		m.Set(0, math.MaxUint32)
		for _, m := range []*Map[uint32, uint32]{&clone, &loaded} {
			if !slices.Equal(m.Keys(), slices.Sorted(maps.Keys(want))) || m.Len() != len(want) {
				t.Fatalf("seed %d: it has other keys", seed)
			}
			for key := uint32(math.MaxUint32); key != span; key++ {
				value, found := m.Lookup(key)
				if wantValue, wantFound := want[key]; value != wantValue || found != wantFound {
					t.Fatalf("seed %d: %d has %d and %v, want %d and %v", seed, key, value, found, wantValue, wantFound)
				}
			}
		}
	}
}

func TestAStoredMapWithTheHighestKeyIsRefused(t *testing.T) {
	stored := saved(t, func(im *image.Image) { image.Map(im, &map[uint32]uint32{math.MaxUint32: 1}, image.Int) })
	if image.Load(bytes.NewReader(stored), "", func(im *image.Image) { new(Map[uint32, uint32]).Visit(im, image.Int) }) == nil {
		t.Error("it was loaded")
	}
}
