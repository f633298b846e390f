package cli

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/cli/localcluster"
	"capline/internal/lab/clustertest"
	"capline/internal/lab/knownbugs"
	"capline/internal/proto/spec"
)

// An idleCustomer has a cluster with no owners, so its jobs stay as they were submitted.
type idleCustomer struct {
	t    *testing.T
	home string
	// operator may invite others.
	operator *client.Client
}

func newIdleCustomer(t *testing.T) idleCustomer {
	operator := must.Get(client.New(clustertest.Start(t, localcluster.Options{}).OperatorToken, client.Options{}))
	t.Cleanup(operator.Close)
	c := idleCustomer{t, t.TempDir(), operator}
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

// submitWith is submit by another program.
func (c idleCustomer) submitWith(program string, args ...string) (id string) {
	c.t.Helper()
	var errs strings.Builder
	cmd := exec.CommandContext(c.t.Context(), program, append([]string{"submit", "--home", c.home}, args...)...)
	cmd.Env, cmd.Stderr = append(os.Environ(), "CAPLINE_TOKEN="), &errs
	out, err := cmd.Output()
	if err != nil {
		c.t.Fatalf("%v: %s", err, errs.String())
	}
	return strings.TrimSpace(string(out))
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

func TestAFamilyThatNoGroupHoldsIsKeptByItsNameThoughUnderTheCap(t *testing.T) {
	const members = spec.MaxGroupDocs + 1
	firm, flags := newIdleCustomer(t), []string{"--cap", "100%", "--large-families", "local", "--only-new", "--docs-per-group", "100"}
	firm.submit(append(flags, batchOf(t, 0, 2*members+100, "BOARD", members))...)
	if delta := firm.submit(append(flags, batchOf(t, 10000, 100, "BOARD", 7))...); delta.Local != 7 {
		t.Errorf("%d were kept and %d sent", delta.Local, delta.Documents)
	}
}

func TestWhatTheLastReleaseKeptStaysKeptOnceItsJobIsDeleted(t *testing.T) {
	release, firm := clustertest.Release(t, "7781b03"), newIdleCustomer(t)
	args := append(keepingLarge, batchOf(t, 0, 100, "F", 50))
	firm.submitWith(release, args...)
	firm.run(exitOK, "delete", firm.submit(args...).ID.String(), "--yes")
	if next := firm.submit(append(keepingLarge, batchOf(t, 0, 400, "F", 50))...); next.Local != 50 {
		t.Errorf("%d were kept and %d sent", next.Local, next.Documents)
	}
}

func (c idleCustomer) colleague() idleCustomer {
	other := idleCustomer{c.t, c.t.TempDir(), c.operator}
	other.run(exitOK, "login", strings.TrimSpace(c.run(exitOK, "login", "--share")))
	return other
}

func TestWhatTheLastReleaseKeptStaysKeptForAColleague(t *testing.T) {
	release := clustertest.Release(t, "7781b03")
	for _, deleted := range []bool{false, true} {
		firm, args := newIdleCustomer(t), append(keepingLarge, batchOf(t, 0, 100, "F", 50))
		firm.submitWith(release, args...)
		colleague := firm.colleague()
		colleague.submit(append(keepingLarge, batchOf(t, 1000, 100, "", 0))...) // It has the job's own list from here on.
		if job := firm.submit(args...); deleted {
			firm.run(exitOK, "delete", job.ID.String(), "--yes")
		}
		if next := colleague.submit(append(keepingLarge, batchOf(t, 0, 400, "F", 50))...); next.Local != 50 {
			t.Errorf("deleted %v: %d were kept and %d sent", deleted, next.Local, next.Documents)
		}
	}
}

func TestWhatTheLastReleaseKeptStaysKeptBeforeItsSubmitIsRepeated(t *testing.T) {
	release, firm := clustertest.Release(t, "7781b03"), newIdleCustomer(t)
	firm.submitWith(release, append(keepingLarge, batchOf(t, 0, 100, "F", 50))...)
	next := firm.colleague().submit(append(keepingLarge, batchOf(t, 0, 400, "F", 50))...)
	knownbugs.Expect(t, "family-kept-by-earlier-release", next.Local != 50, fmt.Sprintf("%d were kept and %d sent", next.Local, next.Documents))
}

func TestTheAdvisedTryTakesAFamilyThatNoGroupHolds(t *testing.T) {
	const documents = spec.MaxGroupDocs + 1
	firm, input := newIdleCustomer(t), batchOf(t, 0, documents, "F", documents)
	said := firm.run(exitHeld, append([]string{"submit", input}, keepingLarge...)...)
	_, advice, found := strings.Cut(said, "`capline try ")
	if !found {
		t.Fatal(said)
	}
	advice, _, _ = strings.Cut(advice, "`")
	args, output := strings.Fields("try "+advice), filepath.Join(t.TempDir(), "rows.csv")
	args[slices.Index(args, "PATH")], args[slices.Index(args, "FILE")] = input, output
	firm.run(exitOK, args...)
	if lines := strings.Count(string(must.Get(os.ReadFile(output))), "\n"); lines != 1+documents {
		t.Errorf("%s wrote %d lines", advice, lines)
	}
	firm.run(exitUsage, "try", input)
}

func TestRepeatingTheLastReleasesFreshBudgetSendsNothing(t *testing.T) {
	release, firm := clustertest.Release(t, "7781b03"), newIdleCustomer(t)
	args := []string{batchOf(t, 0, 100, "", 0), "--cap", "40%", "--fresh-budget"}
	firm.submitWith(release, args[:3]...)
	second := firm.submitWith(release, args...)
	firm.submit(args[:3]...)
	if again := firm.submit(args...); again.ID.String() != second || !again.Existing {
		t.Errorf("after %s came %s", second, again.ID)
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
