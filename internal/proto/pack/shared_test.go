package pack_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"iter"
	"math/rand/v2"
	"slices"
	"testing"

	"capline/internal/base/blob"
	"capline/internal/base/must"
	"capline/internal/proto/ident"
	"capline/internal/proto/pack"
	"capline/internal/proto/spec"
)

// A stepped store calls pause before each request.
type stepped struct {
	blob.Store
	pause func()
	// deleted has the prefixes that it was told to delete.
	deleted *[]string
}

func (s stepped) Create(ctx context.Context, key string, data []byte) error {
	s.pause()
	return s.Store.Create(ctx, key, data)
}

func (s stepped) ReadAt(ctx context.Context, key string, p []byte, off int64) error {
	s.pause()
	return s.Store.ReadAt(ctx, key, p, off)
}

func (s stepped) Delete(ctx context.Context, key string) error {
	s.pause()
	return s.Store.Delete(ctx, key)
}

func (s stepped) List(ctx context.Context, prefix string) iter.Seq2[blob.Info, error] {
	s.pause()
	return s.Store.List(ctx, prefix)
}

func (s stepped) DeletePrefix(ctx context.Context, prefix string) error {
	s.pause()
	*s.deleted = append(*s.deleted, prefix)
	return s.Store.DeletePrefix(ctx, prefix)
}

func TestNoJobJoinsACopyThatIsRemovedInAnyOrderOfRequests(t *testing.T) {
	ctx, store := t.Context(), must.Get(blob.Open(t.TempDir()))
	outcomes := map[bool]int{}
	for seed := range uint8(120) {
		index, first, second := ident.Hash{1, seed}, ident.Job{1, seed}, ident.Job{2, seed}
		old := must.Get(pack.JoinCopy(ctx, store, first, index))
		var joined pack.DataHome
		var deleted []string
		var actors []func() (bool, bool)
		for _, act := range []func(blob.Store) error{
			func(s blob.Store) error { return old.Copy.Leave(ctx, s, first) },
			func(s blob.Store) (err error) {
				if joined, err = pack.JoinCopy(ctx, s, second, index); err != nil {
					joined, err = pack.JoinCopy(ctx, s, second, index)
				}
				return err
			},
		} {
			step, _ := iter.Pull(func(yield func(bool) bool) { must.Get(0, act(stepped{store, func() { yield(true) }, &deleted})) })
			actors = append(actors, step)
		}
		for dice := rand.New(rand.NewPCG(uint64(seed), 0)); len(actors) > 0; {
			turn := dice.IntN(len(actors))
			if _, more := actors[turn](); !more {
				actors = slices.Delete(actors, turn, turn+1)
			}
		}
		if outcomes[joined.Copy == old.Copy]++; slices.Contains(deleted, joined.Copy.Folder()) {
			t.Fatalf("seed %d: a job's copy was removed", seed)
		}
	}
	if len(outcomes) < 2 {
		t.Errorf("the copy was shared so often: %v", outcomes)
	}
}

func TestDataHasOneNameHoweverItIsHashed(t *testing.T) {
	const part = spec.DataPartBytes
	all := make([]byte, 3*part)
	must.Get(rand.NewChaCha8([32]byte{}).Read(all))
	for _, size := range []int{1, part / 2, part - 1, part, part + 1, 5 * part / 2, 3 * part} {
		content := all[:size]
		var want pack.Index
		for chunk := range slices.Chunk(content, part) {
			want = append(want, sha256.Sum256(chunk))
		}
		data, index, err := pack.IndexData(bytes.NewReader(content))
		if err != nil || data != (spec.Data{SHA256: sha256.Sum256(content), Bytes: uint64(size), Index: sha256.Sum256(want.Encode())}) || !slices.Equal(index, want) {
			t.Errorf("%d bytes are named %v: %v", size, data, err)
		}
		for held, whole := range map[int]bool{size: true, size - 1: false} {
			if must.Get(pack.HashParts(t.Context(), bytes.NewReader(all[:held]), data, 0)).IsOf(data) != whole {
				t.Errorf("%d of %d bytes are misjudged", held, size)
			}
		}
	}
}

func BenchmarkData(b *testing.B) {
	content := bytes.Repeat([]byte("weights."), 32<<20)
	data, _, _ := pack.IndexData(bytes.NewReader(content))
	for name, hash := range map[string]func(){
		"SHA256":    func() { sha256.Sum256(content) },
		"IndexData": func() { _, _, _ = pack.IndexData(bytes.NewReader(content)) },
		"HashParts": func() { must.Get(pack.HashParts(b.Context(), bytes.NewReader(content), data, 0)) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.SetBytes(int64(len(content))); b.Loop(); {
				hash()
			}
		})
	}
}
