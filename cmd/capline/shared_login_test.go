package main

import (
	"slices"
	"testing"

	"capline/internal/proto/api"
)

func TestASharedLoginNamesTheAddedPlacers(t *testing.T) {
	t.Parallel()
	e := newEstate(t)
	founding, err := api.ParseToken(e.ok("invite", "probe"))
	must(t, err)
	own, added := founding.Addrs[0], founding.Addrs[1]
	e.wholeStatus()
	e.ok("cluster", "add-placer", added, "--config", e.config())
	shared, err := api.ParseToken(e.newCustomer("firm", "--addr", own).ok("login", "--share"))
	if must(t, err); !slices.Equal(shared.Addrs, []string{own, added}) {
		t.Errorf("it names %v", shared.Addrs)
	}
}
