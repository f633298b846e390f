package main

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"capline/internal/cli/localcluster"
	"capline/internal/lab/clustertest"
)

func TestTheListOfAJobThatNobodyReadIsNeededForWhatItKept(t *testing.T) {
	t.Parallel()
	batch := func(others int) string {
		var rows strings.Builder
		for i := range 60 + others {
			fmt.Fprintf(&rows, `{"id":"D%d","family":%q,"text":"note %[1]d"}`+"\n", i, map[bool]string{true: "F"}[i < 60])
		}
		return fileOf(t, "batch.jsonl", rows.String())
	}
	p := newCluster(t)
	keeper := p.ok("submit", batch(40), "--cap", "50%", "--large-families", "local")
	p.ok("delete", keeper, "--yes")
	colleague := loggedIn(t, p.ok("login", "--share"))
	clustertest.DropCopies(t, localcluster.Home(filepath.Join(p.home, "cluster"))) // or a ledger would mend the list
	must(t, filepath.WalkDir(filepath.Join(p.home, "cluster", "blobs", "archives", "sent"), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Name() == keeper && !entry.IsDir() {
			err = os.WriteFile(path, []byte("damaged"), 0o600)
		}
		return err
	}))
	next := []string{"submit", batch(300), "--cap", "50%"}
	colleague.exits(1, "is damaged", next...)
	if colleague.run(append(next, "--fresh-budget")...); colleague.countJobs() != 0 {
		t.Fatal("a fresh budget made a job")
	}
	colleague.ok(append(next, "--send-kept", keeper)...)
}

func TestAnUnreadUploadThatIsDeletedWithItsRerunMayBeSentAgain(t *testing.T) {
	t.Parallel()
	p, mail := newCluster(t), folderOf(t, documents(20))
	id := p.ok("submit", mail, "--cap", "100%")
	p.ok("cancel", id)
	p.awaitJob(id, archived)
	p.ok("cancel", p.ok("rerun", id, "--name", "again"))
	p.run("delete", id, "--with-reruns", "--yes") // A busy cluster may finish that later.
	if again := p.ok("submit", mail, "--cap", "100%"); again == id {
		t.Error("it gave the job that was deleted")
	}
}
