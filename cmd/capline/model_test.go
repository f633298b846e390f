package main

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func tinyModel(task string) string { return "../../internal/inference/testdata/" + task + ".model" }

func promptFile(t *testing.T, prompt string) (path, content string) {
	content = fmt.Sprintf(`{"prompt": %q, "labels": ["A", "B"], "reason": true}`, prompt)
	return fileOf(t, "params.json", content), content
}

func TestAModelGivesOnWorkersWhatItGivesHereAndItsPromptReachesNoDisk(t *testing.T) {
	if testing.Short() {
		t.Skip("workers compile the module for each run")
	}
	t.Parallel()
	p := newCluster(t)
	workers, mail := p.addWorkers("owner", 4), folderOf(t, documents(20))
	first, firstContent := promptFile(t, "Is this about Operation Larkspur?")
	second, _ := promptFile(t, "Is this about Operation Foxglove?")
	matches := func(job string, function ...string) string {
		t.Helper()
		got := p.ok("results", job, "--wait", "--with", "function")
		if want := p.ok(append([]string{"try", mail, "--with", "function"}, function...)...); got != want {
			t.Errorf("job %s gave\n%.700s\nand this machine\n%.700s", job, got, want)
		}
		return p.ok("results", job)
	}
	submit := []string{"submit", mail, "--cap", "100%", "--model", tinyModel("prompt"), "--params"}
	id := p.ok(append(submit, first)...)
	rows := matches(id, "--model", tinyModel("prompt"), "--params", first)
	if again, other := p.ok(append(submit, first)...), p.run(append(submit, second)...); again != id || other.code == 0 {
		t.Errorf("the same command gave job %s after %s, and another prompt %+v", again, id, other)
	}
	rerun := p.ok("rerun", id, "--params", second)
	if matches(rerun, "--model", tinyModel("prompt"), "--params", second) == rows || p.ok("rerun", id, "--params", second) != rerun {
		t.Error("another prompt changed no row, or its rerun was not known again")
	}
	if kept := p.ok("rerun", id); kept == rerun || p.ok("results", kept, "--wait") != rows {
		t.Error("a rerun did not keep the prompt")
	}
	matches(p.ok("rerun", id, "--model", tinyModel("embed")), "--model", tinyModel("embed"))
	p.ok("audit", rerun)

	homes := []string{filepath.Join(p.home, "cluster")}
	for _, w := range workers {
		homes = append(homes, w.home)
	}
	traces := []string{"Larkspur", base64.StdEncoding.EncodeToString([]byte(firstContent)), fmt.Sprintf("%x", sha256.Sum256([]byte(firstContent)))}
	for _, home := range homes {
		must(t, filepath.WalkDir(home, func(path string, entry fs.DirEntry, _ error) error {
			if !entry.Type().IsRegular() {
				return nil
			}
			content, _ := os.ReadFile(path) // The servers may just have removed it.
			for _, trace := range traces {
				if bytes.Contains(content, []byte(trace)) {
					t.Errorf("%s holds %s", path, trace)
				}
			}
			return nil
		}))
	}
}

func TestAPromptOutlastsARestore(t *testing.T) {
	if testing.Short() {
		t.Skip("a restored cluster waits before it deals")
	}
	t.Parallel()
	for name, restore := range map[string]func(e *estate, job string) (goesOn string){
		"from the stored logs": func(e *estate, job string) string {
			e.loseDisks()
			return job
		},
		"from a backup": func(e *estate, job string) string {
			e.ok("cancel", job)
			e.restoreAndWait(e.backup())
			e.ok("cluster", "vouch") // No machine can.
			return strings.TrimSpace(e.run("rerun", job).stdout)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e, mail := newEstate(t), folderOf(t, documents(10))
			prompt, _ := promptFile(t, "Is this about Operation Larkspur?")
			job := restore(e, e.ok("submit", mail, "--cap", "100%", "--model", tinyModel("prompt"), "--params", prompt))
			e.addWorkers("owner", 4)
			if got, want := e.ok("results", job, "--wait"), e.ok("try", mail, "--model", tinyModel("prompt"), "--params", prompt); got != want {
				t.Errorf("the job gave\n%.700s\nand this machine\n%.700s", got, want)
			}
		})
	}
}

func TestTheSummaryCountsTheDocumentsThatWereCut(t *testing.T) {
	t.Parallel()
	long := strings.Repeat("~", 300)
	p, mail := newPerson(t), folderOf(t, []string{"short", long, long + "!"})
	p.exits(0, "Only the beginning of 2 documents was read", "try", mail, "--model", tinyModel("embed"))
	if said := p.ok("try", mail, "--model", tinyModel("classify"), "--summary", "--json"); !strings.Contains(strings.Join(strings.Fields(said), ""), `"truncated":2`) {
		t.Errorf("the summary is %s", said)
	}
}

func TestFinishRunsTheJobsPromptOrAnother(t *testing.T) {
	t.Parallel()
	for _, changes := range []bool{false, true} {
		p, mail := newCluster(t), folderOf(t, documents(5))
		prompt, _ := promptFile(t, "Well?")
		id := p.run("submit", mail, "--cap", "100%", "--model", tinyModel("prompt"), "--params", prompt).stdout
		finish := []string{"finish", strings.TrimSpace(id), mail}
		if changes {
			prompt, _ = promptFile(t, "And now?")
			finish = append(finish, "--params", prompt)
		}
		p.ok(finish...)
		if got, want := p.ok("results", finish[1], "--with", "function"), p.ok("try", mail, "--with", "function", "--model", tinyModel("prompt"), "--params", prompt); got != want {
			t.Errorf("finish gave\n%s\nand try\n%s", got, want)
		}
	}
}

// finishedHere submits a batch, which is held for want of owners, and labels it on this machine.
func finishedHere(p person, name string, function ...string) (batch string) {
	batch = fileOf(p.t, name+".jsonl", fmt.Sprintf(`{"id": %q, "text": "The %[1]s batch."}`, name))
	p.run(append([]string{"submit", batch, "--name", name, "--cap", "100%"}, function...)...)
	p.ok("finish", name, batch)
	return batch
}

func TestRowsOfTwoPromptsAreSaidToBe(t *testing.T) {
	t.Parallel()
	p := newCluster(t)
	for name, question := range map[string]string{"first": "Is it spam?", "second": "Is it spam?", "third": "Is it wanted?"} {
		prompt, _ := promptFile(t, question)
		finishedHere(p, name, "--model", tinyModel("prompt"), "--params", prompt)
	}
	for other, differs := range map[string]bool{"second": false, "third": true} {
		if got := p.run("results", "first", other); got.code != 0 || strings.Contains(got.stderr, "2 different functions") != differs {
			t.Errorf("with the %s batch: %+v", other, got)
		}
	}
}

func TestEmbeddingsOfTwoModelsAreNotMixed(t *testing.T) {
	t.Parallel()
	weights, err := os.ReadFile(tinyModel("embed"))
	must(t, err)
	const padding = 40
	weights[padding]++
	p, other := newCluster(t), fileOf(t, "other.model", string(weights))
	batch := finishedHere(p, "first", "--model", tinyModel("embed"))
	finishedHere(p, "second", "--model", tinyModel("embed"))
	finishedHere(p, "third", "--model", other)
	p.ok("results", "first", "second")
	p.ok("results", "first", "third", "--with", "function")
	p.exits(2, "cannot be compared", "results", "first", "third")
	p.exits(2, "cannot be compared", "finish", "first", batch, "--model", other)
	p.ok("cancel", "first")
	p.exits(2, "cannot be compared", "rerun", "first", "--failed", "--model", other)
}

func TestParametersThatQuoteADocumentAreRefused(t *testing.T) {
	t.Parallel()
	p, texts := newCluster(t), documents(10)
	passage := strings.Repeat("example", 29) // The tiny model has room for few tokens.
	texts[7] += passage
	quoting, _ := promptFile(t, "Like "+passage+"?")
	plain, _ := promptFile(t, "Like "+passage[:199]+"?")
	submit := []string{"submit", folderOf(t, texts), "--name", "mail", "--cap", "100%", "--model", tinyModel("prompt"), "--params"}
	p.exits(2, "the parameters quote", append(submit, quoting)...)
	p.run(append(submit, plain)...) // It is held for want of owners.
	p.ok("cancel", "mail")
	p.exits(2, "the parameters quote", "rerun", "mail", "--params", quoting)
}

func TestAModelThatCannotRunIsRefusedByName(t *testing.T) {
	t.Parallel()
	p, mail := newPerson(t), folderOf(t, documents(2))
	prompt, _ := promptFile(t, "Well?")
	p.exits(2, "python -m capline convert", "try", mail, "--model", prompt)
	p.exits(2, "python -m capline convert", "try", mail, "--model", mail)
	p.exits(2, "needs a prompt", "try", mail, "--model", tinyModel("prompt"))
	p.exits(2, "more than once", "try", mail, "--model", tinyModel("classify"), "--params", fileOf(t, "twice", `{"scores": true, "scores": false}`))
	p.exits(2, "--params needs", "try", mail, "--params", prompt)
	p.exits(2, "at most 32 KiB", "try", mail, "--model", tinyModel("prompt"), "--params", fileOf(t, "long", strings.Repeat(" ", 32<<10+1)))
	p.exits(2, `declares "params"`, "try", mail, "--function", "../../internal/lab/drill/customer/lookup.wasm", "--data", prompt, "--params", prompt)
}

func TestADemoRunsAModel(t *testing.T) {
	t.Parallel()
	p, mail, saved := newPerson(t), folderOf(t, documents(10)), filepath.Join(t.TempDir(), "labels.csv")
	p.ok("demo", mail, "--model", tinyModel("classify"), "--cap", "50%", "--results", saved)
	if got, err := os.ReadFile(saved); err != nil || !strings.Contains(string(got), p.ok("try", mail, "--model", tinyModel("classify"))) {
		t.Errorf("the demo's rows differ from try's (%v):\n%s", err, got)
	}
}
