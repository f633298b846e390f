package main

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"capline/internal/lab/clustertest"
	"capline/internal/proto/ident"
	"capline/internal/proto/keys"
)

// heldBy names those of the values that a core dump of one of this test's own processes would have.
func heldBy(t *testing.T, pid int, values map[string][]byte) (held []string) {
	process, err := procfs.NewProc(pid)
	must(t, err)
	regions, err := process.ProcMaps()
	must(t, err)
	memory, err := os.Open(fmt.Sprintf("/proc/%d/mem", pid))
	must(t, err)
	defer func() { _ = memory.Close() }()
	for _, region := range regions {
		if !region.Perms.Write {
			continue
		}
		data := make([]byte, region.EndAddr-region.StartAddr)
		n, _ := memory.ReadAt(data, int64(region.StartAddr)) // A region may have gone since.
		for name, value := range values {
			if at := bytes.Index(data[:n], value); at >= 0 {
				held = append(held, fmt.Sprintf("%s at %#x", name, int(region.StartAddr)+at))
			}
		}
	}
	return held
}

func TestAnEndedJobsKeysLeaveTheLedgersMemory(t *testing.T) {
	if testing.Short() {
		t.Skip("ledgers have a minute")
	}
	t.Parallel()
	p := newPerson(t)
	p.program = clustertest.Binary(t) // The race detector maps terabytes.
	_, servers := p.upServers()
	p.addWorkers("w", 4)
	id := p.ok("submit", folderOf(t, documents(20)), "--docs-per-group", "1", "--cap", "100%")
	p.awaitJob(id, archived)
	promised := time.Now().Add(70 * time.Second)
	record, err := os.ReadFile(filepath.Join(p.home, "jobs", id, "job.json"))
	must(t, err)
	secret := decode[struct{ Secret ident.Hash }](t, string(record)).Secret
	padded := secret
	for i := range padded {
		padded[i] ^= 0x36
	}
	forms := map[string][]byte{"the secret": secret[:], "its text": hex.AppendEncode(nil, secret[:]), "its HMAC pad": padded[:]}
	for group := range uint32(20) {
		key := keys.JobSecret(secret).Keys().Group(group)
		forms[fmt.Sprint("the key of group ", group)] = key[:]
	}
	for _, s := range servers {
		if !strings.HasPrefix(s.Name, "ledger") {
			continue
		}
		if heldBy(t, s.PID, map[string][]byte{"its address": []byte(s.Addr)}) == nil {
			t.Fatalf("the search finds nothing at all in %s", s.Name)
		}
		eventually(t, func() (bool, any) {
			time.Sleep(time.Second) // A search takes much of a core.
			isLate := time.Now().After(promised)
			held := heldBy(t, s.PID, forms)
			if isLate && held != nil {
				t.Fatalf("over a minute after the job's end, %s holds %q", s.Name, held)
			}
			return held == nil, held
		})
	}
}
