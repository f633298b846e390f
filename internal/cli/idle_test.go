package cli

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/cli/localcluster"
	"capline/internal/lab/clustertest"
)

// An idleCustomer has a cluster with no owners, so its jobs stay as they were submitted.
type idleCustomer struct {
	t    *testing.T
	home string
}

func newIdleCustomer(t *testing.T) idleCustomer {
	operator := must.Get(client.New(clustertest.Start(t, localcluster.Options{}).OperatorToken, client.Options{}))
	defer operator.Close()
	c := idleCustomer{t, t.TempDir()}
	c.run(exitOK, "login", must.Get(operator.Invite(t.Context(), client.Customer, "firm"))[0].Token.Encode())
	return c
}

// run returns the output of a command that succeeds, and otherwise its error.
func (c idleCustomer) run(want int, args ...string) string {
	c.t.Helper()
	var out, errs strings.Builder
	if code := Run(c.t.Context(), append(args, "--home", c.home), strings.NewReader(""), &out, &errs); code != want {
		c.t.Fatalf("%v: code %d, %s", args, code, errs.String())
	} else if code != exitOK {
		return errs.String()
	}
	return out.String()
}

func (c idleCustomer) submit(args ...string) (report submitReport) {
	c.t.Helper()
	if err := json.Unmarshal([]byte(c.run(exitOK, append([]string{"submit", "--json"}, args...)...)), &report); err != nil {
		c.t.Fatal(err)
	}
	return report
}

var keepingLarge = []string{"--cap", "40%", "--large-families", "local", "--only-new"}

// batchOf has the notes from one number on, of which the first are in a family.
func batchOf(t *testing.T, from, documents int, family string, members int) string {
	return exportOf(t, documents, func(row int) (string, string) {
		return map[bool]string{true: family}[row < members], fmt.Sprint("note ", from+row)
	})
}

func TestAKeptFamilyIsKeptUnderOtherIDsAndByItsName(t *testing.T) {
	firm := newIdleCustomer(t)
	first := firm.submit(append(keepingLarge, batchOf(t, 10, 100, "BOARD", 50))...)
	if first.Local != 50 {
		t.Fatalf("%d were kept", first.Local)
	}
	if delta := firm.submit(append(keepingLarge, batchOf(t, 1000, 100, "BOARD", 7))...); delta.Local != 7 || delta.Documents != 93 {
		t.Errorf("of a batch with 7 new members, %d were kept and %d sent", delta.Local, delta.Documents)
	}
	firm.run(exitOK, "cancel", first.ID.String())
	if renumbered := firm.submit(append(keepingLarge, batchOf(t, 0, 400, "", 0))...); renumbered.Local != 50 || renumbered.Documents != 350 {
		t.Errorf("under other IDs, %d were kept and %d sent", renumbered.Local, renumbered.Documents)
	}
}

func TestWhatTheLastReleaseKeptStaysKeptOnceItsJobIsDeleted(t *testing.T) {
	release, firm := clustertest.Release(t, "7781b03"), newIdleCustomer(t)
	args := append(keepingLarge, batchOf(t, 0, 100, "F", 50))
	old := exec.CommandContext(t.Context(), release, append([]string{"submit", "--home", firm.home}, args...)...)
	old.Env = append(os.Environ(), "CAPLINE_TOKEN=")
	if said, err := old.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	firm.run(exitOK, "delete", firm.submit(args...).ID.String(), "--yes")
	if next := firm.submit(append(keepingLarge, batchOf(t, 0, 400, "F", 50))...); next.Local != 50 {
		t.Errorf("%d were kept and %d sent", next.Local, next.Documents)
	}
}

func TestAJobThatIsNamedLikeATimeIsNotTakenForTheLimit(t *testing.T) {
	firm := newIdleCustomer(t)
	for i, name := range []string{"1h", "2h"} {
		firm.submit(batchOf(t, 100*i, 20, "", 0), "--cap", "100%", "--name", name)
		firm.run(exitOK, "cancel", name)
	}
	results := []string{"results", "--partial", "--with", "run"}
	for _, line := range []string{"1h 2h --wait", "1h 2h --wait 3h", "--wait 3h 1h 2h", "--wait=3h 1h 2h"} {
		if rows := strings.Count(firm.run(exitOK, append(results, strings.Fields(line)...)...), "\n"); rows != 41 {
			t.Errorf("results %s wrote %d lines", line, rows)
		}
	}
	if said := firm.run(exitUsage, append(results, "1h", "--wait", "2h")...); !strings.Contains(said, "could be a job or the limit") {
		t.Error(said)
	}
	firm.run(exitIncomplete, "status", "--follow", "3h", "2h")
}
