package cli

import (
	"path/filepath"
	"slices"
	"testing"

	"capline/internal/base/safefile"
	"capline/internal/cli/profile"
	"capline/internal/proto/api"
	"capline/internal/proto/pki"
)

func TestAProfilesAddedPlacersAreForOneClusterWhicheverReleaseKeptThem(t *testing.T) {
	token := api.Token{Role: api.Customer, Addrs: []string{"first:1"}}
	later, rehearsals := token, token
	later.Addrs, rehearsals.Cluster.CA = []string{"second:1"}, pki.Root{1}
	for file, text := range map[string]string{
		"0000000000000000.json":                  `["added:1"]`,
		"0000000000000000-a8acb2c584ed0615.json": `{"added_placers":["added:1"],"added_as_of":{"version":7}}`,
	} {
		home := profile.Profile{Dir: t.TempDir()}
		if err := safefile.Write(filepath.Join(home.Dir, "placers", file), []byte(text)); err != nil {
			t.Fatal(err)
		}
		expect := func(holder api.Token, want ...string) {
			t.Helper()
			if known := placerListsOf(home, holder).read(); !slices.Equal(known.AddedPlacers, want) {
				t.Errorf("with %s the token knows %v, and not %v", file, known, want)
			}
		}
		expect(token, "added:1")
		expect(rehearsals)
		placerListsOf(home, token).write(api.Added{News: api.News{AddedPlacers: []string{"moved:1"}}})
		expect(token, "moved:1")
		expect(later, "moved:1")
	}
}
