//go:build unix

package main

import (
	"cmp"
	"encoding/csv"
	"math"
	"os"
	"os/exec"
	"path/filepath"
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
}
