package main

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"capline/internal/proto/api"
)

func TestAnUploadFromParquetIsCarriedOnFromAPipe(t *testing.T) {
	t.Parallel()
	operator := newCluster(t)
	operator.addWorkers("owner", 2)
	token, err := api.ParseToken(operator.ok("invite", "probe"))
	must(t, err)
	link := newMeteredLink(t, token.Addrs[0])
	link.allowance.Store(1 << 20)
	customer := operator.newCustomer("firm", "--addr", link.addr)
	type row struct {
		ID   int64  `parquet:"id" json:"id"`
		Text string `parquet:"text" json:"text"`
	}
	rows, noise, random := make([]row, 20), make([]byte, 100<<10), rand.NewChaCha8([32]byte{})
	for i := range rows {
		_, _ = random.Read(noise)
		rows[i] = row{int64(i), hex.EncodeToString(noise)}
	}
	path, terms := filepath.Join(t.TempDir(), "in.parquet"), []string{"--cap", "100%", "--no-combine"}
	must(t, parquet.WriteFile(path, rows))
	first := customer.start(append([]string{"submit", path}, terms...)...)
	eventually(t, func() (bool, any) { return link.sent.Load() > link.allowance.Load(), link.sent.Load() })
	first.kill()
	first.wait()
	begun, err := os.ReadDir(filepath.Join(customer.home, "jobs"))
	must(t, err)

	link.allowance.Store(1 << 40)
	var lines bytes.Buffer
	for _, r := range rows {
		must(t, json.NewEncoder(&lines).Encode(r))
	}
	second := customer.command(t.Context(), append([]string{"submit", "-", "--wait"}, terms...)...)
	second.Stdin = &lines
	if said, err := second.CombinedOutput(); err != nil || !strings.Contains(string(said), "Carrying on the interrupted upload") {
		t.Fatalf("the second submit gave %v:\n%s", err, said)
	}
	labels := filepath.Join(t.TempDir(), "out.parquet")
	customer.ok("results", begun[0].Name(), "-o", labels)
	type result struct {
		ID    int64  `parquet:"id"`
		Label string `parquet:"label"`
	}
	got, err := parquet.ReadFile[result](labels)
	if err != nil || !slices.EqualFunc(got, rows, func(a result, b row) bool { return a.ID == b.ID && a.Label != "" }) {
		t.Errorf("the results are %v: %v", got, err)
	}
}
