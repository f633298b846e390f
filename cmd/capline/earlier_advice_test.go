package main

import (
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"capline/internal/lab/clustertest"
	"capline/internal/proto/api"
)

func TestTheLastReleasesUploadWithAReplyToAKeptMailGoesOnOnceTheCustomerAllowsIt(t *testing.T) {
	t.Parallel()
	operator := newCluster(t)
	token, err := api.ParseToken(operator.ok("invite", "probe"))
	must(t, err)
	link := newMeteredLink(t, token.Addrs[0])
	link.allowance.Store(1 << 20) // The job opens, and its one pack does not arrive.
	p := operator.newCustomer("firm", "--addr", link.addr)
	earlier := p
	earlier.program = clustertest.Release(t, "525c198")

	words, noise := unrelatedTexts(600), make([]byte, 2<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	text := func(row int) string { return strings.Join(words[6*row:6*row+6], " ") }
	var lines strings.Builder
	for row := range 100 {
		own := text(row) + map[int]string{60: "\nAnn wrote:\n> " + text(7)[300:450], 70: base64.StdEncoding.EncodeToString(noise)}[row]
		fmt.Fprintf(&lines, "{\"id\":\"D%d\",\"family\":%q,\"text\":%q}\n", row, map[bool]string{true: "BOARD"}[row < 50], own)
	}
	submit := []string{"submit", fileOf(t, "export.jsonl", lines.String()), "--cap", "40%", "--large-families", "local"}
	first := earlier.start(submit...)
	eventually(t, func() (bool, any) { return link.sent.Load() > link.allowance.Load(), link.sent.Load() })
	first.kill()
	first.wait()
	link.allowance.Store(1 << 40)
	id := ask[struct{ Jobs []jobStatus }](p, "jobs").Jobs[0].ID.String()

	p.exits(6, `1 document, such as "D60"`, submit...)
	p.exits(6, "", submit[:4]...)
	if status := ask[jobStatus](p, "status", id); status.Stored > 0 {
		t.Fatalf("unasked, %d groups were sent", status.Stored)
	}
	if again := p.ok(append(submit, "--send-kept", id)...); again != id {
		t.Errorf("after %s came %s", id, again)
	}
	if status := ask[jobStatus](p, "status", id); status.Stored != status.Terms.Groups || status.Terms.Documents != 50 {
		t.Errorf("the job is %+v", status)
	}
	if again := p.ok(submit...); again != id {
		t.Errorf("the plain command gives %s after %s", again, id)
	}
}

func TestAFreshBudgetForAFolderKeepsWhatWasKeptWithNoFurtherFlag(t *testing.T) {
	t.Parallel()
	p, words, folder := newCluster(t), unrelatedTexts(120), t.TempDir()
	var lines strings.Builder
	for i := range 40 {
		mail := encodedMail(4*i+1, words[i], words[60+i])
		fmt.Fprintf(&lines, "{\"id\":\"A%d\",\"family\":%q,\"text\":%q}\n", i, map[bool]string{true: "BOARD"}[i < 20], mail)
		if i >= 15 {
			must(t, os.WriteFile(filepath.Join(folder, fmt.Sprint(i, ".eml")), []byte(mail), 0o600))
		}
	}
	module := rawModule(t)
	p.ok("submit", fileOf(t, "first.jsonl", lines.String()), "--cap", "30%", "--large-families", "local", "--function", module)
	sent := ask[map[string]any](p, "submit", folder, "--cap", "100%", "--fresh-budget", "--function", module)
	if sent["documents"] != 20.0 || sent["local_documents"] != 5.0 {
		t.Errorf("%v were sent, and %v kept", sent["documents"], sent["local_documents"])
	}
}
