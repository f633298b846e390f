package cli

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/lab/clustertest"
)

func TestParametersQuoteNoDocumentOfAnyUpload(t *testing.T) {
	text := func(row int) (long string) {
		for i := range 20 {
			long += fmt.Sprintf("%x ", sha256.Sum256(fmt.Append(nil, row, i)))
		}
		return long
	}
	batch := func(t *testing.T) string {
		return exportOf(t, 500, func(row int) (string, string) { return "", text(row) })
	}
	module := familyModule(t)
	quoting := func(t *testing.T, row int, args ...string) []string {
		path := filepath.Join(t.TempDir(), "prompt")
		noError(t, os.WriteFile(path, []byte("Like "+text(row)[500:760]), 0o600))
		return append(args, "--function", module, "--result-bytes", "2500", "--params", path)
	}
	refuses := func(firm idleCustomer, args []string) {
		if said := firm.run(exitUsage, args...); !strings.Contains(said, "the parameters quote") {
			firm.t.Errorf("it says %s", said)
		}
	}
	eachFirm(t, map[string]func(*testing.T, idleCustomer){
		"of an earlier release": func(t *testing.T, firm idleCustomer) {
			id := firm.submitWith(clustertest.Release(t, "c84e5ac"), batch(t), "--cap", "40%", "--docs-per-group", "1")
			firm.run(exitOK, "cancel", id)
			for _, row := range []int{0, 250, 499} {
				refuses(firm, quoting(t, row, "rerun", id))
			}
			firm.run(exitOK, quoting(t, 500, "rerun", id)...)
		},
		"of an earlier batch": func(t *testing.T, firm idleCustomer) {
			first := firm.submit(batch(t), "--cap", "40%").ID.String()
			second := quoting(t, 7, "submit", underOtherIDs(t, batchOf(t, 0, 100, "", 0)), "--cap", "40%")
			refuses(firm, second)
			firm.run(exitOK, append(second, "--other-matter", first)...)
		},
	})
}

func TestAProgramsParametersQuoteNothingThatItKeeps(t *testing.T) {
	t.Parallel()
	c := must.Get(client.New(strings.TrimSpace(newIdleCustomer(t).run(exitOK, "login", "--share")), client.Options{}))
	defer c.Close()
	in, secret := client.Input{Groups: 10, Index: steadyIndex{}, Fingerprint: [32]byte{1}}, []byte("The board will sell the northern plant before the winter.")
	job := must.Get(client.NewJob(t.TempDir(), in, client.JobOptions{Cap: client.Percent(100), Module: must.Get(os.ReadFile(familyModule(t))), Params: secret}))
	noError(t, job.Keep([][]string{{"K"}}))
	must.Get(c.FinishKept(t.Context(), job, client.FinishOptions{Documents: func(uint32, []string) ([]client.Document, error) {
		return []client.Document{{ID: "K", Bytes: secret}}, nil
	}}))
	if _, err := c.Submit(t.Context(), job, in, nil); !strings.Contains(fmt.Sprint(err), "the parameters quote") {
		t.Errorf("got %v", err)
	}
}
