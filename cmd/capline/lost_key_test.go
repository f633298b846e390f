package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestRepeatingTheCommandMendsAKeyThatLostItsParameters(t *testing.T) {
	t.Parallel()
	p, mail := newPerson(t), folderOf(t, documents(5))
	up := p.start("up")
	up.awaitOutput()
	prompt, _ := promptFile(t, "Well?")
	submit := []string{"submit", mail, "--cap", "100%", "--model", tinyModel("prompt"), "--params", prompt}
	id := strings.TrimSpace(p.run(submit...).stdout) // It is held for want of owners.
	up.interrupt()

	keys, err := filepath.Glob(filepath.Join(p.home, "cluster", "blobs", "keys", "*", "*", id, "*"))
	if err != nil || len(keys) == 0 {
		t.Fatalf("the job's keys are %q (%v)", keys, err)
	}
	const justTheKey = 32
	for _, key := range keys { // A try that an election cut off has left a key too.
		must(t, os.Truncate(key, justTheKey))
	}
	p.start("up").awaitOutput()
	p.run(submit...)
	if _, err := os.Stat(filepath.Join(filepath.Dir(keys[0]), "mended")); err != nil {
		t.Fatal(err)
	}
	p.addWorkers("owner", 2)
	p.awaitJob(id, func(s jobStatus) bool { return s.State.Ended() })
	if got, want := p.ok("results", id, "--wait"), p.ok("try", mail, "--model", tinyModel("prompt"), "--params", prompt); got != want {
		t.Errorf("the job gave\n%s\nand this machine\n%s", got, want)
	}
}
