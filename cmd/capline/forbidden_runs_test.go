package main

import (
	"slices"
	"testing"
)

func TestEveryRunReportsAForbiddenReaderOfAnyRunEvenADeletedOne(t *testing.T) {
	if testing.Short() {
		t.Skip("it has three runs and a restore")
	}
	t.Parallel()
	e := newEstate(t)
	e.addWorkers("w", 4)
	e.ok("invite", "stranger")
	e.ok("invite", "rival", "--tag", "nda")
	backup := e.backup()
	// The two owners who have the tag must each read every group.
	runOn := func(readers, others []string, command ...string) string {
		e.ok(append([]string{"owners", "tag", "nda"}, readers...)...)
		e.ok(append([]string{"owners", "untag", "nda"}, others...)...)
		id := e.ok(command...)
		e.awaitJob(id, archived)
		return id
	}
	usual, once := []string{"w0", "w1"}, []string{"w2", "w3"}
	first := runOn(usual, once, "submit", batchFrom(t, 0), "--cap", "100%", "--no-combine", "--require", "nda", "--exclude", "rival")
	middle := runOn(once, usual, "rerun", first, "--name", "middle")
	last := runOn(usual, once, "rerun", first, "--name", "last")
	expect := func(owners []string, runs ...string) {
		t.Helper()
		for _, id := range runs {
			status := decode[jobStatus](t, e.run("status", id, "--json").stdout)
			var got []string
			for _, o := range status.Overruns {
				if o.Forbidden && len(o.Groups) == int(status.Terms.Groups) {
					got = append(got, status.Names[o.Owner])
				}
			}
			if slices.Sort(got); !slices.Equal(got, owners) {
				t.Errorf("run %d reports %+v, want %v", slices.Index([]string{first, middle, last}, id), status.Overruns, owners)
			}
			e.prints(8, "AN OWNER WHO MAY NOT READ THE JOB", "audit", id)
			e.exits(8, "forbidden reader", "given", id, owners[0])
		}
	}

	e.ok("owners", "tag", "nda", "w2")
	e.ok("owners", "merge", "w2", "rival")
	expect([]string{"w2"}, first, middle, last)
	e.ok("delete", middle, "--yes")
	expect([]string{"w2"}, first, last)
	e.ok("owners", "merge", "w3", "stranger")
	e.ok("owners", "merge", "w0", "w1") // Both have the tag.
	expect(once, first, last)
	e.restoreAndWait(backup)
	expect(once, first, last)

	e.ok("invite", "twin")
	e.ok("owners", "merge", "w0", "twin") // Two runs find this one, and it is listed once.
	expect([]string{"w0", "w2", "w3"}, first, last)
	e.ok("delete", last, "--yes")
	expect([]string{"w0", "w2", "w3"}, first)
}
