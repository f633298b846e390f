//go:build unix

package main

import (
	"cmp"
	"encoding/csv"
	"errors"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
)

// The model and PyTorch's labels are from examples/transformer/reference.py: `make --tiny`, and then `run`. planes.txt
// came between the two, so that its characters are not in the vocabulary.
func TestTheTransformerAgreesWithPyTorchHoweverDocumentsAreGrouped(t *testing.T) {
	t.Parallel()
	const example, given = "../../examples/transformer/", "testdata/transformer/"
	tool := func(args ...string) (string, error) {
		output, err := exec.CommandContext(t.Context(), args[0], args[1:]...).CombinedOutput()
		return string(output), err
	}
	python := cmp.Or(os.Getenv("CAPLINE_TEST_PYTHON"), "python3")
	output, err := tool("sh", "-c", `hash clang wasm-ld && "$0" -c 'import numpy, safetensors, tokenizers'`, python)
	if err != nil && os.Getenv("CAPLINE_REQUIRE_TOOLS") != "1" {
		t.Skip(output)
	}
	p, module, data := newPerson(t), filepath.Join(t.TempDir(), "transformer.wasm"), filepath.Join(t.TempDir(), "data")
	for _, command := range [][]string{{example + "build", module}, {python, example + "convert.py", given + "model", data}} {
		if output, err := tool(command...); err != nil {
			t.Fatalf("%s: %v\n%s", command[0], err, output)
		}
	}
	try := []string{"try", given + "mail", "--encoding", "raw", "--function", module, "--data"}
	alone := p.ok(append(try, data, "--docs-per-group", "1")...)
	if together := p.ok(append(try, data, "--docs-per-group", "20")...); together != alone {
		t.Errorf("one by one it gave\n%s\nand together\n%s", alone, together)
	}
	reference, err := os.ReadFile(given + "pytorch.csv")
	must(t, err)
	want, _ := csv.NewReader(strings.NewReader(string(reference))).ReadAll()
	got, _ := csv.NewReader(strings.NewReader(alone)).ReadAll()
	if len(got) != len(want) || len(got) < 2 {
		t.Fatal(alone)
	}
	for i := 1; i < len(want); i++ {
		score, _ := strconv.ParseFloat(got[i][3], 64)
		if exact, _ := strconv.ParseFloat(want[i][2], 64); got[i][0] != want[i][0] || got[i][1] != want[i][1] || math.Abs(score-exact) > 0.002 {
			t.Errorf("it gave %q, and PyTorch %q", got[i], want[i])
		}
	}
	p.exits(2, "convert.py", append(try, given+"model/model.safetensors")...)

	verdicts := func(t *testing.T, mail, text string) (a, b []string) {
		dir := t.TempDir()
		must(t, errors.Join(os.WriteFile(filepath.Join(dir, "a.txt"), []byte(mail), 0o600), os.WriteFile(filepath.Join(dir, "b.txt"), []byte(text), 0o600)))
		rows, _ := csv.NewReader(strings.NewReader(p.ok("try", dir, "--encoding", "raw", "--function", module, "--data", data))).ReadAll()
		return rows[1][1:], rows[2][1:]
	}
	t.Run("of mail it reads the subject and all that may be the body", func(t *testing.T) {
		for mail, text := range map[string]string{
			"From: Desk\nSubject: Update\nPlease pay the invoice.\n\nThanks":           "Update Please pay the invoice. Thanks",
			"From: Desk\r\nSubject: Update\r\nNote: pay the invoice.":                  "Update Note: pay the invoice.",
			"From desk Monday\nSubject: the\n\tinvoice\nTo: a,\n b\n\nPlease pay it.":  "the invoice Please pay it.",
			"\uFEFFSubject: Update\nTo: Team\n\nPlease pay.":                           "Update Please pay.",
			"Subject: Update\nNote: pay the invoice.\n\nThanks":                        "Update Note: pay the invoice. Thanks",
			"Subject: Update\nX-Mailer: a\nFollow-up: pay\n it\nCC: b\nPS: now\n\nBye": "Update Follow-up: pay it PS: now Bye",
			"Please pay the invoice.\nSubject: Update\n\nThanks":                       "Please pay the invoice. Subject: Update Thanks",
		} {
			if a, b := verdicts(t, mail, text); !slices.Equal(a, b) {
				t.Errorf("%q gave %q, and what it should read %q", mail, a, b)
			}
		}
	})
	t.Run("a model that the module would run wrongly is refused", func(t *testing.T) {
		for _, change := range []struct{ file, old, new, refusal string }{
			{"config.json", `"is_decoder": false`, `"is_decoder": true`, "an encoder"},
			{"tokenizer.json", `"truncation":null`, `"truncation":{"direction":"Left","max_length":9,"strategy":"LongestFirst","stride":0}`, "on the left"},
			{"config.json", `"0": "random-a"`, `"0": ""`, "labels of 1 to 255 bytes"},
			{"config.json", `"0": "random-a"`, `"0": 7`, ""},
		} {
			model := t.TempDir()
			must(t, os.CopyFS(model, os.DirFS(given+"model")))
			content, err := os.ReadFile(filepath.Join(model, change.file))
			must(t, errors.Join(err, os.WriteFile(filepath.Join(model, change.file), []byte(strings.Replace(string(content), change.old, change.new, 1)), 0o600)))
			output, err := tool(python, example+"convert.py", model, data)
			if (err == nil) != (change.refusal == "") || !strings.Contains(output, change.refusal) {
				t.Errorf("with %s it said %q (%v)", change.new, output, err)
			} else if err == nil && p.ok(append(try, data)...) != strings.ReplaceAll(alone, "random-a", "7") {
				t.Errorf("with %s its rows differ", change.new)
			}
		}
	})
}
