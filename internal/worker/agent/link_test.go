package agent

import (
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/spec"
)

// A machine that blamed each new placer for the wait so far would leave it before any answer came, and so for ever.
func TestTheWaitForAModuleStartsAgainWithEachConnection(t *testing.T) {
	for name, strain := range map[string]int{"least patient": 0, "most patient": 100} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				placers := []string{"a"}
				a := &Agent{token: api.Token{Addrs: placers}, placers: placers}
				a.assemble()
				go func() { _, _ = a.fetcher.Module(t.Context(), ident.Job{1}, spec.Hash{1}) }() // It never comes.
				time.Sleep(time.Hour)
				l := a.newLink(move{}, strain)
				l.scouting = true // so that it dials nobody
				a.attach(l)
				if a.keepAlive(need{}, a.loop.Now()); l.doubt != nil {
					t.Errorf("a new placer is doubted at once: %v", l.doubt)
				}
				if a.starving(a.loop.Now()) {
					t.Error("a new placer is late with the module at once")
				}
				time.Sleep(l.inputWait)
				if !a.starving(a.loop.Now()) {
					t.Errorf("a placer that has sent nothing for %v is not late", l.inputWait)
				}
			})
		})
	}
}
