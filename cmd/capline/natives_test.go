package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"capline/client"
	"capline/internal/inference/shipped"
	"capline/internal/lab/clustertest"
	"capline/internal/lab/functiontest"
	"capline/internal/lab/natives"
)

func folderWith(t *testing.T, files map[string]string) string {
	folder := t.TempDir()
	for name, content := range files {
		must(t, os.WriteFile(filepath.Join(folder, name), []byte(content), 0o600))
	}
	return folder
}

func TestACollectionGoesFromItsFolderToRows(t *testing.T) {
	t.Parallel()
	p, words := newCluster(t), unrelatedTexts(10)
	collection := folderWith(t, map[string]string{
		"a.pdf": natives.PDF(words[0]), "b.doc": natives.DOC(words[1], ""), "c.zip": natives.ZIP("d.xlsx", natives.XLSX(words[2]), "e.pptx", natives.PPTX(words[3])),
		"f.mbox": natives.Mailbox(encodedMail(1, words[4], natives.DOCX(words[5])), encodedMail(2, words[6], words[7])), "g.html": "<p>" + words[8], "h.pdf": natives.Scan(),
	})
	const oneScan = "no text could be extracted from 1 document"
	want := p.exits(7, oneScan, withModel("try", collection)...).stdout
	var ids []string
	for line := range strings.Lines(want) {
		id, _, _ := strings.Cut(line, ",")
		ids = append(ids, id)
	}
	slices.Sort(ids)
	if got := strings.Join(ids, " "); got != "a.pdf b.doc c.zip/d.xlsx c.zip/e.pptx f.mbox/1.eml f.mbox/1.eml/1-note.txt f.mbox/2.eml f.mbox/2.eml/1-note.txt g.html h.pdf id" {
		t.Fatalf("the rows are\n%s", want)
	}
	if builtIn := p.exits(7, oneScan, "try", collection).stdout; strings.Count(builtIn, "\n") != len(ids) || !strings.Contains(builtIn, "needs OCR") {
		t.Errorf("the built-in classifier gives\n%s", builtIn)
	}
	submit := withModel("submit", collection, "--cap", "100%")
	id := p.ok(submit...)
	if again := p.ok(submit...); again != id {
		t.Errorf("the same command gave job %s after %s", again, id)
	}
	p.ok("cancel", id)
	if got := p.exits(7, oneScan, "finish", id, collection).stdout; got != want {
		t.Errorf("finish gives\n%s\nand try\n%s", got, want)
	}
}

func TestANativeFileHasOneBudgetInEveryForm(t *testing.T) {
	t.Parallel()
	operator, words := newCluster(t), unrelatedTexts(12)
	pdfs, others, texts, attached := map[string]string{}, map[string]string{}, map[string]string{}, map[string]string{}
	var extracted, reworded [][]client.Document
	for i := range 4 {
		name := fmt.Sprint(i, ".pdf")
		pdfs[name], others["other-"+name], texts[name+".txt"] = natives.PDF(words[i]), natives.PDF(words[4+i]), words[i]
		attached[name+".eml"] = encodedMail(1, words[8+i], pdfs[name])
		docs := client.Extract(client.Document{ID: name, Bytes: []byte(pdfs[name])})
		extracted, reworded = append(extracted, docs), append(reworded, slices.Clone(docs))
		reworded[i][0].Bytes = []byte(words[8+i]) // As another version of the extractor might have read it.
	}
	raw := []string{"--function", fileOf(t, "bytes.wasm", strings.Replace(string(functiontest.Build(t, "capline/cmd/capline/testdata/whole")), `"extracted": false`, `"bytes":     true `, 1))}
	submit := func(files map[string]string, function []string) []string {
		return append([]string{"submit", folderWith(t, files), "--cap", "100%", "--no-combine"}, function...)
	}
	fromGo := func(p person, groups [][]client.Document) error {
		c, err := client.New(p.ok("login", "--share"), client.Options{})
		must(t, err)
		defer c.Close()
		data, err := client.OpenData(tinyModel("classify"))
		must(t, err)
		job, err := client.NewJob(t.TempDir(), client.InputOf(groups), client.JobOptions{Cap: client.Percent(100), Module: shipped.Module(), Data: data})
		must(t, err)
		_, err = c.Submit(t.Context(), job, client.InputOf(groups), nil)
		return err
	}

	p := operator.newCustomer("raw-first")
	p.ok(submit(pdfs, raw)...)
	p.exits(6, "", submit(pdfs, withModel())...)
	p.exits(6, "", submit(texts, withModel())...)
	p.ok(submit(others, withModel())...)

	p = operator.newCustomer("reworded-first")
	must(t, fromGo(p, reworded))
	p.exits(6, "", submit(pdfs, withModel())...)
	p.exits(6, "", submit(pdfs, raw)...)

	p = operator.newCustomer("attached-first")
	p.ok(submit(attached, withModel())...)
	p.exits(6, "", submit(pdfs, raw)...)

	p = operator.newCustomer("earlier")
	earlier := p
	earlier.program = clustertest.Release(t, "525c198")
	earlier.ok(submit(pdfs, raw)...)
	p.exits(6, "", submit(pdfs, withModel())...)
	if err := fromGo(p, extracted); err == nil || !strings.Contains(err.Error(), "has 4 of them") {
		t.Errorf("a program gets %v", err)
	}
}
