package cli

import (
	"slices"
	"testing"

	"capline/internal/proto/api"
)

func TestTokensShareAddedPlacersOnlyIfTheyShareAnAddress(t *testing.T) {
	home := t.TempDir()
	listsOf := func(addrs ...string) placerLists { return placerListsOf(home, api.Token{Addrs: addrs}) }
	added := []string{"second:1", "third:1"}
	listsOf("first:1").write(api.Added{News: api.News{AddedPlacers: added}})
	if known := listsOf("second:1", "first:1").read(); !slices.Equal(known.AddedPlacers, added) {
		t.Errorf("a later token of the cluster knows %v", known)
	}
	if known := listsOf("rehearsal:1").read(); len(known.AddedPlacers) > 0 {
		t.Errorf("a rehearsal's token knows %v", known)
	}
}
