package main

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"capline/internal/proto/ident"
)

// holdSubmit keeps a submit waiting for the store, with its secret on a ledger's stack. It returns the start of that secret, as Go prints an argument.
func (p *proxied) holdSubmit() (printed string) {
	var isHeld atomic.Bool
	p.impose(func(w http.ResponseWriter, r *http.Request, store http.Handler) {
		if r.Method != http.MethodPut || !strings.Contains(r.URL.Path, "/keys/") {
			store.ServeHTTP(w, r)
			return
		}
		_, _ = io.Copy(io.Discard, r.Body) // Only then does the server notice that its caller has gone.
		isHeld.Store(true)
		<-r.Context().Done()
	})
	p.t.Cleanup(p.start("submit", folderOf(p.t, documents(20)), "--cap", "100%").kill)
	eventually(p.t, func() (bool, any) { return isHeld.Load(), "no key" })
	records, _ := filepath.Glob(filepath.Join(p.home, "jobs", "*", "job.json"))
	record, err := os.ReadFile(records[0])
	must(p.t, err)
	secret := decode[struct{ Secret ident.Hash }](p.t, string(record)).Secret
	return fmt.Sprintf("%#x, %#x, %#x, %#x", secret[0], secret[1], secret[2], secret[3])
}

func TestAServersStacksShowNoSecret(t *testing.T) {
	t.Parallel()
	p := newProxied(t)
	secret := p.holdSubmit()
	eventually(t, func() (bool, any) { // The submit is not there between two of its tries.
		var stacks []byte
		for _, ledger := range p.cluster.Ledgers {
			response, err := http.Get("http://" + ledger.MetricsAddr + "/debug/pprof/goroutine?debug=2")
			must(t, err)
			body, err := io.ReadAll(response.Body)
			must(t, err)
			must(t, response.Body.Close())
			stacks = append(stacks, body...)
		}
		if strings.Contains(string(stacks), secret) {
			t.Fatal("the monitor's port shows part of a job's secret")
		}
		return strings.Contains(string(stacks), "WrapWithParams"), "no stack has the submit"
	})
}

// printedValue is an argument, a register or any other word of memory in Go's report of a crash.
var printedValue = regexp.MustCompile(`[^+]0x[0-9a-f]+`)

func TestACrashPrintsNoSecret(t *testing.T) {
	t.Parallel()
	p := newProxied(t)
	secret := p.holdSubmit()
	for _, ledger := range p.cluster.Ledgers {
		must(t, ledger.Signal(syscall.SIGQUIT))
	}
	for _, ledger := range p.cluster.Ledgers {
		var log []byte
		eventually(t, func() (bool, any) {
			log, _ = os.ReadFile(ledger.LogPath)
			return ledger.PID() == 0 && lastRegister.Match(log), "it still runs, or its report is not whole"
		})
		if strings.Contains(string(log), secret) || printedValue.Match(log) || !strings.Contains(string(log), "capline/internal/ledger.Run(") {
			t.Errorf("a ledger's log has a value, or lacks its stacks:\n%s", log)
		}
		must(t, ledger.Start()) // or its end would count as a failure
	}
}

// lastRegister ends the report on amd64 and on arm64.
var lastRegister = regexp.MustCompile(`(?m)^(gs|fault) `)
