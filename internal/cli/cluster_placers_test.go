package cli

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"capline/internal/base/must"
	"capline/internal/base/safefile"
	"capline/internal/cli/profile"
	"capline/internal/lab/knownbugs"
	"capline/internal/proto/api"
)

func TestTokensShareAddedPlacersOnlyIfTheyShareAnAddress(t *testing.T) {
	home := profile.Profile{Dir: t.TempDir()}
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

func profileOfTheLastRelease(t *testing.T) profile.Profile {
	home := profile.Profile{Dir: t.TempDir()}
	if err := safefile.Write(filepath.Join(home.Dir, "placers", "0000000000000000.json"), []byte(`["added:1"]`)); err != nil {
		t.Fatal(err)
	}
	return home
}

func TestARehearsalsCustomerInAnOldProfileWithNoLogin(t *testing.T) {
	known := placerListsOf(profileOfTheLastRelease(t), api.Token{Role: api.Customer, Addrs: []string{"rehearsal:1"}}).read()
	knownbugs.Expect(t, "silent-rehearsal-reaches-real-cluster", len(known.AddedPlacers) > 0, fmt.Sprint("its calls may go to ", known.AddedPlacers))
}

func TestTheListOfTheLastReleaseIsNotForARehearsalsToken(t *testing.T) {
	for name, c := range map[string]struct {
		loggedIn bool
		role     api.Role
		addr     string
		gets     bool
	}{
		"the login's address":       {true, api.Operator, "real:1", true},
		"a rehearsal's operator":    {true, api.Operator, "rehearsal:1", false},
		"a rehearsal's customer":    {true, api.Customer, "rehearsal:1", false},
		"an operator with no login": {false, api.Operator, "rehearsal:1", false},
		"a customer with no login":  {false, api.Customer, "real:1", true},
	} {
		home := profileOfTheLastRelease(t)
		if c.loggedIn {
			must.Get(home.SaveToken(profile.Operator, api.Token{Role: api.Operator, Addrs: []string{"real:1"}}.Encode()))
		}
		if known := placerListsOf(home, api.Token{Role: c.role, Addrs: []string{c.addr}}).read(); len(known.AddedPlacers) > 0 != c.gets {
			t.Errorf("%s knows %v", name, known.AddedPlacers)
		}
	}
}
