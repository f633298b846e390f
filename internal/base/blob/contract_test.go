package blob_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/iotest"

	"capline/internal/base/blob"
	"capline/internal/lab/blobtest"
)

var contract = []struct {
	claim string
	check func(*testing.T, blob.Store)
}{
	{"BlobsOfAnySizeComeBackWhole", blobsComeBackWhole},
	{"RangesAreExactOrRefused", rangesAreExact},
	{"AbsentBlobsAreNotFound", absentBlobsAreNotFound},
	{"AFailedPutChangesNothing", failedPutChangesNothing},
	{"ReadersNeverSeeHalfABlob", readersNeverSeeHalf},
	{"ACreatedBlobIsNeverReplaced", createdBlobIsNeverReplaced},
	{"PrefixesAreWholeSegments", prefixesAreWholeSegments},
	{"LongListingsAreComplete", longListingsAreComplete},
	{"UnsafeKeysAreRefused", unsafeKeysAreRefused},
	{"ACellChangesOnlyFromItsPresentVersion", cellChangesOnlyFromItsVersion},
	{"OneOfRacingSwapsWins", oneRacingSwapWins},
	{"ItPassesItsTrials", passesItsTrials},
}

func TestFolderStore(t *testing.T) {
	for _, c := range contract {
		t.Run(c.claim, func(t *testing.T) { c.check(t, open(t, t.TempDir())) })
	}
}

func TestS3Store(t *testing.T) {
	location := blobtest.SeaweedFS(t)
	for _, c := range contract {
		t.Run(c.claim, func(t *testing.T) { c.check(t, open(t, strings.Replace(location, "?", "/"+c.claim+"?", 1))) })
	}
	t.Run("AWrongBucketOrKeyIsNamed", func(t *testing.T) {
		_, err := open(t, strings.Replace(location, "?", "-absent?", 1)).Get(t.Context(), "a")
		if err == nil || errors.Is(err, blob.ErrNotFound) || !strings.Contains(err.Error(), "does not exist") {
			t.Errorf("wrong bucket: %v", err)
		}
		t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong")
		if _, err = open(t, location).Get(t.Context(), "a"); err == nil || !strings.Contains(err.Error(), "AWS_SECRET_ACCESS_KEY") {
			t.Errorf("wrong key: %v", err)
		}
	})
	t.Run("DeletingAPrefixLeavesNoVersion", func(t *testing.T) { deletingAPrefixLeavesNoVersion(t, location) })
	t.Run("ACellLastsThroughCopiesBetweenFoldersAndBuckets", func(t *testing.T) { cellLastsThroughCopies(t, location) })
}

func open(t *testing.T, location string) blob.Store {
	t.Helper()
	store, err := blob.Open(location)
	expect(t, err, nil)
	return store
}

func expect(t *testing.T, got, want error) {
	t.Helper()
	if !errors.Is(got, want) {
		t.Fatalf("got error %v, want %v", got, want)
	}
}

func createdBlobIsNeverReplaced(t *testing.T, s blob.Store) {
	errs := make([]error, 8)
	var writers sync.WaitGroup
	for i := range errs {
		writers.Go(func() { errs[i] = s.Create(t.Context(), "once/a", bytes.Repeat([]byte{byte(i)}, 1<<20)) })
	}
	writers.Wait()
	stored := make([]byte, 1)
	expect(t, s.ReadAt(t.Context(), "once/a", stored, 0), nil)
	for i, err := range errs {
		if (err == nil) != (i == int(stored[0])) {
			t.Errorf("writer %d got %v, and the blob is writer %d's", i, err, stored[0])
		}
	}
	expect(t, s.Create(t.Context(), "once/a", []byte("late")), blob.ErrExists)
	for info, err := range s.List(t.Context(), "once") {
		if err != nil || info != (blob.Info{Key: "once/a", Size: 1 << 20}) {
			t.Errorf("the store lists %+v, %v", info, err)
		}
	}
}

func put(t *testing.T, s blob.Store, key, content string) {
	t.Helper()
	expect(t, s.Put(t.Context(), key, strings.NewReader(content), int64(len(content))), nil)
}

func get(t *testing.T, s blob.Store, key string) []byte {
	t.Helper()
	r, err := s.Get(t.Context(), key)
	expect(t, err, nil)
	content, err := io.ReadAll(r)
	expect(t, errors.Join(err, r.Close()), nil)
	return content
}

func keys(t *testing.T, s blob.Store, prefix string) (found []string) {
	t.Helper()
	for info, err := range s.List(t.Context(), prefix) {
		expect(t, err, nil)
		found = append(found, info.Key)
	}
	slices.Sort(found)
	return found
}

// multipart is a size that S3 takes in more than one request.
const multipart = 17 << 20

func noise(size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	return content
}

func blobsComeBackWhole(t *testing.T, s blob.Store) {
	for _, size := range []int{0, 1, 100_000, 16 << 20, multipart} {
		for _, stated := range []int64{int64(size), blob.UnknownSize} {
			key, content := fmt.Sprintf("a/b/%d_%d", size, stated), noise(size)
			expect(t, s.Put(t.Context(), key, bytes.NewReader(content), stated), nil)
			info, err := s.Stat(t.Context(), key)
			if err != nil || info != (blob.Info{Key: key, Size: int64(size)}) || !bytes.Equal(get(t, s, key), content) {
				t.Errorf("%s came back different: %+v, %v", key, info, err)
			}
		}
	}
}

func rangesAreExact(t *testing.T, s blob.Store) {
	const content = "0123456789"
	put(t, s, "digits", content)
	for _, r := range [][2]int{{0, 1}, {0, 10}, {3, 7}, {9, 10}, {4, 4}} {
		p := make([]byte, r[1]-r[0])
		if err := s.ReadAt(t.Context(), "digits", p, int64(r[0])); err != nil || string(p) != content[r[0]:r[1]] {
			t.Errorf("range %v: got %q, %v", r, p, err)
		}
	}
	for _, r := range [][2]int{{0, 11}, {9, 11}, {10, 11}, {50, 60}, {-1, 2}} {
		expect(t, s.ReadAt(t.Context(), "digits", make([]byte, r[1]-r[0]), int64(r[0])), blob.ErrRange)
	}
}

func absentBlobsAreNotFound(t *testing.T, s blob.Store) {
	put(t, s, "folder/gone", "x")
	put(t, s, "folder/kept", "x")
	expect(t, s.Delete(t.Context(), "folder/gone"), nil)
	for _, key := range []string{"never", "folder/gone", "folder/kept/below"} {
		_, err := s.Get(t.Context(), key)
		expect(t, err, blob.ErrNotFound)
		_, err = s.Stat(t.Context(), key)
		expect(t, err, blob.ErrNotFound)
		expect(t, s.ReadAt(t.Context(), key, make([]byte, 1), 0), blob.ErrNotFound)
		expect(t, s.Delete(t.Context(), key), nil)
	}
	get(t, s, "folder/kept")
}

func failedPutChangesNothing(t *testing.T, s blob.Store) {
	put(t, s, "old", "before")
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	for _, key := range []string{"old", "new"} {
		for _, size := range []int64{100, multipart} {
			content := noise(int(size))
			dropped := func() io.Reader {
				return io.MultiReader(bytes.NewReader(content), iotest.ErrReader(io.ErrUnexpectedEOF))
			}
			expect(t, s.Put(t.Context(), key, bytes.NewReader(content), size+1), blob.ErrSize)
			expect(t, s.Put(t.Context(), key, bytes.NewReader(content), size-1), blob.ErrSize)
			expect(t, s.Put(t.Context(), key, bytes.NewReader(content), 0), blob.ErrSize)
			expect(t, s.Put(t.Context(), key, dropped(), size+1), io.ErrUnexpectedEOF)
			expect(t, s.Put(t.Context(), key, dropped(), blob.UnknownSize), io.ErrUnexpectedEOF)
			expect(t, s.Put(cancelled, key, bytes.NewReader(content), size), context.Canceled)
		}
	}
	if got := keys(t, s, ""); !slices.Equal(got, []string{"old"}) || string(get(t, s, "old")) != "before" {
		t.Fatalf("the store holds %q, and old is %.20q", got, get(t, s, "old"))
	}
}

func readersNeverSeeHalf(t *testing.T, s blob.Store) {
	const size = 200_000
	put(t, s, "shared", strings.Repeat("a", size))
	var writers sync.WaitGroup
	defer writers.Wait()
	for _, letter := range []string{"b", "c", "d"} {
		writers.Go(func() {
			for range 10 {
				if err := s.Put(t.Context(), "shared", strings.NewReader(strings.Repeat(letter, size)), size); err != nil {
					t.Error(err)
				}
			}
		})
	}
	for range 50 {
		if content := get(t, s, "shared"); bytes.Count(content, content[:1]) != size {
			t.Fatal("read a mixed or short blob")
		}
	}
}

func prefixesAreWholeSegments(t *testing.T, s blob.Store) {
	all := []string{"jobs/1/a", "jobs/1/packs/b", "jobs/10/a", "top"}
	for _, key := range all {
		put(t, s, key, key)
	}
	for prefix, want := range map[string][]string{"": all, "jobs/1": all[:2], "jobs/1/": all[:2], "job": nil, "top": nil} {
		if got := keys(t, s, prefix); !slices.Equal(got, want) {
			t.Errorf("under %q: got %q, want %q", prefix, got, want)
		}
	}
	expect(t, s.DeletePrefix(t.Context(), ""), blob.ErrKey)
	for _, prefix := range []string{"jobs/1", "jobs/1", "top"} {
		expect(t, s.DeletePrefix(t.Context(), prefix), nil)
	}
	if got := keys(t, s, ""); !slices.Equal(got, all[2:]) {
		t.Errorf("left %q, want %q", got, all[2:])
	}
}

func longListingsAreComplete(t *testing.T, s blob.Store) {
	const writers, each = 32, 33 // More than S3's page of 1,000.
	var group sync.WaitGroup
	for w := range writers {
		group.Go(func() {
			for i := range each {
				if err := s.Put(t.Context(), fmt.Sprintf("many/%d/%d", i, w), strings.NewReader("x"), 1); err != nil {
					t.Error(err)
				}
			}
		})
	}
	group.Wait()
	if got := len(slices.Compact(keys(t, s, "many"))); got != writers*each {
		t.Errorf("listed %d blobs, want %d", got, writers*each)
	}
	expect(t, s.DeletePrefix(t.Context(), "many"), nil)
	if got := keys(t, s, ""); len(got) > 0 {
		t.Errorf("%d blobs are left", len(got))
	}
}

func unsafeKeysAreRefused(t *testing.T, s blob.Store) {
	for _, key := range []string{"", "/a", "a//b", "../a", "a/../b", ".staging/a", `a\b`, "a b", "a\n", strings.Repeat("a/", 300) + "a"} {
		_, err := s.Get(t.Context(), key)
		expect(t, err, blob.ErrKey)
		expect(t, s.Put(t.Context(), key, strings.NewReader(""), 0), blob.ErrKey)
		expect(t, s.Delete(t.Context(), key), blob.ErrKey)
		expect(t, s.DeletePrefix(t.Context(), key), blob.ErrKey)
	}
}

func cellChangesOnlyFromItsVersion(t *testing.T, s blob.Store) {
	ctx := t.Context()
	_, _, err := s.Load(ctx, "a/cell")
	expect(t, err, blob.ErrNotFound)
	first, err := s.Swap(ctx, "a/cell", "", []byte("first"))
	expect(t, err, nil)
	largest := bytes.Repeat([]byte{0xff}, s.CellLimit())
	second, err := s.Swap(ctx, "a/cell", first, largest)
	expect(t, err, nil)
	for _, stale := range []blob.Version{"", first} {
		_, err = s.Swap(ctx, "a/cell", stale, []byte("stale"))
		expect(t, err, blob.ErrChanged)
	}
	if _, err = s.Swap(ctx, "a/cell", second, append(largest, 0)); err == nil {
		t.Error("a value past the limit was stored")
	}
	if value, version, err := s.Load(ctx, "a/cell"); !bytes.Equal(value, largest) || version != second {
		t.Errorf("the cell holds %q at %q, not %q: %v", value, version, second, err)
	}
	expect(t, s.DeletePrefix(ctx, "a"), nil)
	_, err = s.Swap(ctx, "a/cell", second, []byte("back"))
	expect(t, err, blob.ErrChanged)
}

// The cells are many and the rounds few, because SeaweedFS makes a writer that meets another wait for a second.
func oneRacingSwapWins(t *testing.T, s blob.Store) {
	var cells sync.WaitGroup
	for cell := range 30 {
		cells.Go(func() { raceAt(t, s, fmt.Sprint("cell-", cell)) })
	}
	cells.Wait()
}

func raceAt(t *testing.T, s blob.Store, key string) { raceFrom(t, s, key, "") }

func raceFrom(t *testing.T, s blob.Store, key string, version blob.Version) {
	for round := range 2 {
		winners := make(chan string, 3)
		var racers sync.WaitGroup
		for racer := range cap(winners) {
			racers.Go(func() {
				value := fmt.Sprint(round, " by ", racer)
				if _, err := s.Swap(t.Context(), key, version, []byte(value)); err == nil {
					winners <- value
				} else if !errors.Is(err, blob.ErrChanged) {
					t.Error(err)
				}
			})
		}
		racers.Wait()
		value, next, err := s.Load(t.Context(), key)
		if count := len(winners); err != nil || count != 1 || string(value) != <-winners {
			t.Errorf("round %d at %s had %d winners, and left %q: %v", round, key, count, value, err)
		}
		version = next
	}
}
