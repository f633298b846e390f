package blob_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"capline/internal/base/blob"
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
				want = fmt.Sprintf("%*d", blob.MaxCell, i)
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
