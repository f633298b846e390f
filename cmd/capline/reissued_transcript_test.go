package main

import (
	"testing"

	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

func TestAReissuedTokenShowsWhoWasGivenWhatOnlyWithTheCustomersKey(t *testing.T) {
	t.Parallel()
	operator := newCluster(t)
	operator.addWorkers("w", 2)
	firm := operator.newCustomer("firm")
	job := ask[jobStatus](firm, "submit", folderOf(t, documents(10)), "--cap", "100%", "--no-combine", "--wait").ID
	token := operator.ok("customers", "reissue", "firm")

	taker, caller := loggedIn(t, token), clientOf(t, token).Caller()
	_, err := api.SetListKey.Call(t.Context(), caller, ident.Hash{9})
	must(t, err)
	if _, err := api.Records.Call(t.Context(), caller, api.RecordsRequest{Job: job, To: 1, Pass: ident.Hash{1}}); api.CodeOf(err) != api.NeedsPass {
		t.Errorf("asking for the records alone gives %v", err)
	}
	firm.ok("login", token)
	shared := firm.ok("login", "--share")
	for _, command := range [][]string{{"audit", job.String()}, {"given", job.String(), "w0"}} {
		taker.exits(6, "the customer's key", command...)
		firm.ok(command...)
	}
	loggedIn(t, shared).ok("audit", job.String())
	if fetched, err := clientOf(t, shared).Transcript(t.Context(), job); len(fetched.Records) == 0 {
		t.Errorf("a program with the shared login gets %v", err)
	}
}
