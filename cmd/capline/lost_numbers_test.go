package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"capline/client"
)

// Whatever gap the restored cluster leaves, a lost history may have given the number after it.
func TestANumberThatALostHistoryMayHaveGivenShutsNobodyOutWithoutItsCheck(t *testing.T) {
	t.Parallel()
	e := newEstate(t)
	stopAll(e.addWorkers("early", 1))
	backup := e.backup()
	e.up.interrupt()
	must(t, os.RemoveAll(filepath.Join(e.founded, "blobs")))
	e.restoreAndWait(backup, "--register-lost")
	e.addWorkers("late", 1)

	owner := ask[struct {
		Number int
		Check  string
	}](e.person, "readers", "late0")
	plan := func(excluded string) []string {
		return []string{"plan", folderOf(t, numbered(0, 20)), "--cap", "100%", "--exclude", excluded}
	}
	bare := fmt.Sprint("number:", owner.Number)
	e.exits(2, "Give the owner's name", plan(bare)...)
	e.exits(2, "no owner has the name or number", plan(bare+"-00000000")...)
	for _, clear := range []string{"late0", bare + "-" + owner.Check, "number:1"} {
		if planned := e.run(plan(clear)...); planned.code == 2 {
			t.Errorf("--exclude %s gives %+v", clear, planned)
		}
	}

	machine := ask[struct{ Machines []client.Machine }](e.person, "machines", "list", "--owner", "late0").Machines[0]
	full := fmt.Sprint(machine.ID, "-", machine.Check)
	if listed := e.ok("machines", "list"); !strings.Contains(listed, full) {
		t.Errorf("the list lacks %s:\n%s", full, listed)
	}
	e.exits(2, "was another machine's", "machines", "revoke", fmt.Sprint(machine.ID))
	e.exits(4, "there is no machine", "machines", "revoke", fmt.Sprint(machine.ID, "-00000000"))
	e.ok("machines", "suspend", full)
	e.ok("machines", "suspend", "1")
}
