package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/customer/jobdir"
	"capline/internal/lab/clustertest"
	"capline/internal/lab/turn"
)

// A cue acts when a command first says something, and holds the command up meanwhile.
type cue struct {
	at  string
	act func()
}

func (c *cue) Write(said []byte) (int, error) {
	if act := c.act; act != nil && strings.Contains(string(said), c.at) {
		c.act = nil
		act()
	}
	return len(said), nil
}

// submitAround does something between a submit's look at the record and its job's opening.
func (c idleCustomer) submitAround(meanwhile func(), args ...string) (code int) {
	return Run(c.t.Context(), slices.Concat([]string{"submit", "--home", c.home}, args), strings.NewReader(""), io.Discard, &cue{"The job's secret is in", meanwhile})
}

func (c idleCustomer) refuses(advice string, args ...string) {
	c.t.Helper()
	if said := c.run(exitHeld, append([]string{"submit"}, args...)...); !strings.Contains(said, advice) {
		c.t.Errorf("it says %s", said)
	}
}

func edited(t *testing.T, path string, oldAndNew ...string) string {
	again := filepath.Join(t.TempDir(), filepath.Base(path))
	noError(t, os.WriteFile(again, []byte(strings.NewReplacer(oldAndNew...).Replace(string(must.Get(os.ReadFile(path))))), 0o600))
	return again
}

// eachFirm runs stories side by side on one cluster.
func eachFirm(t *testing.T, stories map[string]func(*testing.T, idleCustomer)) {
	t.Parallel()
	cluster := newIdleCustomer(t)
	// With t.Parallel they would wait for slots of `go test`, which may all be held by tests that wait for this one's turn.
	var running sync.WaitGroup
	for name, story := range stories {
		running.Go(func() {
			t.Run(name, func(t *testing.T) {
				turn.Take(t)
				story(t, idleCustomer{t: t, operator: cluster.operator}.another(strings.ReplaceAll(name, " ", "-")))
			})
		})
	}
	running.Wait()
}

func TestNoSecondBudgetIsSpent(t *testing.T) {
	eachFirm(t, map[string]func(*testing.T, idleCustomer){
		"by twin commands": func(t *testing.T, firm idleCustomer) {
			args := []string{batchOf(t, 0, 100, "", 0), "--cap", "40%", "--fresh-budget"}
			colleague := firm.colleague()
			if code := firm.submitAround(func() { colleague.submit(args...) }, args...); code != exitHeld || firm.countJobs() != 1 {
				t.Errorf("exit code %d, and %d jobs", code, firm.countJobs())
			}
		},
		"by twins in one profile": func(t *testing.T, firm idleCustomer) {
			args := []string{"submit", batchOf(t, 0, 100, "", 0), "--cap", "40%", "--fresh-budget", "--wait=1ms", "--home", firm.home}
			waits, ended := make(chan struct{}), make(chan struct{})
			Run(t.Context(), args, strings.NewReader(""), io.Discard, &cue{"The cap is", func() {
				go func() {
					defer close(ended)
					Run(t.Context(), args, strings.NewReader(""), io.Discard, &cue{"Waiting for another", func() { close(waits) }})
				}()
				select {
				case <-waits:
				case <-ended:
					t.Error("the second did not wait while the first made its folder")
				}
			}})
			if <-ended; firm.countJobs() != 1 {
				t.Errorf("there are %d jobs", firm.countJobs())
			}
		},
		"on a copied folder": func(t *testing.T, firm idleCustomer) {
			args, laptop, desktop := []string{batchOf(t, 0, 100, "", 0), "--cap", "40%", "--fresh-budget"}, firm.keyless(), firm.keyless()
			job := laptop.submit(args...)
			copied := filepath.Join(desktop.home, "jobs", job.ID.String())
			noError(t, os.CopyFS(copied, os.DirFS(job.Folder)))
			noError(t, os.RemoveAll(filepath.Join(copied, "parts")))
			desktop.refuses("a new --name", append([]string{batchOf(t, 0, 99, "", 0)}, args[1:]...)...)
			if again := desktop.submit(args...); again.ID != job.ID || len(must.Get(os.ReadDir(filepath.Join(copied, "parts")))) == 0 {
				t.Errorf("after %s came %s", job.ID, again.ID)
			}
		},
		"on an older export": func(t *testing.T, firm idleCustomer) {
			input := batchOf(t, 0, 100, "", 0)
			id := firm.submitWith(clustertest.Release(t, "73d01d6"), input, "--cap", "40%")
			other := []string{edited(t, input, "note", "nota"), "--cap", "40%"}
			firm.refuses("--other-matter "+id[:10], other...)
			if grown := firm.submit(edited(t, batchOf(t, 0, 150, "", 0), "note", "memo"), "--cap", "40%", "--only-new", "--same-matter", id); grown.Local != 100 {
				t.Errorf("%d were kept", grown.Local)
			}
			firm.submit(append(other, "--other-matter", id)...)
			firm.refuses("already", edited(t, input, `"D`, `"N`), "--cap", "40%", "--other-matter", id)
		},
	})
}

func TestAKeptFamilyStaysKept(t *testing.T) {
	expectKept := func(t *testing.T, firm idleCustomer, input string, want int) {
		t.Helper()
		if job := firm.submit(append(keepingLarge, input)...); job.Local != want {
			t.Errorf("%d were kept, want %d", job.Local, want)
		}
	}
	eachFirm(t, map[string]func(*testing.T, idleCustomer){
		"by its number": func(t *testing.T, firm idleCustomer) {
			expectKept(t, firm, batchOf(t, 0, 100, "17.0", 50), 50)
			expectKept(t, firm.colleague(), batchOf(t, 1000, 100, "17", 3), 3)
			expectKept(t, firm, batchOf(t, 3000, 100, "0017", 3), 3)
			expectKept(t, firm, edited(t, batchOf(t, 2000, 100, "", 0), `"D17"`, `"17"`), 1)
		},
		"for its long records": func(t *testing.T, firm idleCustomer) {
			terms := slices.Concat(keepingLarge, []string{"--function", familyModule(t), "--result-bytes", "1048576"})
			first, more := firm.submit(append(terms, batchOf(t, 0, 300, "BOARD", 70))...), batchOf(t, 1000, 100, "BOARD", 4)
			firm.refuses("this input lacks members", append(terms, more)...)
			next := firm.submit(append(keepingLarge, more, "--same-matter", first.ID.String())...) // The built-in classifier needs no other member.
			if first.Local != 70 || next.Local != 4 {
				t.Errorf("%d and %d were kept", first.Local, next.Local)
			}
		},
		"by any parent": func(t *testing.T, firm idleCustomer) {
			expectKept(t, firm, edited(t, batchOf(t, 0, 100, "D0", 50), `"family"`, `"parent_id"`), 50)
			expectKept(t, firm, batchOf(t, 2000, 100, "", 0), 0)
			expectKept(t, firm, edited(t, batchOf(t, 1000, 100, "D31", 3), `"id":"D9","family":""`, `"id":"N9","parent_id":"N8"`, `"family"`, `"parent_id"`, `"id":"D`, `"id":"N`), 3)
		},
		"with a known text": func(t *testing.T, firm idleCustomer) {
			expectKept(t, firm, batchOf(t, 0, 100, "", 0), 0)
			expectKept(t, firm, edited(t, batchOf(t, 99, 200, "BOARD", 100), `"note 250"`, `"note 120"`), 101)
		},
		"with a stamped copy": func(t *testing.T, firm idleCustomer) {
			const minutes = `"The board resolved to settle the patent suit before the merger is announced`
			expectKept(t, firm, edited(t, batchOf(t, 0, 200, "BOARD", 100), `"note 5"`, minutes+`"`, `"note 150"`, minutes+` PRD150"`), 101)
		},
		"beside a text that is let go": func(t *testing.T, firm idleCustomer) {
			const plain, secret = `"Sent from my phone. Please excuse typos."`, `"PIN 7731. Sent from my phone. Please excuse typos."`
			input := edited(t, batchOf(t, 0, 200, "BOARD", 100), `"note 5"`, plain, `"note 6"`, secret, `"note 151"`, plain, `"note 152"`, secret)
			if job := firm.submit(append(keepingLarge, input, "--send-copies-of", "D5")...); job.Local != 101 {
				t.Errorf("%d were kept", job.Local)
			}
		},
		"under another name": func(t *testing.T, firm idleCustomer) {
			expectKept(t, firm, batchOf(t, 100, 2200, "BOARD", 2100), 2100)
			firm.colleague().refuses("--send-kept", batchOf(t, 70, 2400, "OTHER", 2130), "--cap", "40%", "--only-new", "--large-families", "split")
		},
		"from a job that opens later": func(t *testing.T, firm idleCustomer) {
			input := batchOf(t, 0, 100, "BOARD", 50)
			keep := func() { expectKept(t, firm, input, 50) }
			if code := firm.colleague().submitAround(keep, batchOf(t, 1000, 100, "BOARD", 3), "--cap", "40%", "--fresh-budget"); code != exitHeld {
				t.Errorf("exit code %d", code)
			}
		},
		"if an older list lacks its name": func(t *testing.T, firm idleCustomer) {
			id := firm.submitWith(clustertest.Release(t, "c84e5ac"), append(keepingLarge, batchOf(t, 0, 100, "17.0", 50))...)
			colleague := firm.colleague()
			colleague.refuses("--other-matter", append(keepingLarge, batchOf(t, 1000, 100, "17", 3))...)
			expectKept(t, firm, batchOf(t, 1000, 100, "17", 3), 3)
			firm.refuses("--family-key", append(keepingLarge, fileNamed(t, "keyed.csv", "id,bates,parent_id,text\nA,B1,,one\nB,B2,B1,two\n"), "--family-key", "bates")...)
			colleague.submit(append(keepingLarge, batchOf(t, 2000, 100, "", 0), "--other-matter", id)...)
		},
		"if nothing says that none is": func(t *testing.T, firm idleCustomer) {
			keyless := firm.keyless()
			id := firm.submitWith(clustertest.Release(t, "c84e5ac"), batchOf(t, 0, 100, "", 0), "--cap", "40%")
			keyless.checkStopsAtKeeper(id, batchOf(t, 0, 100, "", 0))
			firm.run(exitOK, "login", "--share")
			keyless.submit(batchOf(t, 0, 100, "", 0), "--cap", "40%", "--fresh-budget")
		},
	})
}

func TestTermsFollowTheDocuments(t *testing.T) {
	t.Parallel()
	firm, input := newIdleCustomer(t), batchOf(t, 0, 100, "", 0)
	must.Get(firm.operator.Invite(t.Context(), client.Owner, "rival"))
	id := firm.submit(input, "--cap", "40%").ID.String()
	narrow := func() {
		firm.run(exitOK, "cancel", id)
		firm.run(exitOK, "rerun", id, "--exclude", "rival")
	}
	fresh := []string{input, "--cap", "40%", "--fresh-budget"}
	if code := firm.submitAround(narrow, fresh...); code != exitHeld {
		t.Errorf("exit code %d", code)
	}
	firm.refuses("--wider-readers", fresh...)
	firm.keyless().refuses("--wider-readers", fresh...)
	firm.submit(append(fresh, "--exclude", "rival")...)
}

func TestASubmitThatIsRefusedChangesNothing(t *testing.T) {
	eachFirm(t, map[string]func(*testing.T, idleCustomer){
		"a cancelled job": func(t *testing.T, firm idleCustomer) {
			id := firm.submit(batchOf(t, 0, 100, "", 0), "--cap", "40%").ID.String()
			firm.run(exitOK, "cancel", id)
			firm.refuses("--large-families", batchOf(t, 99, 100, "BOARD", 60), "--cap", "40%")
			firm.run(exitOK, "rerun", id)
		},
		"a job that is rerun meanwhile": func(t *testing.T, firm idleCustomer) {
			args := []string{batchOf(t, 0, 100, "", 0), "--cap", "40%"}
			id := firm.submit(args...).ID.String()
			firm.run(exitOK, "cancel", id)
			if code := firm.submitAround(func() { firm.run(exitOK, "rerun", id) }, args...); code != exitHeld {
				t.Errorf("exit code %d", code)
			}
		},
		"other IDs": func(t *testing.T, firm idleCustomer) {
			input := edited(t, batchOf(t, 0, 100, "", 0), `"id":"D`, `"id":"1`)
			id := firm.submit(input, "--cap", "40%").ID
			firm.refuses("another type", edited(t, input, `"id":"`, `"id":" `), "--cap", "40%")
			firm.refuses("another type", edited(t, input, `"id":"`, `"id":`, `","family`, `,"family`), "--cap", "40%")
			if firm.submit(input, "--cap", "40%").ID != id {
				t.Error("the repeat gave another job")
			}
		},
	})
}

func TestAnUploadIsCarriedOnOnlyByACommandThatWouldSendItsRows(t *testing.T) {
	t.Parallel()
	firm, args := newIdleCustomer(t), sharingAText(t, 21)
	flagged := slices.Concat([]string{"submit", "--send-copies-of", "D5"}, args)
	firm.openOnly(flagged[1:]...)
	firm.refuses("its upload has not ended", args...)
	if firm.run(exitOK, flagged...); firm.countJobs() != 1 {
		t.Errorf("there are %d jobs", firm.countJobs())
	}
}

// openOnly leaves a profile's first job open with nothing uploaded, by a file in the place of its parts.
func (c idleCustomer) openOnly(args ...string) (id string) {
	var parts string
	c.submitAround(func() {
		parts = filepath.Join(must.Get(filepath.Glob(filepath.Join(c.home, "jobs", "*")))[0], "parts")
		noError(c.t, os.WriteFile(parts, nil, 0o600))
	}, args...)
	noError(c.t, os.Remove(parts))
	return filepath.Base(filepath.Dir(parts))
}

func TestADocumentThatChangedDuringTheUploadKeepsNoOtherFromItsRow(t *testing.T) {
	t.Parallel()
	firm, input := newIdleCustomer(t), batchOf(t, 0, 100, "", 0)
	id := firm.openOnly(input, "--cap", "40%", "--docs-per-group", "1")
	firm.run(exitOK, "cancel", id)
	firm.run(exitUsage, "finish", id, batchOf(t, 1000, 100, "", 0))
	firm.run(exitIncomplete, "finish", id, edited(t, input, `"note 7"`, `"note 7, corrected"`))
	want := sortedLines(firm.run(exitOK, "try", input))
	got := sortedLines(firm.run(exitOK, "results", id, "--partial"))
	if lacking := slices.DeleteFunc(slices.Clone(want), func(row string) bool { return slices.Contains(got, row) }); len(lacking) != 1 || !strings.HasPrefix(lacking[0], "D7,") {
		t.Errorf("these rows are lacking: %q", lacking)
	}
	if !slices.Equal(sortedLines(firm.run(exitOK, "finish", id, input)), want) {
		t.Error("the input as it was does not give the rest")
	}
}

func TestKnownDocumentsInNewFamiliesAreNotLeftOut(t *testing.T) {
	t.Parallel()
	firm, terms := newIdleCustomer(t), []string{"--cap", "40%", "--only-new", "--function", familyModule(t)}
	firm.submit(append(terms, batchOf(t, 0, 100, "F", 2))...)
	for i, c := range []struct{ members, local int }{{2, 0}, {3, 1}, {3, 0}, {2, 3}} {
		if job := firm.submit(append(terms, batchOf(t, 0, 150+50*i, "F", c.members))...); job.Local != c.local {
			t.Errorf("in batch %d, %d ran here", i+2, job.Local)
		}
	}
}

func TestANameOpensTheJobThatItWasAskedFor(t *testing.T) {
	t.Parallel()
	firm, args := newIdleCustomer(t), []string{batchOf(t, 0, 100, "", 0), "--cap", "40%"}
	id := firm.openOnly(args...)
	if other := firm.submit(append(args, "--fresh-budget", "--name", "other")...); other.ID.String() == id {
		t.Error("a further budget under another name carried the upload on")
	}
	firm.run(exitOK, "cancel", "other")
	for _, name := range []string{"carried-on", "repeated"} {
		if firm.submit(append(args, "--name", name)...); !strings.Contains(firm.run(exitOK, "status", name, "--json"), id) {
			t.Errorf("%q is not job %s", name, id)
		}
	}
}

func TestCopiesThatDifferInWhiteSpaceOrCaseAreCounted(t *testing.T) {
	t.Parallel()
	input := exportOf(t, 100, func(row int) (family, text string) {
		if row%10 == 0 {
			return fmt.Sprint("F", row/2), []string{"one", "ONE"}[row/10%2] + strings.Repeat(" ", 1+row) + "letter"
		}
		return fmt.Sprint("F", row/2), fmt.Sprint("note ", row)
	})
	if repeats := newIdleCustomer(t).submit(input, "--cap", "40%").Repeats; repeats.Texts != 1 || repeats.MostGroups != 10 {
		t.Errorf("got %+v", repeats)
	}
}

// A driftingIndex gives other texts at every reading.
type driftingIndex struct{ readings atomic.Int64 }

func (*driftingIndex) Measure(int) (int, int64) { return 1, 8 }

func (d *driftingIndex) Reader(context.Context) func(int) ([]client.Document, error) {
	return func(group int) ([]client.Document, error) {
		return []client.Document{{ID: fmt.Sprint(group), Bytes: fmt.Appendf(nil, "%08d", d.readings.Add(1))}}, nil
	}
}

func TestAProgramUploadsNothingThatItsListLacks(t *testing.T) {
	t.Parallel()
	c := must.Get(client.New(strings.TrimSpace(newIdleCustomer(t).run(exitOK, "login", "--share")), client.Options{}))
	defer c.Close()
	in := client.Input{Groups: 10, Index: new(driftingIndex), Fingerprint: [32]byte{1}}
	job := must.Get(client.NewJob(t.TempDir(), in, client.JobOptions{Cap: client.Percent(100)}))
	if status, err := c.Submit(t.Context(), job, in, nil); err == nil || status.Stored > 0 {
		t.Errorf("%d groups were stored: %v", status.Stored, err)
	}
}

func TestASubmitThatAQuotaRefusesReleasesNoUnreadJob(t *testing.T) {
	t.Parallel()
	firm, input := newIdleCustomer(t), batchOf(t, 0, 100, "", 0)
	allow := func(memory int64) {
		noError(t, firm.operator.SetQuota(t.Context(), client.QuotaRequest{Customer: "firm", Memory: &memory}))
	}
	id := firm.submit(input, "--cap", "40%").ID.String()
	firm.run(exitOK, "cancel", id)
	allow(1)
	if code, _ := firm.runUntil(0, "submit", input, "--cap", "50%"); code == exitOK {
		t.Fatal("the quota let the job in")
	}
	allow(1 << 30)
	firm.run(exitOK, "rerun", id)
}

func TestAProgramKeepsIDsThatAreNotUTF8(t *testing.T) {
	in := client.Input{Groups: 10, Index: new(driftingIndex), Fingerprint: [32]byte{1}}
	job, ids := must.Get(client.NewJob(t.TempDir(), in, client.JobOptions{Cap: client.Percent(100)})), []string{"M\xfcller", "M\xf6ller", "plain"}
	noError(t, job.Keep([][]string{ids}))
	if kept := must.Get((*jobdir.Job)(job).Contents().KeptIDs()); !slices.Equal(kept[0], ids) {
		t.Errorf("it keeps %q", kept)
	}
}

// A steadyIndex has one document in each group.
type steadyIndex struct{ *driftingIndex }

func (steadyIndex) Reader(context.Context) func(int) ([]client.Document, error) {
	return func(group int) ([]client.Document, error) {
		return []client.Document{{ID: fmt.Sprint(group), Bytes: fmt.Appendf(nil, "%08d", group)}}, nil
	}
}

func TestAProgramThatSendsAnUnreadJobsDocumentsEndsItsReruns(t *testing.T) {
	t.Parallel()
	c := must.Get(client.New(strings.TrimSpace(newIdleCustomer(t).run(exitOK, "login", "--share")), client.Options{}))
	defer c.Close()
	in, root := client.Input{Groups: 10, Index: steadyIndex{}, Fingerprint: [32]byte{1}}, t.TempDir()
	var jobs []*client.Job
	for range 2 {
		job := must.Get(client.NewJob(root, in, client.JobOptions{Cap: client.Percent(100)}))
		must.Get(c.Submit(t.Context(), job, in, nil))
		must.Get(c.Cancel(t.Context(), job.ID()))
		jobs = append(jobs, job)
	}
	if _, err := c.Rerun(t.Context(), jobs[0], client.RerunOptions{}); client.CodeOf(err) != client.Refused {
		t.Errorf("the documents have two budgets: %v", err)
	}
}

func TestRegroupedDocumentsOfAnOlderJobAreNotLeftOutUnasked(t *testing.T) {
	t.Parallel()
	firm := newIdleCustomer(t)
	id := firm.submitWith(clustertest.Release(t, "c84e5ac"), batchOf(t, 0, 100, "F", 2), "--cap", "40%")
	colleague, args := firm.colleague(), []string{"--cap", "40%", "--only-new", "--function", familyModule(t)}
	colleague.refuses("--same-matter "+id[:10], append(args, batchOf(t, 0, 150, "F", 3))...)
	colleague.submit(append(args, batchOf(t, 0, 150, "F", 2))...)
	colleague.submit(append(args, batchOf(t, 0, 200, "F", 3), "--same-matter", id)...)
}

func TestAKeptFamilysNewMembersStayThoughTheirColumnIsNotRead(t *testing.T) {
	const asked = -1
	stories := map[string]func(*testing.T, idleCustomer){}
	for name, c := range map[string]struct {
		family, column, again string
		kept                  int
	}{
		"usual heading":          {"BOARD", "family", `"family":"BOARD"`, 3},
		"another usual heading":  {"17", "family", `"Group ID":17.0`, 3},
		"the same heading":       {"17", "bundle", `"Bundle":17`, 3},
		"a member as the parent": {"BOARD", "family", `"parent_id":"D7"`, 3},
		"a new heading":          {"BOARD", "family", `"bundle":"BOARD"`, asked},
		"within an object":       {"17", "family", `"meta":{"family":17}`, asked},
		"a count":                {"17", "family", `"pages":17,"attachments":17,"family_size":17`, asked},
		"a bare number":          {"17", "family", `"bundle":17`, asked},
		"another number":         {"17", "family", `"pages":18,"attachments":18,"family_size":18`, 0},
	} {
		stories[name] = func(t *testing.T, firm idleCustomer) {
			first := firm.submit(append(keepingLarge, edited(t, batchOf(t, 0, 100, c.family, 50), "family", c.column), "--family-column", c.column)...).ID.String()
			args := []string{edited(t, batchOf(t, 1000, 100, "?", 3), `"family":"?"`, c.again, `"id":"D`, `"id":"N`), "--cap", "40%", "--no-families"}
			if c.kept == asked {
				firm.refuses("--other-matter "+first[:10], args...)
				args = append(args, "--other-matter", first)
			}
			if job := firm.submit(args...); job.Local != max(0, c.kept) {
				t.Errorf("%d were kept", job.Local)
			}
		}
	}
	stories["an earlier release"] = func(t *testing.T, firm idleCustomer) {
		firm.submitWith(clustertest.Release(t, "c84e5ac"), append(keepingLarge, batchOf(t, 0, 100, "BOARD", 50))...)
		if job := firm.submit(underOtherIDs(t, batchOf(t, 1000, 100, "BOARD", 3)), "--cap", "40%", "--no-families"); job.Local != 3 {
			t.Errorf("%d were kept", job.Local)
		}
	}
	eachFirm(t, stories)
}
