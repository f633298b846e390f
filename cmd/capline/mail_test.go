package main

import (
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"capline/client"
	"capline/internal/inference/shipped"
	"capline/internal/lab/clustertest"
	"capline/internal/lab/functiontest"
	"capline/internal/proto/api"
)

// encodedMail has a body and a note in base64, behind more headers than a model reads. Every fourth has a PDF too.
func encodedMail(number int, body, note string) string {
	part := func(fields, content string) string {
		return fmt.Sprintf("--cut\n%s\nContent-Transfer-Encoding: base64\n\n%s\n", fields, base64.StdEncoding.EncodeToString([]byte(content)))
	}
	mail := strings.Repeat(fmt.Sprintf("Received: from host%d.example by b.example\n", number), 40) + "Subject: deal\nContent-Type: multipart/mixed; boundary=cut\n\n" +
		part("Content-Type: text/plain", body) + part("Content-Type: text/plain; name=note.txt", note)
	if number%4 == 0 {
		mail += part("Content-Type: application/pdf; name=scan.pdf", "%PDF-1.4")
	}
	return mail + "--cut--\n"
}

// unrelatedTexts share no words, so that none counts as a copy of another.
func unrelatedTexts(n int) []string {
	random, texts := rand.New(rand.NewPCG(6, 1)), make([]string, n)
	for i := range texts {
		for range 20 {
			texts[i] += " " + strconv.FormatUint(uint64(random.Uint32()), 36)
		}
		texts[i] = texts[i][1:]
	}
	return texts
}

// mailFolders returns twelve mails, and the files that a person would save of them.
func mailFolders(t *testing.T) (mail, texts string) {
	mail, texts = t.TempDir(), t.TempDir()
	words := unrelatedTexts(24)
	for i := range 12 {
		name := fmt.Sprintf("%02d.eml", i)
		must(t, os.WriteFile(filepath.Join(mail, name), []byte(encodedMail(i, words[i], words[12+i])), 0o600))
		must(t, os.WriteFile(filepath.Join(texts, name+"-0"), []byte("Subject: deal\n\n"+words[i]+"\n"), 0o600))
		must(t, os.WriteFile(filepath.Join(texts, name+"-1"), []byte(words[12+i]), 0o600))
	}
	return mail, texts
}

func withModel(args ...string) []string { return append(args, "--model", tinyModel("classify")) }

func rawModule(t *testing.T) string { return fileOf(t, "topics.wasm", string(functiontest.Example(t))) }

const noText = "no text could be extracted from 3 documents"

func TestAModelReadsMailAsAPersonDoes(t *testing.T) {
	t.Parallel()
	p := newCluster(t)
	mail, texts := mailFolders(t)
	want := p.exits(7, noText, withModel("try", mail)...).stdout
	var readable []string
	for line := range strings.Lines(strings.NewReplacer(".eml,", ".eml-0,", "/1-note.txt", "-1").Replace(want)) {
		if !strings.Contains(line, "/2-scan.pdf,,") || !strings.Contains(line, "unreadable: no text was extracted, since it is damaged") {
			readable = append(readable, line)
		}
	}
	if plain := p.exits(0, "", withModel("try", texts)...).stdout; strings.Join(readable, "") != plain {
		t.Fatalf("the mail gives\n%s\nand its texts\n%s", want, plain)
	}
	p.exits(0, "Read 27 documents", withModel("plan", mail, "--cap", "100%", "--owners", "9")...)

	submit := withModel("submit", mail, "--cap", "100%")
	id := p.ok(submit...)
	if again := p.ok(submit...); again != id {
		t.Errorf("the same command gave job %s after %s", again, id)
	}
	p.addWorkers("owner", 4)
	p.exits(7, noText, "status", id, "--follow")
	if got := p.exits(7, noText, "results", id).stdout; got != want || p.ok("results", id, "--partial") != strings.TrimSpace(want) {
		t.Errorf("the job gives\n%s\nand this machine\n%s", got, want)
	}
	p.exits(2, "expects raw mail", "rerun", id, "--function", rawModule(t))
	if said := p.exits(6, "", "submit", mail, "--cap", "100%", "--function", rawModule(t)).stderr; strings.Contains(said, "capline rerun") {
		t.Errorf("it advises a rerun that is refused: %s", said)
	}
	rerun := p.ok("rerun", id, "--model", tinyModel("embed"))
	if got := p.exits(7, noText, "results", rerun, "--wait").stdout; got != p.exits(7, noText, "try", mail, "--model", tinyModel("embed")).stdout {
		t.Errorf("the rerun gives\n%.900s", got)
	}
}

func TestFinishReadsMailAsItsJobDid(t *testing.T) {
	t.Parallel()
	p := newCluster(t)
	mail, _ := mailFolders(t)
	id := p.ok(withModel("submit", mail, "--cap", "100%")...)
	p.ok("cancel", id)
	if got, want := p.exits(7, noText, "finish", id, mail).stdout, p.run(withModel("try", mail)...).stdout; got != want {
		t.Errorf("finish gives\n%s\nand try\n%s", got, want)
	}
}

func TestRawMailStaysRawAndHasOneBudgetWithItsText(t *testing.T) {
	t.Parallel()
	p := newCluster(t)
	mail, texts := mailFolders(t)
	module := rawModule(t)
	id := p.ok("submit", mail, "--cap", "100%", "--function", module)
	p.ok("cancel", id)
	if got := p.ok("finish", id, mail); got != p.ok("try", mail, "--function", module) || strings.Contains(got, "note.txt") {
		t.Errorf("the module gives\n%s", got)
	}
	p.exits(2, "has its mail raw", withModel("rerun", id)...)
	p.exits(2, "has its mail raw", withModel("finish", id, mail)...)

	p = p.newCustomer("other")
	p.ok("submit", mail, "--cap", "100%", "--function", module)
	p.exits(6, "", withModel("submit", mail, "--cap", "100%")...)
	p.exits(6, "", withModel("submit", texts, "--cap", "100%")...)
}

func TestTheLastReleasesJobOfRawMailIsFoundAndKeepsItsBudget(t *testing.T) {
	t.Parallel()
	p := newCluster(t)
	earlier := p
	earlier.program = clustertest.Release(t, "525c198")
	mail, _ := mailFolders(t)
	submit := withModel("submit", mail, "--cap", "100%")
	id := earlier.ok(submit...)
	if again := p.exits(0, "read mail raw", submit...); strings.TrimSpace(again.stdout) != id {
		t.Errorf("job %s is now %s", id, again.stdout)
	}
	p.exits(6, "", "submit", mail, "--cap", "100%", "--model", tinyModel("embed"))
	p.ok("cancel", id)
	p.exits(2, "has its mail raw", "rerun", id, "--model", tinyModel("embed"))
	if got := p.ok("finish", id, mail); got != earlier.ok(withModel("try", mail)...) {
		t.Errorf("finish gives\n%s", got)
	}
}

func TestAProgramExtractsItsMail(t *testing.T) {
	t.Parallel()
	p := newCluster(t)
	mail, _ := mailFolders(t)
	var raw, extracted [][]client.Document
	for i := range 12 {
		name := fmt.Sprintf("%02d.eml", i)
		source, err := os.ReadFile(filepath.Join(mail, name))
		must(t, err)
		doc := client.Document{ID: name, Bytes: source}
		raw, extracted = append(raw, []client.Document{doc}), append(extracted, client.Extract(doc))
	}
	data, err := client.OpenData(tinyModel("classify"))
	must(t, err)
	model := client.JobOptions{Cap: client.Percent(100), Module: shipped.Module(), Data: data}
	connect := func(p person) *client.Client {
		c, err := client.New(p.ok("login", "--share"), client.Options{})
		must(t, err)
		t.Cleanup(c.Close)
		return c
	}
	c, root := connect(p), t.TempDir()
	submit := func(groups [][]client.Document, options client.JobOptions) error {
		job, err := client.NewJob(root, client.InputOf(groups), options)
		must(t, err)
		_, err = c.Submit(t.Context(), job, client.InputOf(groups), nil)
		return err
	}
	expect := func(err error, words string) {
		t.Helper()
		if err == nil || !strings.Contains(err.Error(), words) {
			t.Errorf("got %v, want %q", err, words)
		}
	}
	expect(submit(raw, model), "is raw mail")
	expect(submit(extracted, client.JobOptions{Cap: client.Percent(100)}), "is from Extract")

	// The first mail is kept, and has a PDF.
	inOrder := append(extracted[1:len(extracted):len(extracted)], extracted[0])
	finish := client.FinishOptions{Documents: func(group uint32, _ []string) ([]client.Document, error) { return inOrder[group], nil }}
	job, err := client.NewJob(root, client.InputOf(extracted[1:]), model)
	must(t, err)
	must(t, job.Keep([][]string{{"00.eml", "00.eml/1-note.txt", "00.eml/2-scan.pdf"}}))
	_, err = c.FinishKept(t.Context(), job, finish)
	must(t, err)
	must(t, job.Seal(t.Context(), client.InputOf(extracted[1:]), nil))
	_, err = c.Submit(t.Context(), job, client.Input{}, nil)
	must(t, err)
	_, err = c.Finish(t.Context(), job, finish)
	must(t, err)
	want, rows := p.run(withModel("try", mail)...).stdout, 0
	for label, err := range c.Labels(t.Context(), job) {
		must(t, err)
		if rows++; !strings.Contains(want, label.ID+","+label.Label+",") || (label.State == client.Unreadable && label.Why == "damaged") != strings.HasSuffix(label.ID, ".pdf") {
			t.Errorf("the row is %+v", label)
		}
	}
	if rows != 27 {
		t.Errorf("there are %d rows", rows)
	}
	expect(submit(raw[1:], client.JobOptions{Cap: client.Percent(100)}), "has 11 of them")
	expect(submit(raw[:1], client.JobOptions{Cap: client.Percent(100)}), "has 1 of them")

	// An earlier release's list has only the sources.
	earlier := p.newCustomer("other")
	earlier.program = clustertest.Release(t, "525c198")
	earlier.ok("submit", mail, "--cap", "100%")
	c, root = connect(earlier), t.TempDir()
	expect(submit(extracted, model), "has 12 of them")
}

func TestMailThatWasKeptIsSentInNoOtherForm(t *testing.T) {
	t.Parallel()
	operator, words := newCluster(t), unrelatedTexts(120)
	// The first twenty are one family in the first export. The second has five of them under new IDs, with no families.
	rows := func(prefix string, from, to, members int) string {
		var lines strings.Builder
		for i := from; i < to; i++ {
			fmt.Fprintf(&lines, "{\"id\":\"%s%d\",\"family\":%q,\"text\":%q}\n", prefix, i, map[bool]string{true: "BOARD"}[i < members], encodedMail(4*i+1, words[i], words[60+i]))
		}
		return lines.String()
	}
	type report struct{ Documents, Local int }
	raw, model := []string{"--function", rawModule(t)}, withModel()
	for name, c := range map[string]struct {
		first, second []string
		want          report
	}{"raw-first": {raw, model, report{2 * 20, 2 * 5}}, "model-first": {model, raw, report{20, 5}}} {
		p := operator.newCustomer(name)
		p.ok(append([]string{"submit", fileOf(t, "first.jsonl", rows("A", 0, 40, 20)), "--cap", "30%", "--large-families", "local"}, c.first...)...)
		later := fileOf(t, "later.jsonl", rows("B", 0, 5, 0)+rows("B", 40, 60, 0))
		sent := ask[map[string]any](p, append([]string{"submit", later, "--cap", "100%", "--only-new"}, c.second...)...)
		if sent["documents"] != float64(c.want.Documents) || sent["local_documents"] != float64(c.want.Local) {
			t.Errorf("%s: %v were sent, and %v kept", name, sent["documents"], sent["local_documents"])
		}
	}
}

func TestTheLastReleasesUploadOfRawMailIsCarriedOn(t *testing.T) {
	t.Parallel()
	operator := newCluster(t)
	token, err := api.ParseToken(operator.ok("invite", "probe"))
	must(t, err)
	link := newMeteredLink(t, token.Addrs[0])
	link.allowance.Store(int64(len(shipped.Module())) + 2<<20) // The job opens once its module is there.
	p := operator.newCustomer("firm", "--addr", link.addr)
	earlier := p
	earlier.program = clustertest.Release(t, "525c198")

	mail, _ := mailFolders(t)
	words := unrelatedTexts(100_000)
	must(t, os.WriteFile(filepath.Join(mail, "long.eml"), []byte(encodedMail(13, words[100], strings.Join(words[200:], "\n"))), 0o600))
	submit := withModel("submit", mail, "--cap", "100%")
	first := earlier.start(submit...)
	eventually(t, func() (bool, any) { return link.sent.Load() > link.allowance.Load(), link.sent.Load() })
	first.kill()
	first.wait()
	link.allowance.Store(1 << 40)
	p.exits(0, "Carrying on", submit...)

	// Its list has only the mails' sources, and their attachments stay here with them.
	must(t, os.WriteFile(filepath.Join(mail, "new.eml"), []byte(encodedMail(15, words[101], words[102])), 0o600))
	if sent := ask[map[string]any](p, append(submit, "--only-new")...)["documents"]; sent != 2.0 {
		t.Errorf("for one new mail with one attachment, %v documents were sent", sent)
	}
}
