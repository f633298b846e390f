package client

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"capline/internal/base/blob"
	"capline/internal/base/codec"
	"capline/internal/customer/jobdir"
	"capline/internal/placer/supply"
	"capline/internal/proto/api"
	"capline/internal/proto/api/ticket"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/keys"
	"capline/internal/proto/pack"
	"capline/internal/proto/pki"
	"capline/internal/worker/function"
)

var (
	quiet       = slog.New(slog.DiscardHandler)
	envelopeKey = api.EnvelopeKey([32]byte{1})
	ticketKey   = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
)

// A mockCluster has placers' real upload path, over TLS and a real store, in front of a ledger whose results
// the test dictates.
type mockCluster struct {
	// brokenOff has the connections of a submit that has ended. A request that it gave up can still arrive, and is dropped.
	brokenOff atomic.Pointer[sync.Map]

	t     testing.TB
	store blob.Store
	token api.Token
	// packPuts counts uploads of packs that reached the handler.
	packPuts atomic.Int32
	// storing keeps an upload that its sender gave up from outliving the store's folder.
	storing sync.RWMutex
	// intercept, if set, may answer an upload in a placer's stead.
	intercept atomic.Pointer[func(placer int, w http.ResponseWriter, r *http.Request) bool]
	// beforeCall, if set, runs once, before the next call is answered.
	beforeCall atomic.Pointer[func()]
	// afterPage, if set, runs once, when the next page of results has been read and has yet to be sent.
	afterPage atomic.Pointer[func()]
	// rolledBack makes the ledger refuse every call.
	rolledBack atomic.Bool
	prepares   atomic.Int32

	mu          sync.Mutex
	incarnation ident.Hash
	opened      map[ident.Job]ident.Hash
	// stored counts each job's recorded groups, and cancelled makes every job take no more.
	stored    map[ident.Job]uint32
	cancelled bool
	results   map[ident.Task]job.Result
	// pages, if set, take the place of results.
	pages map[ident.Task]api.ResultsPage
	// records are the transcript, of which the checkpoint covers signed.
	records [][]byte
	signed  int
}

func newCluster(t testing.TB, placers int) *mockCluster {
	authority := pki.NewAuthority([32]byte{2})
	m := &mockCluster{
		t: t, store: must(blob.Open(t.TempDir())), incarnation: ident.Hash{1},
		opened: map[ident.Job]ident.Hash{}, stored: map[ident.Job]uint32{}, results: map[ident.Task]job.Result{},
		token: api.Token{Role: Customer, Cluster: api.Identity{CA: authority.Root(), Envelope: api.EnvelopePublic(envelopeKey)}},
	}
	t.Cleanup(m.storing.Lock)
	for placer := range placers {
		listener := must(net.Listen("tcp", "127.0.0.1:0"))
		m.token.Addrs = append(m.token.Addrs, listener.Addr().String())
		server := &pki.Server{Credential: must(authority.Credential(pki.Placer)), HTTP: m.placer(placer), Logger: quiet}
		go func() { _ = server.Serve(t.Context(), listener) }()
	}
	return m
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func (m *mockCluster) client(options Options) *Client {
	c := must(New(m.token.Encode(), options))
	m.t.Cleanup(c.Close)
	return c
}

func (m *mockCluster) onUpload(intercept func(placer int, w http.ResponseWriter, r *http.Request) bool) {
	m.intercept.Store(&intercept)
}

func (m *mockCluster) placer(number int) http.Handler {
	s := supply.New(m.store, supply.Options{Log: quiet})
	m.t.Cleanup(s.Close)
	uploads := s.Uploads(func(text string) (ticket.Claim, error) {
		return ticket.Verify(ticketKey.Public().(ed25519.PublicKey), text, time.Now())
	})
	mux := http.NewServeMux()
	mux.HandleFunc(pack.UploadRoot, func(w http.ResponseWriter, r *http.Request) {
		if intercept := m.intercept.Load(); intercept != nil && (*intercept)(number, w, r) {
			return
		}
		if addrs := m.brokenOff.Load(); addrs != nil {
			if _, isLate := addrs.Load(r.RemoteAddr); isLate {
				panic(http.ErrAbortHandler)
			}
		}
		if r.Method == http.MethodPut && strings.Contains(r.URL.Path, "/packs/") {
			m.packPuts.Add(1)
		}
		if m.storing.TryRLock() {
			defer m.storing.RUnlock()
			uploads.ServeHTTP(w, r)
		}
	})
	mux.HandleFunc(api.CallPath, func(w http.ResponseWriter, r *http.Request) {
		if before := m.beforeCall.Swap(nil); before != nil {
			(*before)()
		}
		sealed, _ := io.ReadAll(r.Body)
		if call, key, err := api.OpenCall(envelopeKey, sealed); err == nil {
			reply := key.Seal(m.answer(r.Context(), call))
			if call.Method == api.Results.Name {
				if after := m.afterPage.Swap(nil); after != nil {
					(*after)()
				}
			}
			_, _ = w.Write(reply)
		}
	})
	return mux
}

func (m *mockCluster) answer(ctx context.Context, call api.Call) (any, error) {
	if call.Method == api.Prepare.Name {
		m.prepares.Add(1)
	}
	if m.rolledBack.Load() {
		return nil, api.Errorf(RolledBack, "the ledgers were rolled back")
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	var request struct {
		api.SubmitRequest
		api.ResultsRequest
		Packs []api.StoredPack
	}
	body, err := call.Request()
	if err == nil && call.Method != api.SetListKey.Name {
		err = json.Unmarshal(body, &request)
	}
	if err != nil {
		return nil, err
	}
	id := keys.JobSecret(request.Secret).ID()
	switch call.Method {
	case api.InnerKey.Name:
		return api.CurrentInnerKey(), nil
	case api.Lists.Name: // The lists are tested against real ledgers. Here every submit is its account's first.
		return api.ListIndex{}, nil
	case api.SetListKey.Name:
		return body, nil
	case api.PutList.Name, api.HasRoom.Name:
		return api.None{}, nil
	case api.Cut.Name:
		return job.Cut{}, nil
	case api.Prepare.Name:
		return api.Prepared{Job: id, Ticket: ticket.Issue(ticketKey, ticket.Claim{Job: id, Manifest: m.opened[id]}, time.Now()), Incarnation: m.incarnation, Submitted: m.opened[id]}, nil
	case api.Submit.Name:
		manifest, err := pack.LoadManifest(ctx, m.store, id, request.Manifest)
		if err == nil {
			err = manifest.CheckModule(ctx, m.store)
		}
		if err != nil {
			return nil, api.Errorf(Incomplete, "%v", err)
		}
		m.opened[id] = request.Manifest
		return m.status(id), nil
	case api.Store.Name:
		for _, p := range request.Packs {
			if err := (pack.Layout{Job: request.Job, First: p.First, Groups: p.Groups}).CheckStored(ctx, m.store); err != nil {
				return nil, api.Errorf(Incomplete, "%v", err)
			}
			stored := must(m.store.Get(ctx, pack.Layout{Job: request.Job, First: p.First}.Key()))
			if sha256.Sum256(must(io.ReadAll(stored))) != p.Hash || stored.Close() != nil {
				m.t.Errorf("the pack from group %d is recorded under another's hash", p.First)
			}
			if p.First == m.stored[request.Job] && !m.cancelled {
				m.stored[request.Job] += p.Groups
			}
		}
		return m.status(request.Job), nil
	case api.Status.Name:
		return m.status(request.Job), nil
	case api.Results.Name:
		return m.page(request.From), nil
	case api.Transcript.Name:
		return TranscriptHead{Records: m.signed, Attest: []byte("{}")}, nil
	case api.Records.Name:
		var r api.RecordsRequest
		err := json.Unmarshal(call.Body, &r)
		return api.RecordsPage{Records: m.records[min(r.From, len(m.records)):min(r.To, r.From+3, len(m.records))]}, err
	}
	return nil, api.Errorf(Invalid, "the mock lacks %s", call.Method)
}

func (m *mockCluster) status(id JobID) JobStatus {
	status := JobStatus{ID: id, Manifest: m.opened[id], Status: job.Status{State: Running, Stored: m.stored[id]}}
	if m.cancelled {
		status.State = Cancelled
	}
	return status
}

// A request that a submit gave up may be answered after it has returned, so tests too need the lock.
func (m *mockCluster) recorded(j *Job) uint32 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.stored[j.ID()]
}

func (m *mockCluster) setRecorded(j *Job, groups uint32) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.stored[j.ID()] = groups
}

func (m *mockCluster) openJobs() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return len(m.opened)
}

func (m *mockCluster) cancel() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.cancelled = true
}

// page looks at only a few tasks, so that tests cross many pages, empty ones too.
func (m *mockCluster) page(from ident.Task) api.ResultsPage {
	if m.pages != nil {
		return m.pages[from]
	}
	page := api.ResultsPage{Next: from + 2*7}
	for task := from; task < page.Next; task += 2 {
		if result, settled := m.results[task]; settled {
			page.Page = result.Append(page.Page)
		}
	}
	for task := range m.results {
		page.More = page.More || task >= page.Next
	}
	return page
}

// settle takes a result whose groups are named by their places in the input.
func (m *mockCluster) settle(j *Job, result job.Result) {
	m.mu.Lock()
	defer m.mu.Unlock()
	result.Task, result.Inputs = dealt(j, result.Task), slices.Clone(result.Inputs)
	for i, place := range result.Inputs {
		if place < j.Terms().Groups {
			result.Inputs[i] = j.folder().ClusterGroups()[place]
		}
	}
	m.results[result.Task] = result
}

func dealt(j *Job, task Task) Task {
	if task.IsCombine() {
		return task
	}
	return GroupTask(j.folder().ClusterGroups()[task.Index()])
}

func (m *mockCluster) accept(j *Job, task Task, plain []byte, inputs ...uint32) job.Result {
	result := job.Result{Task: task, Sealed: j.folder().Keys().Whole().Result(dealt(j, task)).Seal(j.ID(), dealt(j, task), plain), Inputs: inputs}
	m.settle(j, result)
	return result
}

// checkDelivers fails unless volunteers would be given exactly these documents, under the customer's stamps.
func (m *mockCluster) checkDelivers(status JobStatus, j *Job, groups [][]Document) {
	m.t.Helper()
	s := supply.New(m.store, supply.Options{Log: quiet})
	defer s.Close()
	if int(status.Stored) != len(groups) {
		m.t.Fatalf("%d of %d groups are recorded", status.Stored, len(groups))
	}
	for group := range status.Stored {
		want := groups[j.InputGroup(group)]
		r := codec.NewReader(must(s.Complete(m.t.Context(), nil, supply.NewBatch(supply.Job{ID: status.ID, Manifest: status.Manifest}, []uint32{group}))))
		plaintext, witness, err := j.folder().Keys().Group(group).Open(nil, r.Bytes(pack.MaxRecord))
		if err != nil || !j.folder().Keys().Whole().Genuine(group, witness) || witness.Documents() != len(want) {
			m.t.Fatalf("group %d is not genuine: %v", group, err)
		}
		if string(plaintext) != string(must(function.AppendGroup(nil, jobdir.ContentsOf(want)))) {
			m.t.Fatalf("group %d holds other documents", group)
		}
	}
}

// corpus returns groups of one to three documents, each of about docBytes.
func corpus(groups, docBytes int) [][]Document {
	phrases := []string{"attorney privileged counsel ", "invoice payment due ", "lunch on friday ", "contract agreement clause "}
	all := make([][]Document, groups)
	for g := range all {
		for d := range 1 + g%3 {
			phrase := phrases[(g+d)%len(phrases)]
			all[g] = append(all[g], Document{ID: fmt.Sprintf("SECRET-NAME-%d-%d", g, d), Bytes: []byte(strings.Repeat(phrase, 1+docBytes/len(phrase)))})
		}
	}
	return all
}
