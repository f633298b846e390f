package main

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"capline/internal/lab/blobtest"
)

func TestNoDecisionIsAcknowledgedThatAFullStoreHasDropped(t *testing.T) {
	t.Parallel()
	p := newProxied(t)
	p.ok("invite", "alice")
	p.impose(func(w http.ResponseWriter, r *http.Request, store http.Handler) {
		if r.Method == http.MethodPut && strings.Contains(r.URL.Path, "/logs/") {
			blobtest.Refuse(w, http.StatusInsufficientStorage, "StorageFull")
		} else {
			store.ServeHTTP(w, r)
		}
	})
	// Entries ride in the mark until they outgrow it. An invitation that only ran out of time does not show that.
	for batch, said := 0, ""; !strings.Contains(said, "lacks a part of its log"); batch++ {
		if batch == 100 {
			t.Fatal("every invitation was acknowledged")
		}
		invite := []string{"invite", "--patience", "15s"}
		for i := range 500 {
			invite = append(invite, fmt.Sprint("owner-", batch, "-", i))
		}
		said = p.run(invite...).stderr
	}
	p.exits(5, "a restore would forget it", "owners", "revoke", "alice", "--patience", "15s")
	p.impose(func(w http.ResponseWriter, r *http.Request, store http.Handler) { store.ServeHTTP(w, r) })
	p.insist("owners", "revoke", "alice")
	p.env = p.credentialsOf("ledger")
	p.insist("verify", p.location, "--config", p.cluster.Ledgers[0].Config)
}
