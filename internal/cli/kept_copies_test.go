package cli

import (
	"fmt"
	"strings"
	"testing"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/lab/knownbugs"
)

func TestCopiesOfAKeptFamilysTextsAreKeptInTheSameBatch(t *testing.T) {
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

// sendsAfterKeep counts what a batch of 40 sends, after a program has sent 20 of them and kept 10.
func sendsAfterKeep(t *testing.T, steps ...string) int {
	firm, matter := newIdleCustomer(t), matterOf(t, 40)
	c := must.Get(client.New(strings.TrimSpace(firm.run(exitOK, "login", "--share")), client.Options{}))
	defer c.Close()
	var groups [][]client.Document
	var kept [][]string
	for i := range 30 {
		if groups = append(groups, []client.Document{{ID: fmt.Sprint(i, ".txt"), Bytes: fmt.Append(nil, "letter ", i)}}); i >= 20 {
			kept = append(kept, []string{groups[i][0].ID})
		}
	}
	in := client.InputOf(groups[:20])
	job := must.Get(client.NewJob(t.TempDir(), in, client.JobOptions{Cap: client.Percent(100)}))
	for _, step := range steps {
		switch step {
		case "keep":
			noError(t, job.Keep(kept))
		case "run":
			must.Get(c.FinishKept(t.Context(), job, client.FinishOptions{Documents: func(group uint32, _ []string) ([]client.Document, error) { return groups[group], nil }}))
		case "submit":
			must.Get(c.Submit(t.Context(), job, in, nil))
		}
	}
	return firm.submit(matter, "--cap", "100%", "--only-new").Documents
}

func TestWhatAProgramKeptIsOnRecord(t *testing.T) {
	for _, steps := range [][]string{{"keep", "run", "submit"}, {"keep", "submit", "run"}, {"keep", "submit", "run", "submit"}, {"keep", "submit"}} {
		if sends := sendsAfterKeep(t, steps...); sends != 10 {
			t.Errorf("after %v, %d were sent", steps, sends)
		}
	}
}

func TestWhatAProgramKeptOnlyAfterItsSubmitIsOnRecord(t *testing.T) {
	sends := sendsAfterKeep(t, "submit", "keep", "run")
	knownbugs.Expect(t, "kept-by-a-program-after-submit", sends > 10, fmt.Sprintf("%d were sent", sends))
}

// sharingAText has a large family and 100 of two documents each, of which so many have one of its texts.
func sharingAText(t *testing.T, families int) []string {
	return append([]string{exportOf(t, 600, func(row int) (family, text string) {
		if family, text = "BOARD", fmt.Sprint("note ", row); row >= 400 {
			family = fmt.Sprint("F", row/2)
		}
		if row == 5 || row >= 400 && row < 400+2*families && row%2 == 1 {
			text = "Document produced in native format."
		}
		return family, text
	})}, keepingLarge...)
}

func TestAPlaceholderInAKeptFamilyKeepsNoOtherFamily(t *testing.T) {
	cluster := newIdleCustomer(t)
	for families, kept := range map[int]int{mostFamilies - 1: 400 + 2*(mostFamilies-1), mostFamilies: 400, 100: 400} {
		firm, args := cluster.another(families), sharingAText(t, families)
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

func TestACommonTextOfAKeptFamilyIsNotSent(t *testing.T) {
	job := newIdleCustomer(t).submit(sharingAText(t, 20)...)
	knownbugs.Expect(t, "common-text-of-a-kept-family", job.Local == 400, "20 copies were sent")
}
