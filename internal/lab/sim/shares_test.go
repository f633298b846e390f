package sim

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/proto/api"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/pki"
	"capline/internal/proto/rollcall"
	"capline/internal/proto/wire"
	"capline/internal/worker/agent"
)

func TestOneCustomersCallsThatNeverEndHoldUpNoOtherCustomer(t *testing.T) {
	play(t, 3, func(w *world) {
		var stuck atomic.Value
		w.bucket.watch(func(h *host, a access) {
			if job, _ := stuck.Load().(string); job != "" && strings.HasPrefix(h.name, "ledger") && strings.Contains(a.key, job+"/manifests") {
				time.Sleep(2 * time.Minute)
			}
		})
		w.open()
		w.volunteer(2)
		sound := w.finish(w.customer)
		token, greedy := w.account(client.Customer, "greedy")
		id := w.finish(greedy).ID()
		stuck.Store(id.String())
		call := api.Call{Token: token.Secret, Method: api.Transcript.Name, Body: must.Get(json.Marshal(api.JobRef{Job: id}))}
		sealed, _, err := api.SealCall(token.Cluster.Envelope, call)
		w.demand(err, "sealing a call")
		for _, placer := range token.Addrs {
			for range 400 {
				go func() {
					if reply, err := greedy.Caller().HTTP().Do(must.Get(http.NewRequest(http.MethodPost, "https://"+placer+api.CallPath, bytes.NewReader(sealed)))); err == nil {
						_ = reply.Body.Close()
					}
				}()
				time.Sleep(time.Millisecond)
			}
		}
		ctx, cancel := context.WithTimeout(w.ctx, 500*time.Millisecond)
		defer cancel()
		for _, err := range w.customer.SealedResults(ctx, sound.ID(), client.GroupTask(0)) {
			w.demand(err, "reading another customer's results")
		}
	})
}

func TestLettersThatAreNeverAnsweredLeaveRoomForOthers(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		tls := w.ledgers[0].config.Vault().Root().Client().Via(w.visitor("stranger").dial)
		// send returns a channel that closes with the connection.
		send := func(first, shards ident.Shard, size int) chan struct{} {
			conn, closed := must.Get(tls.Dial(w.ctx, w.placers[0].addr.String(), pki.Placer, wire.MachineProtocol)), make(chan struct{})
			frames := (&wire.Hello{Machine: 1, Enrollment: 1}).Append(nil)
			for i := range shards {
				frames = (&wire.Request{Letters: []wire.Letter{{Shard: first + i, Sealed: make([]byte, size)}}}).Append(frames)
			}
			must.Get(conn.Write(frames))
			go func() { _, _ = io.Copy(io.Discard, conn); close(closed) }()
			time.Sleep(100 * time.Millisecond)
			return closed
		}
		for range 9 {
			send(1000, 14, exchange.MaxRequest)
		}
		for range 4 {
			send(1000, 1, exchange.MaxRequest)
		}
		select {
		case <-send(1, 1, exchange.MaxRequest):
			w.failf("a letter to a shard that exists ended its connection")
		case <-time.After(time.Second):
		}
	})
}

func TestAFewAuditsThatWaitForTheStoreHoldUpNobody(t *testing.T) {
	play(t, 3, func(w *world) {
		var stuck atomic.Bool
		w.bucket.watch(func(_ *host, a access) {
			if stuck.Load() && strings.Contains(a.key, "/manifests") {
				time.Sleep(2 * time.Minute)
			}
		})
		w.open()
		var audits []func()
		for i := range 12 {
			_, customer := w.account(client.Customer, fmt.Sprint("customer-", i))
			id := must.Get(w.submit(w.ctx, customer)).ID()
			audits = append(audits, func() { go func() { _, _ = customer.Transcript(w.ctx, id) }() })
		}
		stuck.Store(true)
		inTurn(audits...)()
		time.Sleep(time.Second)
		ctx, cancel := context.WithTimeout(w.ctx, 500*time.Millisecond)
		defer cancel()
		_, err := w.operator.Accounts(ctx, client.Owner)
		w.demand(err, "listing owners")
	})
}

func TestATicketAddsNoBlobOnceItsJobIsAdmittedOrItsCustomerBarred(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		token, customer := w.account(client.Customer, "hoarder")
		var tickets []string
		transport := customer.Caller().HTTP()
		transport.Transport = ticketSpy{transport.Transport, &tickets}
		addModule := func(job ident.Job, ticket string) int { return w.addModule(token.Addrs[0], job, ticket) }
		prepare := func() (ident.Job, string) {
			prepared := must.Get(api.Prepare.Call(w.ctx, customer.Caller(), api.PrepareRequest{Secret: api.NewSecret()}))
			return prepared.Job, "Bearer " + prepared.Ticket
		}
		id := must.Get(w.submit(w.ctx, customer)).ID()
		first := tickets[0]
		got := []int{addModule(prepare()), addModule(id, first)}
		w.demand(customer.Delete(w.ctx, id), "deleting")
		got = append(got, addModule(id, first))
		unsubmitted, ticket := prepare()
		w.endToken(client.Customer, "hoarder", client.Revoked)
		if got = append(got, addModule(unsubmitted, ticket)); !slices.Equal(got, []int{200, 422, 422, 422}) {
			w.failf("uploads for a new job, an admitted one, a deleted one and a revoked customer's gave %v", got)
		}
	})
}

type ticketSpy struct {
	http.RoundTripper
	seen *[]string
}

func (s ticketSpy) RoundTrip(r *http.Request) (*http.Response, error) {
	if strings.Contains(r.URL.Path, "/manifests/") {
		*s.seen = append(*s.seen, r.Header.Get("Authorization"))
	}
	return s.RoundTripper.RoundTrip(r)
}

func TestARerunIsPlannedWithoutOwnersWhoseWorkersAreOutdated(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		w.volunteer(2)
		j := w.finish(w.customer)
		token, _ := w.account(client.Owner, "behind")
		machine := must.Get(agent.EnrollVia(w.ctx, w.visitor("machine").dial, must.Get(agent.NewIdentity(token.Encode())))).Machine
		time.Sleep(10 * time.Minute)
		owners := func() int { return must.Get(w.customer.PlanRerun(w.ctx, j, client.RerunOptions{})).Owners }
		before := owners()
		placer := w.credential(w.visitor("placer"), pki.Placer).Client().HTTP(pki.Ledger)
		rollcall.ReportOutdated(w.ctx, placer, w.ledgers[0].addr.String(), []ident.Machine{machine})
		if after := owners(); before != 3 || after != 2 {
			w.failf("the plan counts %d owners, and %d once one is outdated", before, after)
		}
	})
}
