package cli

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"capline/client"
	"capline/internal/base/must"
)

func TestCopiesOfAKeptFamilysTextsAreKeptInTheSameBatch(t *testing.T) {
	t.Parallel()
	// One copy is in no family, and one is in a family of three. Blank documents are no copies.
	batch := func(from, members int) []string {
		return append([]string{exportOf(t, 200, func(row int) (family, text string) {
			if text = fmt.Sprint("note ", from+row); row == 150 || row == 160 {
				text = fmt.Sprint("note ", from+1)
			} else if row == 0 && from == 0 || row == 170 {
				text = ""
			}
			if row < members {
				family = "BOARD"
			} else if row >= 160 && row < 163 {
				family = fmt.Sprint("F", from)
			}
			return family, text
		})}, keepingLarge...)
	}
	firm := newIdleCustomer(t)
	first := firm.submit(batch(0, 100)...)
	if first.Local != 104 || firm.submit(batch(0, 100)...).ID != first.ID {
		t.Errorf("%d were kept, or the repeat gave another job", first.Local)
	}
	if delta := firm.submit(batch(1000, 7)...); delta.Local != 11 {
		t.Errorf("of a batch with 7 new members, %d were kept", delta.Local)
	}
}

func TestWhatAProgramKeepsIsOnRecordByItsTextsBeforeItsJobOpens(t *testing.T) {
	t.Parallel()
	firm, root := newIdleCustomer(t), t.TempDir()
	c := must.Get(client.New(strings.TrimSpace(firm.run(exitOK, "login", "--share")), client.Options{}))
	defer c.Close()
	var groups [][]client.Document
	var kept [][]string
	for i := range 30 {
		if groups = append(groups, []client.Document{{ID: fmt.Sprint("row ", i), Bytes: fmt.Append(nil, "letter ", i)}}); i >= 20 {
			kept = append(kept, []string{groups[i][0].ID})
		}
	}
	jobOf := func(sent int, options client.JobOptions) (*client.Job, func() error) {
		in := client.InputOf(groups[:sent])
		options.Cap = client.Percent(100)
		job := must.Get(client.NewJob(root, in, options))
		return job, func() error { _, err := c.Submit(t.Context(), job, in, nil); return err }
	}
	run := func(job *client.Job) {
		must.Get(c.FinishKept(t.Context(), job, client.FinishOptions{Documents: func(group uint32, _ []string) ([]client.Document, error) {
			return groups[20+group-job.Terms().Groups], nil
		}}))
	}
	expect := func(err error, words string) {
		t.Helper()
		if err == nil || !strings.Contains(err.Error(), words) {
			t.Fatalf("got %v, want %q", err, words)
		}
	}
	withCopy, submit := jobOf(21, client.JobOptions{})
	noError(t, withCopy.Keep(kept))
	run(withCopy)
	expect(submit(), `keeps document "row 20", and would send a copy`)

	job, submit := jobOf(20, client.JobOptions{})
	noError(t, job.Keep(kept))
	expect(submit(), "call FinishKept before Submit")
	run(job)
	noError(t, submit())
	noError(t, job.Keep(kept))
	expect(job.Keep(append(kept, []string{"late"})), "call Keep before Submit")
	if batch := firm.submit(matterOf(t, 40), "--cap", "100%", "--only-new"); batch.Documents != 10 {
		t.Errorf("under other IDs, %d were sent", batch.Documents)
	}

	must.Get(c.Cancel(t.Context(), job.ID()))
	_, submit = jobOf(30, client.JobOptions{FreshBudget: true})
	expect(submit(), "JobOptions.SendKept")
	var all []client.JobID
	for _, status := range must.Get(c.Jobs(t.Context())) {
		all = append(all, status.ID)
	}
	_, submit = jobOf(30, client.JobOptions{FreshBudget: true, SendKept: all})
	noError(t, submit())
}

func TestOnlyTheFlagThatNamesItsJobSendsAKeptFamily(t *testing.T) {
	t.Parallel()
	firm, input := newIdleCustomer(t), batchOf(t, 0, 100, "BOARD", 50)
	keeper := firm.submit(append(keepingLarge, input)...).ID.String()
	firm.run(exitOK, "cancel", keeper)
	var advised []string
	for _, flags := range []string{"--large-families accept", "--large-families split", "--fresh-budget"} {
		said := firm.run(exitHeld, append(strings.Fields("submit "+flags), input, "--cap", "100%")...)
		advised = strings.Fields(regexp.MustCompile(`--send-kept \w+`).FindString(said))
	}
	if job := firm.submit(append(advised, input, "--cap", "100%")...); job.Documents != 100 {
		t.Errorf("with %v, %d were sent", advised, job.Documents)
	}
}

// sharingAText has a large family and 100 of two documents each, of which so many have one of its texts.
func sharingAText(t *testing.T, families int) []string {
	return append([]string{exportOf(t, 600, func(row int) (family, text string) {
		if family, text = "BOARD", fmt.Sprint("note ", row); row >= 400 {
			family = fmt.Sprint("F", row/2)
		}
		if row == 5 || row >= 400 && row < 400+2*families && row%2 == 1 {
			text = "Document produced in" + strings.Repeat(" ", 1+row%3) + "native format."
		}
		return family, text
	})}, keepingLarge...)
}

func TestACommonTextOfAKeptFamilyIsSentOnlyIfAFlagNamesIt(t *testing.T) {
	t.Parallel()
	cluster := newIdleCustomer(t)
	for families, kept := range map[int]int{9: 418, 20: 440, 21: 400, 100: 400} {
		firm, args := cluster.another(families), sharingAText(t, families)
		if kept == 400 {
			args = append(args, "--send-copies-of", "D5")
		}
		first := firm.submit(args...)
		if first.Local != kept || firm.submit(args...).ID != first.ID {
			t.Errorf("in %d families: %d were kept, or the repeat gave another job", families, first.Local)
		}
		firm.run(exitOK, "cancel", first.ID.String())
		if again := firm.submit(args...); again.Local != kept || again.ID == first.ID {
			t.Errorf("in %d families: once the job was cancelled, %d were kept", families, again.Local)
		}
	}
}

func TestRepliesToAKeptMailStayInItsBatchAndInALaterOneThatHasIt(t *testing.T) {
	t.Parallel()
	const body = "Counsel advises that the board settle before the trial, since the engineers knew of the fault in the valve and wrote that down.\n"
	const signature = "Ann Lee, partner. This message is meant for its addressee alone, and may be privileged. If it has reached you by mistake, tell the sender and destroy every copy."
	batch := func(rows int) []string {
		return append([]string{exportOf(t, rows, func(row int) (family, text string) {
			if text = fmt.Sprint("note ", row); row == 0 {
				text = body + signature
			} else if row > 100 && row%100 < 3 {
				text = fmt.Sprint("Agreed, item ", row, ".\nAnn wrote:\n> ", body)
			}
			if row < 100 {
				family = "BOARD"
			}
			return family, text
		})}, keepingLarge...)
	}
	firm := newIdleCustomer(t)
	if first := firm.submit(batch(200)...); first.Local != 102 {
		t.Errorf("%d were kept", first.Local)
	}
	later := firm.submit(batch(300)...)
	if later.Local != 3 || firm.submit(batch(300)...).ID != later.ID {
		t.Errorf("of the later batch %d were kept, or the repeat gave another job", later.Local)
	}
}
