package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"capline/internal/lab/clustertest"
	"capline/internal/proto/api"
)

func TestAnUploadThatTheLastReleaseMisreadIsCarriedOn(t *testing.T) {
	checkCarryingOnMisread(t, "Köln,,café\n", "misread 1 document")
}

func TestAMisreadUploadWithAFreshBudgetIsCarriedOn(t *testing.T) {
	checkCarryingOnMisread(t, "A,-1,a\nB,F,b\nC,F,c\nE,,e\nG,-1,g\nH,-1,h\nI,-1,i\n", "misread its families", "--fresh-budget")
}

func TestAnUploadOfMisreadTextsWithAFreshBudgetIsCarriedOn(t *testing.T) {
	checkCarryingOnMisread(t, "Köln,,café\n", "misread 1 document", "--fresh-budget")
}

func checkCarryingOnMisread(t *testing.T, firstRows, note string, flags ...string) {
	t.Parallel()
	p := newCluster(t)
	token, err := api.ParseToken(p.ok("invite", "probe"))
	must(t, err)
	link, rows := newMeteredLink(t, token.Addrs[0]), "id,family,text\n"+firstRows
	for i := range 8 {
		rows += fmt.Sprintf("D%d,,%s\n", i, hexNoise(i, 1<<19))
	}
	path := filepath.Join(t.TempDir(), "export.csv")
	must(t, os.WriteFile(path, []byte(rows), 0o600))
	submit := []string{"submit", path, "--encoding", "windows-1252", "--cap", "100%"}

	link.allowance.Store(1 << 20)
	old := p
	old.program = clustertest.Release(t, lastRelease)
	customer := old.newCustomer("ann", "--addr", link.addr)
	customer.program = old.program
	running := customer.start(append(submit, flags...)...)
	eventually(t, func() (bool, any) { return link.sent.Load() > link.allowance.Load(), link.sent.Load() })
	running.kill()
	running.wait()
	link.allowance.Store(1 << 40)

	customer.program = ""
	if again := customer.run(append(submit, flags...)...); again.code != 0 || !strings.Contains(again.stderr, "Carrying on") || !strings.Contains(again.stderr, note) {
		t.Fatalf("the repeat gave %v", again)
	}
	id := customer.ok(submit...)
	if status := ask[jobStatus](customer, "status", id); status.Stored != status.Terms.Groups || customer.countJobs() != 1 {
		t.Errorf("%d of %d groups are stored, in one of %d jobs", status.Stored, status.Terms.Groups, customer.countJobs())
	}
	if customer.ok(append(submit, "--fresh-budget")...) == id {
		t.Error("a fresh budget gave the same job")
	}
	if again := customer.run(submit...); again.code != 0 || strings.Contains(again.stderr, "misread") {
		t.Errorf("the new job is not of the right texts: %v", again)
	}
}
