package main

import (
	"strings"
	"testing"

	"capline/internal/lab/functiontest"
)

func TestTheStatusCountsRowsThatWereMadeApart(t *testing.T) {
	t.Parallel()
	p, module := newCluster(t), fileOf(t, "f.wasm", string(functiontest.Reactor(t, functiontest.Family)))
	p.addWorkers("w", 2)
	input := exportOf(t, []string{"f BIG 1", "f BIG 2", "f BIG 3", "f BIG 4"}, func(int) string { return "f" })
	id := p.ok("submit", input, "--cap", "100%", "--no-combine", "--merge-margin", "1", "--large-families", "accept",
		"--function", module, "--params", fileOf(t, "params", "first"), "--function-memory", "64")
	p.awaitJob(id, archived)
	if said := p.ok("status", id); !strings.Contains(said, "4 in doubt, since they were labelled apart") {
		t.Error(said)
	}
	p.ok("finish", id, input, "--function-memory", "256")
	if rows := ask[struct{ Rows *struct{ Apart int } }](p, "status", id).Rows; rows == nil || rows.Apart != 0 {
		t.Errorf("after finish, the status has the rows %+v", rows)
	}
}
