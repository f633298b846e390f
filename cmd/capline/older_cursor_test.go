package main

import (
	"path/filepath"
	"testing"

	"capline/client"
	"capline/internal/lab/clustertest"
	"capline/internal/lab/functiontest"
)

func TestAnEarlierReleasesCursorIsStaleIfItsRowsAreNowInDoubt(t *testing.T) {
	t.Parallel()
	operator := newPerson(t)
	operator.program = clustertest.Release(t, "c84e5ac")
	e := operator.foundEstate()
	workers := e.addWorkers("w", 3)
	input := exportOf(t, []string{"f one", "f two", "f BOOM"}, func(int) string { return "f" })
	module := fileOf(t, "f.wasm", string(functiontest.Reactor(t, functiontest.Family)))
	id := e.ok("submit", input, "--function", module, "--params", fileOf(t, "params", "first"), "--cap", "100%", "--merge-margin", "1", "--no-combine")
	e.awaitJob(id, archived)
	news := decode[client.News](t, e.run("results", id, "--since", "start", "--json", "-o", filepath.Join(t.TempDir(), "rows.csv")).stdout)
	stopAll(workers)
	e.upgrade()
	e.exits(7, "have changed", "results", id, "--since", string(news.Cursor))
}
