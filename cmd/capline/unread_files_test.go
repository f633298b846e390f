package main

import (
	"encoding/base64"
	"fmt"
	"slices"
	"strings"
	"testing"

	"capline/internal/lab/functiontest"
	"capline/internal/lab/natives"
)

func mailWithFiles(body string, files ...string) string {
	mail := "MIME-Version: 1.0\nContent-Type: multipart/mixed; boundary=cut\n\n--cut\n\n" + body
	for _, file := range files {
		mail += "\n--cut\nContent-Type: application/octet-stream; name=file\nContent-Transfer-Encoding: base64\n\n" + base64.StdEncoding.EncodeToString([]byte(file))
	}
	return mail + "\n--cut--\n"
}

// A module that takes bytes, as one for OCR does, reads what no extractor can.
func TestAFileWithNoTextHasOneBudgetAndStaysKept(t *testing.T) {
	t.Parallel()
	operator, words := newCluster(t), unrelatedTexts(24)
	raw := fileOf(t, "bytes.wasm", string(functiontest.Tiny{Text: `{"abi": 1, "each": true, "bytes": true}`}.Assemble()))
	extracting := fileOf(t, "text.wasm", string(functiontest.Tiny{Text: `{"abi": 1, "each": true, "extracted": true}`}.Assemble()))
	submit := func(files map[string]string, flags ...string) []string {
		return append([]string{"submit", folderWith(t, files), "--cap", "100%", "--no-combine"}, flags...)
	}
	for name, file := range map[string]string{"scan.pdf": natives.Scan(), "page.png": "\x89PNG\r\n\x1a\n\x00" + words[0]} {
		loose, attached := map[string]string{name: file}, map[string]string{"a.eml": mailWithFiles(words[1], file)}

		p := operator.newCustomer("loose-" + name)
		p.ok(submit(loose, "--function", raw)...)
		p.exits(6, "", submit(attached, "--function", raw)...)

		p = operator.newCustomer("attached-" + name)
		p.ok(submit(attached, "--function", raw)...)
		p.exits(6, "", submit(loose, "--function", raw)...)

		// Its blank row gives nothing of it away.
		p = operator.newCustomer("blank-" + name)
		p.ok(submit(attached, "--function", extracting)...)
		p.ok(submit(loose, "--function", raw)...)

		p = operator.newCustomer("kept-" + name)
		files, table := map[string]string{name: file}, "id,family,path\nscan,F,"+name+"\n"
		for i := 2; i < 18; i++ {
			files[fmt.Sprint(i, ".txt")] = words[i]
			table += fmt.Sprintf("D%d,%s,%[1]d.txt\n", i, map[bool]string{true: "F"}[i < 12])
		}
		files["export.csv"] = table
		p.ok("submit", folderWith(t, files)+"/export.csv", "--function", extracting, "--path-column", "path", "--cap", "50%", "--no-combine", "--large-families", "local")
		loose["other.txt"] = words[20]
		if report := ask[batchReport](p, submit(loose, "--function", raw, "--fresh-budget")...); report.Documents != 1 || report.Local != 1 {
			t.Errorf("%s, which a job has kept, and a new text give %+v", name, report)
		}
	}
}

func TestAnUnreadableRowHidesNothingElseOfItsMatter(t *testing.T) {
	t.Parallel()
	p, words := newCluster(t), unrelatedTexts(4)
	p.addWorkers("owner", 2)
	colleague := loggedIn(t, p.ok("login", "--share"))
	whole := fileOf(t, "whole.wasm", strings.Replace(string(functiontest.Build(t, "capline/cmd/capline/testdata/whole")), `"extracted": false`, `"extracted": true `, 1))
	submit := func(files map[string]string) string {
		return p.ok("submit", folderWith(t, files), "--matter", "acme", "--function", whole, "--cap", "100%", "--no-combine")
	}
	const oneScan = "no text could be extracted from 1 document"
	first := submit(map[string]string{"a.eml": mailWithFiles(words[0], words[1], natives.Scan()), "b.pdf": natives.Scan()})
	p.exits(7, "no text could be extracted from 2 documents", "results", "acme", "--wait")

	// The scan moves up, and so is the only member of its family that needs a row.
	changed := map[string]string{"a.eml": mailWithFiles(words[0], natives.Scan())}
	submit(changed)
	want := tableOf(t, p.exits(7, oneScan, "try", folderWith(t, changed), "--function", whole).stdout)[0]
	if got := tableOf(t, p.exits(7, "", "results", "acme", "--wait").stdout); !slices.ContainsFunc(got, func(row []string) bool { return slices.Equal(row, want) }) {
		t.Errorf("the matter has the rows %q, and its mail should have %q", got, want)
	}
	p.ok("deposit", "acme", "--kept-rows")

	last := submit(map[string]string{"copy.txt": words[1], "new.txt": words[2]})
	colleague.exits(7, "capline finish "+last[:10], "results", "acme", "--wait")
	colleague.exits(7, "capline finish "+last[:10], "results", "acme", "--since", "start")

	p.ok("delete", last, "--yes")
	p.exits(7, "no row for 2 documents", "results", "acme")
	p.exits(7, "no row for 2 documents", "results", "acme", "--since", "start")

	// An attachment that its mail has lost cannot be submitted again, and so is not missed.
	p.ok("delete", first, "--yes")
	submit(map[string]string{"a.eml": changed["a.eml"], "b.pdf": natives.Scan(), "copy.txt": words[1], "new.txt": words[2]})
	if got := p.exits(7, "no text could be extracted from 2 documents", "results", "acme", "--wait"); strings.Contains(got.stderr, "no row for") || len(tableOf(t, got.stdout)) != 5 {
		t.Errorf("with all of its documents submitted again, the matter gives\n%s%s", got.stdout, got.stderr)
	}
}
