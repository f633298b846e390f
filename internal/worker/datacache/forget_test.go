package datacache

import (
	"context"
	"slices"
	"testing"

	"capline/internal/proto/spec"
)

func TestWhatHasAFileOpenIsEndedWhenItIsEvicted(t *testing.T) {
	var forgotten []spec.Data
	c := &Cache{Dir: t.TempDir(), Limit: 1500, Forget: func(d spec.Data) { forgotten = append(forgotten, d) }}
	first, second := newSource(1, 1000), newSource(2, 1000)
	used, end := context.WithCancel(t.Context())
	must(c.Hold(used, first.Data, first.get))
	end()
	if must(c.Hold(t.Context(), second.Data, second.get)); !slices.Equal(forgotten, []spec.Data{first.Data}) {
		t.Errorf("%v was forgotten", forgotten)
	}
}
