package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"capline/internal/lab/functiontest"
)

func fileNamed(t *testing.T, name, content string) string {
	path := filepath.Join(t.TempDir(), name)
	noError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func moduleThatSays(t *testing.T, description string) string {
	return fileNamed(t, "function.wasm", string(functiontest.Tiny{Text: description}.Assemble()))
}

// bundled has a further column, which may hold families.
func bundled(t *testing.T, matter string) string {
	table := "id,Bundle,text\n"
	for i := range 6 {
		table += fmt.Sprintf("%s-%d,B%d,%[1]s %[2]d\n", matter, i, i/2)
	}
	return fileNamed(t, "export.csv", table)
}

func expectWords(t *testing.T, said string, wanted ...string) {
	t.Helper()
	for _, words := range wanted {
		if !strings.Contains(said, words) {
			t.Errorf("%q is not in %q", words, said)
		}
	}
}

func TestAJobThatWasNotAskedAboutFamiliesIsAskedBeforeAFunctionSeesItsGroups(t *testing.T) {
	t.Parallel()
	firm, whole, each := newIdleCustomer(t), moduleThatSays(t, `{"abi": 1}`), moduleThatSays(t, `{"abi": 1, "each": true}`)
	input := bundled(t, "lease")
	expectWords(t, firm.run(exitUsage, "submit", input, "--cap", "100%", "--function", whole), `--family-column "Bundle"`)
	firm.submit(input, "--cap", "100%", "--name", "unasked")
	firm.run(exitOK, "cancel", "unasked")
	expectWords(t, firm.run(exitUsage, "results", "unasked", "--partial", "--with", "family"), "no family column")
	expectWords(t, firm.run(exitUsage, "rerun", "unasked", "--function", whole), `"Bundle"`, "--no-families")
	expectWords(t, firm.run(exitUsage, "rerun", "unasked", "--function", whole, "--dry-run"), "--no-families")
	expectWords(t, firm.run(exitUsage, "finish", "unasked", input, "--function", whole), `"Bundle"`, "--no-families")
	firm.run(exitOK, "finish", "unasked", input, "--function", whole, "--no-families")

	firm.run(exitOK, "rerun", "unasked", "--function", each, "--name", "second")
	firm.run(exitOK, "cancel", "second")
	expectWords(t, firm.run(exitUsage, "rerun", "second", "--function", whole), "--no-families")
	firm.run(exitOK, "rerun", "second", "--function", whole, "--no-families", "--name", "third")
	firm.run(exitOK, "cancel", "third")
	firm.run(exitOK, "rerun", "third")

	firm.submit(bundled(t, "invoice"), "--cap", "100%", "--name", "answered", "--no-families")
	firm.run(exitOK, "cancel", "answered")
	firm.run(exitOK, "rerun", "answered", "--function", whole)
}

func TestAJobOfPDFsIsNotRunAgainByAFunctionThatReadsText(t *testing.T) {
	t.Parallel()
	firm, folder := newIdleCustomer(t), filepath.Dir(fileNamed(t, "memo.pdf", "%PDF-1.7"))
	expectWords(t, firm.run(exitUsage, "submit", folder, "--cap", "100%", "--function", moduleThatSays(t, `{"abi": 1}`)), `"memo.pdf" is a PDF`)
	firm.submit(folder, "--cap", "100%", "--name", "scans", "--function", moduleThatSays(t, `{"abi": 1, "bytes": true}`))
	firm.run(exitOK, "cancel", "scans")
	expectWords(t, firm.run(exitUsage, "rerun", "scans", "--built-in"), "not text")
}

func TestARunSaysHowItReadItsInputAndRefusesAFlagAboutFamiliesThatItLacks(t *testing.T) {
	alone, input := idleCustomer{t: t, home: t.TempDir()}, bundled(t, "lease")
	var rows, said strings.Builder
	if code := Run(t.Context(), []string{"try", input, "--home", alone.home}, strings.NewReader(""), &rows, &said); code != exitOK {
		t.Fatal(said.String())
	}
	expectWords(t, said.String(), `a table with "," between fields`, "in utf-8", `text from "text"`, `Not read: "Bundle"`)
	for _, flag := range []string{"--with=family", "--large-families=split", "--family-key=Bundle", "--joined-families=apart"} {
		expectWords(t, alone.run(exitUsage, "try", input, flag), "no family column")
	}
	alone.run(exitOK, "try", input, "--with=family", "--large-families=split", "--family-column", "Bundle")
}
