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
	"capline/internal/lab/functiontest"
	"capline/internal/proto/api"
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

// another is a further customer of the cluster.
func (c idleCustomer) another(name any) idleCustomer {
	c.home = c.t.TempDir()
	c.run(exitOK, "login", must.Get(c.operator.Invite(c.t.Context(), client.Customer, fmt.Sprint("another-", name)))[0].Token.Encode())
	return c
}

func noError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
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

func underOtherIDs(t *testing.T, export string) string {
	noError(t, os.WriteFile(export, []byte(strings.ReplaceAll(string(must.Get(os.ReadFile(export))), `"id":"D`, `"id":"N`)), 0o600))
	return export
}

func TestAKeptFamilyIsKeptUnderOtherIDsAndByItsName(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
	const members = spec.MaxGroupDocs + 1
	firm, flags := newIdleCustomer(t), []string{"--cap", "100%", "--large-families", "local", "--only-new", "--docs-per-group", "100"}
	firm.submit(append(flags, batchOf(t, 0, 2*members+100, "BOARD", members))...)
	if delta := firm.submit(append(flags, batchOf(t, 10000, 100, "BOARD", 7))...); delta.Local != 7 {
		t.Errorf("%d were kept and %d sent", delta.Local, delta.Documents)
	}
}

func TestWhatTheLastReleaseKeptStaysKeptOnceItsJobIsDeleted(t *testing.T) {
	t.Parallel()
	release, firm := clustertest.Release(t, "7781b03"), newIdleCustomer(t)
	args := append(keepingLarge, batchOf(t, 0, 100, "F", 50))
	firm.submitWith(release, args...)
	firm.run(exitOK, "delete", firm.submitWith(clustertest.Release(t, "73d01d6"), args...), "--yes")
	if next := firm.submit(append(keepingLarge, batchOf(t, 0, 400, "F", 50))...); next.Local != 50 {
		t.Errorf("%d were kept and %d sent", next.Local, next.Documents)
	}
}

func (c idleCustomer) colleague() idleCustomer {
	other := idleCustomer{c.t, c.t.TempDir(), c.operator}
	other.run(exitOK, "login", strings.TrimSpace(c.run(exitOK, "login", "--share")))
	return other
}

// earlierColleague has a login as earlier releases shared it, which is the only kind that their programs read.
func (c idleCustomer) earlierColleague() idleCustomer {
	token := must.Get(api.ParseToken(c.run(exitOK, "login", "--share")))
	token.DepositKey, c.home = api.Secret{}, c.t.TempDir()
	c.run(exitOK, "login", token.Encode())
	return c
}

func TestWhatTheLastReleaseKeptStaysKeptForAColleague(t *testing.T) {
	t.Parallel()
	release, cluster := clustertest.Release(t, "7781b03"), newIdleCustomer(t)
	next := clustertest.Release(t, "73d01d6")
	// What the job sent is left out. Nobody read it, so once it is deleted the rest is sent again.
	for i, c := range []struct {
		deleted           bool
		from, local, sent int
	}{{false, 10, 50, 300}, {true, 10, 50, 350}, {false, 0, 100, 300}, {true, 0, 50, 350}} {
		firm, args := cluster.another(i), append(keepingLarge, batchOf(t, 10, 100, "F", 50))
		firm.submitWith(release, args...)
		colleague := firm.earlierColleague()
		other := colleague.submitWith(next, append(keepingLarge, underOtherIDs(t, batchOf(t, 1000, 100, "", 0)))...) // It has the job's own list from here on.
		if job := firm.submitWith(next, args...); c.deleted {                                                        // That is the changelog's upgrade step.
			firm.run(exitOK, "delete", job, "--yes")
		}
		batch := batchOf(t, c.from, 400, "", 0)
		if c.from == 0 {
			batch = underOtherIDs(t, batch)
		}
		if next := colleague.submit(append(keepingLarge, batch, "--other-matter", other)...); next.Local != c.local || next.Documents != c.sent {
			t.Errorf("%+v: %d were kept and %d sent", c, next.Local, next.Documents)
		}
	}
}

func TestWhatTheLastReleaseKeptIsOnRecordThoughItsSubmitIsNotRepeated(t *testing.T) {
	t.Parallel()
	release, cluster := clustertest.Release(t, "7781b03"), newIdleCustomer(t)
	for name, next := range map[string]func(firm, colleague idleCustomer, job string){
		"sharing": func(firm, _ idleCustomer, _ string) { firm.run(exitOK, "login", "--share") },
		"batch": func(firm, _ idleCustomer, _ string) {
			firm.submit(append(keepingLarge, underOtherIDs(t, batchOf(t, 2000, 100, "", 0)))...)
		},
		"delete": func(firm, _ idleCustomer, job string) { firm.run(exitOK, "delete", job, "--yes") },
	} {
		firm := cluster.another(name)
		colleague := firm.colleague()
		next(firm, colleague, firm.submitWith(release, append(keepingLarge, batchOf(t, 0, 100, "F", 50))...))
		jobsLeft := map[bool]int{false: 1}[name == "delete"] // Nobody read it, so once it is deleted the rest is sent again.
		if batch := colleague.submit(append(keepingLarge, batchOf(t, 0, 400, "F", 50))...); batch.Documents != 350-50*jobsLeft {
			t.Errorf("after %s, %d were kept and %d sent", name, batch.Local, batch.Documents)
		}
	}
}

func TestAFolderThatDoesNotTellWhatWasKeptStopsANewJob(t *testing.T) {
	t.Parallel()
	release, firm := clustertest.Release(t, "7781b03"), newIdleCustomer(t)
	for i, c := range []struct {
		file         string
		old, missing bool
	}{
		{file: "job.json"}, {file: "kept"}, {file: "origin"}, {file: "kept", missing: true}, {file: "origin", missing: true},
		{file: "job.json", old: true}, {file: "kept", old: true}, {file: "kept", old: true, missing: true},
	} {
		firm, args := firm.another(i), append(keepingLarge, batchOf(t, 0, 100, "F", 50))
		var id string
		if c.old {
			id = firm.submitWith(release, args...)
		} else {
			id = firm.submitWith(clustertest.Release(t, "c84e5ac"), args...) // Later lists need no folder.
		}
		path, next := filepath.Join(firm.home, "jobs", id, c.file), append(keepingLarge, underOtherIDs(t, batchOf(t, 1000, 100, "F", 7)))
		whole := must.Get(os.ReadFile(path))
		if c.missing {
			noError(t, os.Remove(path))
		} else {
			noError(t, os.WriteFile(path, whole[:len(whole)/2], 0o600))
		}
		if said := firm.run(exitHeld, append([]string{"submit"}, next...)...); !strings.Contains(said, "its folder does not tell") {
			t.Errorf("%+v: %s", c, said)
		}
		if c.file == "job.json" || c.old {
			noError(t, os.WriteFile(path, whole, 0o600))
		} else {
			firm.submit(args...)
		}
		if delta := firm.submit(next...); delta.Local != 7 {
			t.Errorf("%+v: once it was mended, %d were kept", c, delta.Local)
		}
	}
}

func TestWhatThisReleaseKeptStaysKeptThoughItsFolderIsDamaged(t *testing.T) {
	t.Parallel()
	cluster := newIdleCustomer(t)
	for i, c := range []struct {
		file    string
		missing bool
	}{{"job.json", false}, {"kept", false}, {"origin", false}, {"kept", true}, {"origin", true}} {
		firm := cluster.another(i)
		path := filepath.Join(firm.home, "jobs", firm.submit(append(keepingLarge, batchOf(t, 0, 100, "F", 50))...).ID.String(), c.file)
		if whole := must.Get(os.ReadFile(path)); c.missing {
			noError(t, os.Remove(path))
		} else {
			noError(t, os.WriteFile(path, whole[:len(whole)/2], 0o600))
		}
		if delta := firm.submit(append(keepingLarge, underOtherIDs(t, batchOf(t, 1000, 100, "F", 7)))...); delta.Local != 7 {
			t.Errorf("%+v: %d were kept", c, delta.Local)
		}
	}
}

func TestAFamilyThatNoGroupHoldsIsAJobByItself(t *testing.T) {
	t.Parallel()
	const documents = spec.MaxGroupDocs + 1
	firm, input := newIdleCustomer(t), batchOf(t, 0, documents, "F", documents)
	rows := firm.run(exitOK, "results", firm.submit(append([]string{input}, keepingLarge...)...).ID.String())
	if strings.Count(rows, "\n") != 1+documents || rows != firm.run(exitOK, "try", input, "--large-families", "local") {
		t.Errorf("the rows are %.200s", rows)
	}
	firm.run(exitUsage, "try", input)
}

func TestAJobThatIsNamedLikeATimeIsNotTakenForTheLimit(t *testing.T) {
	t.Parallel()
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
	running := firm.submit(batchOf(t, 200, 20, "", 0), "--cap", "100%").ID.String()
	firm.run(exitOK, append(results, "--wait", running, "50ms")...)
	if said := firm.run(exitUsage, append(results, "1h", "--wait", "2h")...); !strings.Contains(said, "could be a job or the limit") {
		t.Error(said)
	}
	firm.run(exitIncomplete, "status", "--follow", "3h", "2h")
}

func TestFilesAreKnownUnderAnotherEncoding(t *testing.T) {
	t.Parallel()
	release, cluster := clustertest.Release(t, "7781b03"), newIdleCustomer(t)
	mail, table := t.TempDir(), filepath.Join(t.TempDir(), "export.csv")
	rows := "id,text\n"
	for i := range 20 {
		noError(t, os.WriteFile(filepath.Join(mail, fmt.Sprint(i, ".eml")), fmt.Append(nil, "Subject: \xe8ek\r\n\r\nHerr M\xfcller, ", i), 0o600))
		rows += fmt.Sprint("D", i, ",Herr M\xfcller und \xe8ek ", i, "\n")
	}
	noError(t, os.WriteFile(table, []byte(rows), 0o600))
	for i, c := range []struct {
		input, first, second string
		old                  bool
	}{
		{mail, "", "windows-1252", false}, {mail, "latin1", "", false}, {mail, "windows-1250", "raw", false}, {mail, "windows-1250", "windows-1252", false},
		{table, "windows-1252", "windows-1250", false}, {mail, "", "windows-1252", true},
	} {
		firm, args := cluster.another(i), []string{c.input, "--cap", "100%", "--encoding"}
		if c.old {
			firm.submitWith(release, append(args, c.first)...)
		} else {
			firm.submit(append(args, c.first)...)
		}
		if said := firm.run(exitHeld, slices.Concat([]string{"submit"}, args, []string{c.second})...); !strings.Contains(said, "all of these documents") {
			t.Errorf("%+v: %s", c, said)
		}
		// With --only-new, one row that is missed is sent.
		if code, _ := firm.runUntil(0, slices.Concat([]string{"submit", "--only-new"}, args, []string{c.second})...); code != exitOK && code != exitHeld || firm.countUploads() != 1 {
			t.Errorf("%+v: with --only-new it exits with %d, and there are %d uploads", c, code, firm.countUploads())
		}
	}
}

func TestAKeptFamilyHasEveryRowThoughNoResultHoldsThem(t *testing.T) {
	t.Parallel()
	firm, module := newIdleCustomer(t), filepath.Join(t.TempDir(), "topics.wasm")
	noError(t, os.WriteFile(module, functiontest.Example(t), 0o600))
	input := exportOf(t, 900, func(row int) (string, string) {
		return map[bool]string{true: "F"}[row < 800], fmt.Sprint("Subject: ", row, " of the many mails about the matter\n\ncontract")
	})
	id := firm.submit(append(keepingLarge, input, "--function", module)...).ID.String()
	if rows := firm.run(exitOK, "results", id, "--partial"); strings.Contains(rows, "too large") {
		t.Error(rows)
	}
	if rows := firm.run(exitOK, "try", input, "--function", module, "--large-families", "local", "--cap", "40%"); strings.Contains(rows, "too large") {
		t.Error(rows)
	}
	// Under this cap the family is sent, and no volunteer's result holds its records.
	firm.run(exitIncomplete, "try", input, "--function", module, "--large-families", "local", "--cap", "100%")
}
