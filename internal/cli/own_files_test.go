package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"capline/internal/base/must"
	"capline/internal/base/safefile"
)

func matterOf(t *testing.T, letters int) string {
	matter := t.TempDir()
	for i := range letters {
		noError(t, os.WriteFile(filepath.Join(matter, fmt.Sprint(i, ".txt")), fmt.Append(nil, "letter ", i), 0o600))
	}
	return matter
}

func TestWhatCaplineWroteInAFolderIsLeftOutAndNamed(t *testing.T) {
	t.Parallel()
	firm, matter := newIdleCustomer(t), matterOf(t, 40)
	home := filepath.Join(matter, "profile")
	noError(t, os.Rename(firm.home, home))
	firm.home = home
	args := []string{matter, "--cap", "100%", "--name", "mail"}
	first := firm.submit(args...)
	written := []string{"a.csv", "a.dat", "a.json", "a.jsonl", "a.tsv", "a.txt"}
	for _, name := range written {
		firm.run(exitOK, "results", "mail", "--partial", "--with", "run", "-o", filepath.Join(matter, name))
	}
	noError(t, os.CopyFS(filepath.Join(matter, "backup"), os.DirFS(first.Folder)))
	noError(t, os.WriteFile(filepath.Join(matter, "login.txt"), []byte(firm.run(exitOK, "login", "--share")), 0o600))
	noError(t, safefile.Write(filepath.Join(matter, "sent", "job.json"), must.Get(os.ReadFile(filepath.Join(first.Folder, "job.json")))))
	for _, flags := range [][]string{nil, {"--whole-files"}} {
		again := firm.submit(append(flags, args...)...)
		if again.ID != first.ID || again.Input.Documents != 40 {
			t.Fatalf("%v: the repeat read %d documents, and gave job %s", flags, again.Input.Documents, again.ID)
		}
		for _, name := range append(written, "backup", "login.txt", "sent/job.json", "profile/customer.token", "profile/sent") {
			if !slices.Contains(again.Input.Own, name) {
				t.Errorf("%v: %s is not among %v", flags, name, again.Input.Own)
			}
		}
	}
	noError(t, os.WriteFile(filepath.Join(matter, "sent", "reply.txt"), []byte("a reply"), 0o600))
	if rows := firm.run(exitOK, "try", matter, "--is-document", "a.csv"); strings.Count(rows, "\n") != 1+42 || !strings.Contains(rows, "\na.csv,") || !strings.Contains(rows, "\nsent/reply.txt,") {
		t.Error(rows)
	}
}
