package pack_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"

	"capline/internal/base/blob"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/keys"
	"capline/internal/proto/pack"
	"capline/internal/worker/function"
)

var someJob = ident.Job{1, 2, 3, 4, 5}

func recordOf(group uint32) []byte { return fmt.Appendf(nil, "record %0*d", int(group%7), group) }

func build(first, groups uint32) []byte {
	return pack.Build(nil, someJob, first, groups, func(dst []byte, group uint32) []byte { return append(dst, recordOf(group)...) })
}

func lookUp(l pack.Layout, data []byte, group uint32) ([]byte, error) {
	entry, err := l.Entry(l.Offsets(group).Of(data))
	if err != nil {
		return nil, err
	}
	return l.Record(group, entry.Of(data))
}

func TestEveryRecordIsFoundByTwoRanges(t *testing.T) {
	data := build(100, 50)
	layout, err := pack.Verify(data)
	if want := (pack.Layout{Job: someJob, First: 100, Groups: 50, Size: uint32(len(data))}); err != nil || layout != want {
		t.Fatalf("got %+v, %v; want %+v", layout, err, want)
	}
	for group := uint32(100); group < 150; group++ {
		if record, err := lookUp(layout, data, group); err != nil || !bytes.Equal(record, recordOf(group)) {
			t.Errorf("group %d: got %q, %v", group, record, err)
		}
	}
}

func TestNoFlippedBitYieldsAWrongRecord(t *testing.T) {
	data := build(3, 9)
	layout, _ := pack.Verify(data)
	for bit := range 8 * len(data) {
		damaged := bytes.Clone(data)
		damaged[bit/8] ^= 1 << (bit % 8)
		if got, err := pack.Verify(damaged); err == nil && got == layout {
			t.Errorf("bit %d: the pack passes as the same one", bit)
		}
		for group := uint32(3); group < 12; group++ {
			if record, err := lookUp(layout, damaged, group); err == nil && !bytes.Equal(record, recordOf(group)) {
				t.Errorf("bit %d: group %d reads as %q", bit, group, record)
			}
		}
	}
}

func TestAPackThatIsCutShortOrPaddedIsRefused(t *testing.T) {
	data := build(0, 5)
	for size := range len(data) {
		if _, err := pack.Verify(data[:size]); !errors.Is(err, pack.ErrDamaged) {
			t.Errorf("%d of %d bytes: got %v", size, len(data), err)
		}
	}
	if _, err := pack.Verify(append(data, 0)); !errors.Is(err, pack.ErrDamaged) {
		t.Errorf("one byte more: got %v", err)
	}
}

func TestAnotherPackInAPacksPlaceIsNoticed(t *testing.T) {
	layout, _ := pack.Verify(build(70, 5))
	if _, err := lookUp(layout, build(77, 5), 70); !errors.Is(err, pack.ErrDamaged) {
		t.Errorf("got %v", err)
	}
}

func TestTheLargestGroupFitsARecord(t *testing.T) {
	if largest := keys.RecordBound(function.MaxGroupPlaintext); largest > pack.MaxRecord {
		t.Errorf("the largest sealed group has %d bytes, and a record %d", largest, pack.MaxRecord)
	}
}

func manifestOf(packs ...[]byte) *pack.Manifest {
	m := &pack.Manifest{Job: someJob, Terms: job.Terms{Cap: 1, Checks: 1, Weight: 1}, Nonce: ident.Hash{9}}
	for _, data := range packs {
		layout, _ := pack.Verify(data)
		m.Packs = append(m.Packs, pack.Ref{Hash: sha256.Sum256(data), Size: layout.Size, Groups: layout.Groups})
		m.Terms.Groups += layout.Groups
	}
	return m
}

func TestUnknownVersionsAreRefusedByName(t *testing.T) {
	data := build(0, 1)
	data[7] = 5
	_, packErr := pack.Verify(data)
	manifest := []byte(`{"format":"capline-manifest","version":5,"packs":"elsewhere"}`)
	_, manifestErr := pack.DecodeManifest(manifest, sha256.Sum256(manifest))
	for _, err := range []error{packErr, manifestErr} {
		if err == nil || !strings.Contains(err.Error(), "version 5") {
			t.Errorf("got %v", err)
		}
	}
}

func TestAManifestMustAddUp(t *testing.T) {
	for name, spoil := range map[string]func(*pack.Manifest){
		"more groups than packed": func(m *pack.Manifest) { m.Terms.Groups++ },
		"a pack too small":        func(m *pack.Manifest) { m.Packs[0].Size = pack.EmptyBytes },
		"a pack too large":        func(m *pack.Manifest) { m.Packs[0].Size = pack.MaxBytes + 1 },
		"an empty pack":           func(m *pack.Manifest) { m.Packs = append(m.Packs, pack.Ref{Size: 100}) },
		"too few documents":       func(m *pack.Manifest) { m.Terms.Documents = 3 },
		"no checks":               func(m *pack.Manifest) { m.Terms.Checks = 0 },
	} {
		m := manifestOf(build(0, 4))
		spoil(m)
		if _, _, err := m.Encode(); err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func TestAManifestOfMillionsOfEmptyPacksIsRefusedBeforeItIsDecoded(t *testing.T) {
	data := []byte(`{"format":"capline-manifest","version":1,"packs":[` + strings.Repeat("{},", pack.MaxManifestBytes/3-100) + "{}]}")
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := pack.DecodeManifest(data, sha256.Sum256(data))
	runtime.ReadMemStats(&after)
	if used := after.TotalAlloc - before.TotalAlloc; err == nil || used > pack.MaxManifestBytes {
		t.Errorf("it took %d MiB to say: %v", used>>20, err)
	}
}

func TestAManifestOfTheMostPacksReadsBack(t *testing.T) {
	m := manifestOf(build(0, 1))
	m.Packs, m.Terms.Groups = slices.Repeat(m.Packs, pack.MaxPacks), pack.MaxPacks
	m.Terms.MergeMargin, m.Terms.Function = 1, function.ModuleSpec([]byte("a module")).WithDefaults()
	data, hash, err := m.Encode()
	if err == nil {
		_, err = pack.DecodeManifest(data, hash)
	}
	if err != nil {
		t.Error(err)
	}
}

func TestOnlyWhatIsInTheStorePassesAsStored(t *testing.T) {
	store, err := blob.Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	put := func(kind pack.Kind, owner ident.Job, hash ident.Hash, data []byte) {
		if err := store.Put(t.Context(), kind.Key(owner, hash), bytes.NewReader(data), int64(len(data))); err != nil {
			t.Fatal(err)
		}
	}
	first, second := build(0, 4), build(4, 2)
	m := manifestOf(first, second)
	m.Terms.Documents = 6
	data, hash, _ := m.Encode()
	put(pack.Manifests, someJob, hash, data)
	if loaded, err := pack.LoadManifest(t.Context(), store, someJob, hash); err != nil || !reflect.DeepEqual(loaded, m) {
		t.Fatalf("got %+v, %v", loaded, err)
	}
	put(pack.Manifests, ident.Job{7}, hash, data)
	if _, err := pack.LoadManifest(t.Context(), store, ident.Job{7}, hash); !errors.Is(err, pack.ErrInvalid) {
		t.Errorf("another job's manifest: got %v", err)
	}

	layout := m.Layouts()[1]
	for _, stored := range [][]byte{nil, second[:10], first, build(4, 3), second} {
		if stored != nil {
			if err := store.Put(t.Context(), layout.Key(), bytes.NewReader(stored), int64(len(stored))); err != nil {
				t.Fatal(err)
			}
		}
		if err := layout.CheckStored(t.Context(), store); errors.Is(err, pack.ErrInvalid) == bytes.Equal(stored, second) {
			t.Errorf("with %d bytes in the store: got %v", len(stored), err)
		}
	}
	m.Terms.Function.Module[0] = 1
	if err := m.CheckModule(t.Context(), store); !errors.Is(err, pack.ErrInvalid) {
		t.Errorf("without its module: got %v", err)
	}
}

func FuzzAVerifiedPackIsTheOneThatBuildWrites(f *testing.F) {
	f.Add(build(0, 1))
	f.Add(build(1000, 20))
	f.Fuzz(func(t *testing.T, data []byte) {
		layout, err := pack.Verify(data)
		if err != nil {
			return
		}
		rebuilt := pack.Build(nil, layout.Job, layout.First, layout.Groups, func(dst []byte, group uint32) []byte {
			record, _ := lookUp(layout, data, group)
			return append(dst, record...)
		})
		if !bytes.Equal(rebuilt, data) {
			t.Errorf("%x verifies, but its records build %x", data, rebuilt)
		}
	})
}

func FuzzAManifestsLayoutsTileItsJob(f *testing.F) {
	data, _, _ := manifestOf(build(0, 4), build(4, 9)).Encode()
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		m, err := pack.DecodeManifest(data, sha256.Sum256(data))
		if err != nil {
			return
		}
		var next uint32
		for _, layout := range m.Layouts() {
			if layout.First != next || layout.Head().End >= layout.Size {
				t.Fatalf("after group %d comes %+v", next, layout)
			}
			next += layout.Groups
		}
		if next != m.Terms.Groups {
			t.Errorf("the packs end at group %d of %d", next, m.Terms.Groups)
		}
	})
}
