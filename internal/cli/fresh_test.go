package cli

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"capline/internal/base/must"
	"capline/internal/lab/clustertest"
)

func (c idleCustomer) countJobs() int { return len(course{idleCustomer: c}.jobs()) }

func TestAFreshBudgetIsGivenOnceWhereverItsCommandWasInterrupted(t *testing.T) {
	t.Parallel()
	release, firm, customers := clustertest.Release(t, "7781b03"), newIdleCustomer(t), 0
	plain := []string{"submit", batchOf(t, 0, 100, "F", 50), "--cap", "40%", "--large-families", "local"}
	fresh := append(slices.Clone(plain), "--fresh-budget")
	for name, before := range map[string]func(idleCustomer){
		"a new job":              func(idleCustomer) {},
		"the last release's job": func(c idleCustomer) { c.submitWith(release, fresh[1:]...) },
	} {
		// The first round counts the steps.
		var steps int64
		for round := range int64(*interruptions + 1) {
			customers++
			c := firm.another(customers)
			before(c)
			at := (round*steps + int64(*interruptions) - 1) / int64(*interruptions)
			code, taken := c.runUntil(at, fresh...)
			if round == 0 {
				steps = taken
			}
			if code != exitOK {
				c.run(exitOK, fresh...)
			}
			if jobs := c.countJobs(); jobs != 1 {
				t.Fatalf("%s: after exit code %d at step %d of %d, there are %d jobs", name, code, at, steps, jobs)
			}
		}
	}
}

func TestAFreshBudgetIsGivenAgainOnlyAfterItsCommandHasSucceeded(t *testing.T) {
	t.Parallel()
	firm, input := newIdleCustomer(t), batchOf(t, 0, 100, "", 0)
	args := []string{input, "--cap", "40%", "--fresh-budget"}
	waiting := slices.Concat([]string{"submit", "--wait=1ms"}, args)
	id := firm.submitUnanswered(waiting)
	if again := firm.submitUnanswered(waiting); again != id {
		t.Fatalf("after %s came %s", id, again)
	}
	rows := slices.Collect(strings.Lines(string(must.Get(os.ReadFile(input)))))
	rows[10], rows[90] = rows[90], rows[10]
	reordered := filepath.Join(t.TempDir(), filepath.Base(input))
	noError(t, os.WriteFile(reordered, []byte(strings.Join(rows, "")), 0o600))
	if again := firm.submit(append([]string{reordered}, args[1:]...)...); again.ID.String() != id || !again.Existing {
		t.Fatalf("after %s came %s, in another order", id, again.ID)
	}
	firm.submitUnanswered(waiting)
	if firm.submit(append(args, "--name", "other")...); firm.countJobs() != 3 {
		t.Fatalf("with another name there are %d jobs", firm.countJobs())
	}
}

func TestOnlyAnotherNameGivesABudgetBesideAJobThatAwaitsItsCommand(t *testing.T) {
	t.Parallel()
	firm, input := newIdleCustomer(t), batchOf(t, 0, 100, "", 0)
	fresh := []string{"submit", "--cap", "40%", "--fresh-budget"}
	firm.submitUnanswered(append(fresh, input, "--wait=1ms"))
	others := [][]string{{input, "--cap", "50%"}, {input, "--weight", "2"}, {batchOf(t, 0, 101, "", 0)}, {batchOf(t, 1, 99, "", 0)}}
	for i, other := range others {
		if said := firm.run(exitHeld, slices.Concat(fresh, other)...); !strings.Contains(said, "the input or the flags differ") {
			t.Errorf("%v was taken for the job's own command: %s", other, said)
		}
		if firm.run(exitOK, slices.Concat(fresh, other, []string{"--name", fmt.Sprint("other-", i)})...); firm.countJobs() != 2+i {
			t.Fatalf("with %v there are %d jobs", other, firm.countJobs())
		}
	}
	firm.run(exitOK, append(fresh, batchOf(t, 200, 300, "", 0))...)
	firm.run(exitOK, append(fresh, input)...)
	if firm.run(exitOK, slices.Concat(fresh, others[0])...); firm.countJobs() != 3+len(others) {
		t.Fatalf("once its command has succeeded there are %d jobs", firm.countJobs())
	}
}

// submitUnanswered takes a command that waits, which no job of this cluster outlasts.
func (c idleCustomer) submitUnanswered(args []string) (id string) {
	c.t.Helper()
	var out, errs strings.Builder
	if code := Run(c.t.Context(), append(args, "--home", c.home), strings.NewReader(""), &out, &errs); code == exitOK || out.Len() == 0 {
		c.t.Fatalf("%v: code %d, %s", args, code, errs.String())
	}
	return strings.TrimSpace(out.String())
}

func TestRepeatingTheLastReleasesFreshBudgetSendsNothing(t *testing.T) {
	t.Parallel()
	release, firm := clustertest.Release(t, "7781b03"), newIdleCustomer(t)
	args := []string{batchOf(t, 0, 100, "", 0), "--cap", "40%", "--fresh-budget"}
	firm.submitWith(release, args[:3]...)
	second := firm.submitWith(release, args...)
	firm.submit(args[:3]...)
	if again := firm.submit(args...); again.ID.String() != second || !again.Existing {
		t.Errorf("after %s came %s", second, again.ID)
	}
}

func writtenLater(t *testing.T, path string) string {
	noError(t, os.Chtimes(path, time.Time{}, time.Now().Add(24*time.Hour)))
	return path
}

func TestAFailedCommandOfAnEarlierReleaseThatLostRowsGetsNoFurtherBudget(t *testing.T) {
	t.Parallel()
	release, firm := clustertest.Release(t, "7781b03"), newIdleCustomer(t)
	rows := []byte("DocID,Type,Text\n")
	for i := range 100 {
		rows = fmt.Appendf(rows, "D%d,text,note %[1]d\n", i)
	}
	// That release takes the row for Idaho for a header.
	input := savedAs(t, append(rows, "ID,text,the state signed it\n"...))
	args := []string{"submit", input, "--cap", "40%", "--fresh-budget"}
	said, err := exec.CommandContext(t.Context(), release, append(args, "--wait=1ms", "--home", firm.home)...).CombinedOutput()
	if err == nil || firm.countJobs() != 1 {
		t.Fatalf("it was to fail once it had made its job: %s", said)
	}
	writtenLater(t, input)
	if said := firm.run(exitHeld, append(args, "--joined", "no")...); firm.countJobs() != 1 {
		t.Errorf("its repeat made a second job: %s", said)
	}
}
