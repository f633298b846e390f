package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"capline/internal/lab/clustertest"
)

// misreadExport ends its lines in CR CR LF, of which release 7781b03 left a CR in each text. Its first rows are one family.
func misreadExport(t *testing.T, family, others int) string {
	rows := []byte("id,family,text\r\r\n")
	for i := range family + others {
		rows = fmt.Appendf(rows, "M%d,%s,letter %d\r\r\n", i, map[bool]string{true: "BIG"}[i < family], i)
	}
	path := filepath.Join(t.TempDir(), "mail.csv")
	noError(t, os.WriteFile(path, rows, 0o600))
	return path
}

func TestAMisreadJobThatKeptAFamilyIsFoundAgain(t *testing.T) {
	release, firm := clustertest.Release(t, "7781b03"), newIdleCustomer(t)
	for i, flags := range [][]string{nil, {"--fresh-budget"}} {
		c, args := firm.another(i), append(flags, misreadExport(t, 100, 100), "--cap", "40%", "--large-families", "local")
		id := c.submitWith(release, args...)
		if again := c.submit(args...); again.ID.String() != id || !again.Existing {
			t.Errorf("%v: after %s came %s", flags, id, again.ID)
		}
	}
}

func TestFinishReadsAnInputAsItsJobDid(t *testing.T) {
	release, firm := clustertest.Release(t, "7781b03"), newIdleCustomer(t)
	for i, isRepeated := range []bool{false, true} {
		c, input := firm.another(i), misreadExport(t, 0, 60)
		id := c.submitWith(release, input, "--cap", "100%")
		if isRepeated { // That gives the job its roll.
			c.submit(input, "--cap", "100%")
		}
		c.run(exitUsage, "finish", id, misreadExport(t, 0, 59))
		if rows := c.run(exitOK, "finish", id, input); strings.Count(rows, "\n") != 1+60 {
			t.Error(rows)
		}
	}
}

func TestAJobWithAMisreadTextAndAnOwnFileIsFoundAgainAndFinished(t *testing.T) {
	release, firm := clustertest.Release(t, "7781b03"), newIdleCustomer(t)
	for i, flags := range [][]string{nil, {"--fresh-budget"}} {
		c, matter := firm.another(i), matterOf(t, 40)
		noError(t, os.WriteFile(filepath.Join(matter, "log.txt"), []byte("café \x01 naïve "+strings.Repeat("and more words ", 30)), 0o600))
		c.run(exitOK, "try", matter, "-o", filepath.Join(matter, "trial.csv"))
		args := append(flags, matter, "--cap", "100%", "--encoding", "windows-1252")
		id := c.submitWith(release, args...)
		if again := c.submit(args...); again.ID.String() != id || !again.Existing {
			t.Errorf("%v: after %s came %s", flags, id, again.ID)
		}
		if rows := c.run(exitOK, "finish", id, matter, "--encoding", "windows-1252"); strings.Count(rows, "\n") != 1+42 {
			t.Error(rows)
		}
	}
}

func TestAFreshJobWithAnOwnFileIsFoundBesideOneWithout(t *testing.T) {
	release, firm, matter := clustertest.Release(t, "7781b03"), newIdleCustomer(t), matterOf(t, 40)
	args := []string{matter, "--cap", "100%", "--fresh-budget"}
	firm.submitWith(release, args[:3]...)
	firm.run(exitOK, "try", matter, "-o", filepath.Join(matter, "trial.csv"))
	id := firm.submitWith(release, args...)
	if again := firm.submit(args...); again.ID.String() != id || !again.Existing {
		t.Errorf("after %s came %s", id, again.ID)
	}
}
