package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"

	"capline/internal/lab/long"
	signing "capline/internal/proto/release"
)

func TestAVolunteersArchiveHasOnlyTheProgramAndItsPageWhoseCheckRefusesAForgery(t *testing.T) {
	long.Test(t)
	t.Parallel()
	needTool(t, "ssh-keygen")
	dir := t.TempDir()
	try := func(script string) (string, error) {
		cmd := exec.CommandContext(t.Context(), "bash", "-euc", script)
		cmd.Dir = dir
		said, err := cmd.CombinedOutput()
		return strings.TrimSpace(string(said)), err
	}
	do := func(script string) string {
		t.Helper()
		said, err := try(script)
		if err != nil {
			t.Fatalf("%s: %v\n%s", script, err, said)
		}
		return said
	}
	script, err := filepath.Abs("../../scripts/release")
	must(t, err)
	do("for key in release-key other-key; do ssh-keygen -q -t ed25519 -N '' -f $key; done")
	do("VERSION=v1.2.3 SIGNING_KEY=release-key '" + script + "' . linux/" + runtime.GOARCH)

	name := "capline-volunteer-v1.2.3-linux-" + runtime.GOARCH
	if files := do("tar -xzf " + name + ".tar.gz && ls -A " + name); files != "capline\nvolunteer.md" {
		t.Errorf("the archive has\n%s", files)
	}
	if said := do(name + "/capline --version"); !strings.Contains(said, "v1.2.3") {
		t.Errorf("the program says %s", said)
	}
	var signed signing.Signed
	signed.Sums, signed.Signature, signed.Note = []byte(do("cat SHA256SUMS")+"\n"), []byte(do("cat SHA256SUMS.sig")), []byte(do("cat release.json")+"\n")
	key, err := signing.ParseKey([]byte(do("cat release-key.pub")))
	must(t, err)
	built, err := signed.Verify(key)
	if own := decode[signing.Note](t, do(name+"/capline worker trial")); err != nil || built.Note != own || built.ArchiveFor("linux", runtime.GOARCH) != name+".tar.gz" {
		t.Errorf("a worker would find %+v (%v), and the program says %+v", built, err, own)
	}
	page, err := os.ReadFile(filepath.Join(dir, name, "volunteer.md"))
	must(t, err)
	if link := regexp.MustCompile(`\]\([^#].*`).Find(page); link != nil {
		t.Errorf("the page links to what the archive lacks: %s", link)
	}

	if !strings.Contains(string(page), "==== github.com/klauspost/compress: LICENSE") {
		t.Error("the page lacks a library's licence")
	}

	check := string(regexp.MustCompile("(?s)## Checking a download.*?```sh\n(.*?)```").FindSubmatch(page)[1])
	do(check)
	do("mkdir sound && cp *.tar.gz SHA256SUMS* sound")
	damage, sum := "echo >>"+name+".tar.gz", "shasum -a 256 *.tar.gz >SHA256SUMS"
	for what, forge := range map[string]string{
		"a damaged archive": damage,
		"other checksums":   damage + " && " + sum,
		"another's key":     damage + " && " + sum + " && rm SHA256SUMS.sig && ssh-keygen -q -Y sign -n capline-release -f other-key SHA256SUMS",
	} {
		do("cp sound/* . && " + forge)
		if _, err := try(check); err == nil {
			t.Errorf("the check passes %s", what)
		}
	}
}
