package blob_test

import (
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"capline/internal/base/blob"
	"capline/internal/lab/blobtest"
	"capline/internal/lab/drill/s3front"
)

// copyAll does what a tool does that knows nothing of cells.
func copyAll(t *testing.T, from blob.Store, to string) blob.Store {
	t.Helper()
	for info, err := range from.List(t.Context(), "") {
		expect(t, err, nil)
		put(t, open(t, to), info.Key, string(get(t, from, info.Key)))
	}
	return open(t, to)
}

func cellLastsThroughCopies(t *testing.T, server string) {
	const key = "marks/0"
	buckets := 0
	newBucket := func() string {
		buckets++
		return strings.Replace(server, "?", fmt.Sprint("/copy-", buckets, "?"), 1)
	}
	// F and B copy the store to a new folder or bucket, and s swaps the cell.
	for _, steps := range []string{"FsBssFssBsFs", "FsBFBsBFBs", "BsFsBsFs", "BsFBs"} {
		s := open(t, t.TempDir())
		var want string
		for i, step := range steps {
			switch step {
			case 'F':
				s = copyAll(t, s, t.TempDir())
			case 'B':
				s = copyAll(t, s, newBucket())
			case 's':
				_, version, _ := s.Load(t.Context(), key)
				want = fmt.Sprintf("%x%s", i, strings.Repeat(" ", s.CellLimit()-1))
				_, err := s.Swap(t.Context(), key, version, []byte(want))
				expect(t, err, nil)
				_, err = s.Swap(t.Context(), key, version, []byte("late"))
				expect(t, err, blob.ErrChanged)
			}
			if want == "" {
				continue
			}
			if value, _, err := s.Load(t.Context(), key); err != nil || string(value) != want {
				t.Fatalf("after %s the cell has %q (%v), and not %q", steps[:i+1], value, err, want)
			}
			_, err := s.Swap(t.Context(), key, "", []byte("anew"))
			expect(t, err, blob.ErrChanged)
		}
	}

	t.Run("AFolderKeepsNoValueThatItHasReplaced", func(t *testing.T) {
		s := open(t, newBucket())
		_, err := s.Swap(t.Context(), key, "", make([]byte, s.CellLimit()))
		expect(t, err, nil)
		s = copyAll(t, s, t.TempDir())
		_, version, _ := s.Load(t.Context(), key)
		_, err = s.Swap(t.Context(), key, version, []byte("y"))
		expect(t, err, nil)
		for info, err := range s.List(t.Context(), "") {
			if err != nil || info.Size != 0 {
				t.Errorf("%s has %d bytes: %v", info.Key, info.Size, err)
			}
		}
	})
	t.Run("NoOldValueStandsInForOneThatIsLost", func(t *testing.T) {
		s := open(t, newBucket())
		put(t, s, key+"/78", "")
		_, version, err := s.Load(t.Context(), key)
		expect(t, err, nil)
		_, err = s.Swap(t.Context(), key, version, []byte("y"))
		expect(t, err, nil)
		for info, err := range s.List(t.Context(), "") {
			expect(t, errors.Join(err, s.Delete(t.Context(), info.Key)), nil)
			if value, _, _ := s.Load(t.Context(), key); len(value) > 0 {
				t.Errorf("without %s the cell has %q", info.Key, value)
			}
		}
	})
	t.Run("TwoCopiesInOnePlaceAreRefused", func(t *testing.T) {
		s := open(t, newBucket())
		put(t, s, key+"/78", "")
		put(t, s, key+"/79", "")
		if _, _, err := s.Load(t.Context(), key); err == nil || !strings.Contains(err.Error(), "keep the last by name") {
			t.Error(err)
		}
	})
}

func TestOneSwapWinsARaceAtACopiedCell(t *testing.T) {
	s := open(t, startFront(t, s3front.Rules{}).URL())
	put(t, s, "marks/0/78", "")
	_, version, err := s.Load(t.Context(), "marks/0")
	expect(t, err, nil)
	raceFrom(t, s, "marks/0", version)
}

func TestACellThatWasLeftInABucketHidesNoLaterCopy(t *testing.T) {
	location := startFront(t, s3front.Rules{}).URL()
	put(t, open(t, location), "marks/0", "left")
	put(t, open(t, location), "marks/0/78", "")
	// A copy that is the earlier was converted by hand.
	for later, refused := range map[time.Duration]bool{time.Hour: true, -time.Hour: false} {
		s := open(t, blobtest.Proxy(t, location, func(w http.ResponseWriter, r *http.Request, store http.Handler) {
			if r.Method != http.MethodHead || !strings.HasSuffix(r.URL.Path, "/78") {
				store.ServeHTTP(w, r)
				return
			}
			answer := httptest.NewRecorder()
			store.ServeHTTP(answer, r)
			maps.Copy(w.Header(), answer.Header())
			w.Header().Set("Last-Modified", time.Now().Add(later).UTC().Format(http.TimeFormat))
		}))
		for range 2 {
			value, _, err := s.Load(t.Context(), "marks/0")
			if refused != (err != nil && strings.Contains(err.Error(), "a later copy")) || refused == (string(value) == "left") {
				t.Errorf("with a copy that is %v later, the cell has %q: %v", later, value, err)
			}
		}
	}
}
