//go:build linux

package main

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"capline/client"
	"capline/internal/proto/exchange"
	"capline/internal/proto/job"
	"capline/internal/worker/function"
)

const docsPerGroup = 3

// A group's embeddings fit in a letter, and its texts at first go in chunks.
const embeddingBytes, textBytes = 1536, 100_000

type customer struct {
	name, home string
	account
}

type run struct {
	c         *customer
	job       *client.Job
	id        string
	docs      documents
	bookmarks bookmarks
	// restsUntil is when a bulk run may next be looked at.
	restsUntil atomic.Int64
	// closed is set once the customer has done with these documents.
	live, closed, deleting, deleted atomic.Bool
	// isOpen is set once a submit has got as far as the upload.
	isOpen atomic.Bool
}

var (
	customers []*customer
	runsMu    sync.Mutex
	runs      []*run
	module    []byte
	builtIn   = function.BuiltIn(1)
	words     = strings.Fields("attorney client privileged lunch meeting counsel invoice report draft legal advice quarterly family budget the of and")
)

type documents struct {
	seed         uint64
	groups, size int
	delay        time.Duration
	// bulk ones are too many to give up on a whim, or to read often.
	bulk bool
	// steady ones are not given up either.
	steady bool
	// beforeGroup may keep a reader waiting. It may be nil.
	beforeGroup func(g int)
}

func (x documents) doc(g, d int) []byte {
	own := rand.New(rand.NewPCG(x.seed, uint64(g*8+d)))
	b := fmt.Appendf(nil, "%d %d %d ", x.seed, g, d)
	if own.IntN(60) == 0 {
		b = append(b, "BOOM "...)
	}
	for range 8 {
		b = append(append(b, words[own.IntN(len(words))]...), ' ')
	}
	for len(b) < x.size {
		b = append(b, b...)
	}
	return b[:x.size]
}

func (x documents) group(g int) (docs []client.Document) {
	for d := range docsPerGroup {
		docs = append(docs, client.Document{ID: fmt.Sprintf("d%d-%d-%x", g, d, x.seed), Bytes: x.doc(g, d)})
	}
	return
}

func (x documents) Measure(int) (int, int64) { return docsPerGroup, int64(docsPerGroup * x.size) }

func (x documents) Reader(context.Context) func(int) ([]client.Document, error) {
	return func(g int) ([]client.Document, error) {
		if time.Sleep(x.delay); x.beforeGroup != nil {
			x.beforeGroup(g)
		}
		return x.group(g), nil
	}
}

func (x documents) input() client.Input {
	return client.Input{Groups: x.groups, Index: x, Fingerprint: sha256.Sum256(fmt.Append(nil, x.seed)),
		All: func(yield func([]client.Document, error) bool) {
			for g := 0; g < x.groups && yield(x.group(g), nil); g++ {
			}
		}}
}

// want is the right label, or "" if the function crashes on the document.
func (x documents) want(g, d int, l client.Label) string {
	doc := x.doc(g, d)
	if l.Module == (client.Hash{}) {
		b, _ := builtIn.Run(bg, [][]byte{doc})
		records, _ := builtIn.Records(b)
		return records[0].Label
	}
	first, _ := firstBytes.Load(l.Data)
	sum := int(first.(byte))
	if sum == 1 && strings.Contains(string(doc), "BOOM") {
		return ""
	}
	for _, c := range doc {
		sum += int(c)
	}
	return fmt.Sprintf("l%d", sum%7)
}

func everyRun() []*run { runsMu.Lock(); defer runsMu.Unlock(); return slices.Clone(runs) }

func liveRuns() []*run {
	return slices.DeleteFunc(everyRun(), func(r *run) bool { return !r.live.Load() })
}

func (c *customer) note(j *client.Job, docs documents, began int64, completes string) *run {
	for _, r := range everyRun() {
		if r.job.ID() == j.ID() {
			return r
		}
	}
	r := &run{c: c, job: j, id: short(j.ID()), docs: docs}
	rec("job", began, M{"j": r.id, "in": short(j.Input().ID()), "terms": j.Terms(), "c": c.name, "text": fmt.Sprint(docs.seed), "completes": completes})
	r.noteSlices()
	runsMu.Lock()
	defer runsMu.Unlock()
	runs = append(runs, r)
	return r
}

// opened has each job that some status has shown.
var opened sync.Map

func recStatus(began int64, id string, s client.JobStatus, via string) {
	opened.Store(id, true)
	for _, slice := range s.Slices {
		opened.Store(short(slice.ID), true)
	}
	rec("status", began, M{"j": id, "s": s, "via": via})
}

func (r *run) call(kind string, do func() (client.JobStatus, error)) (client.JobStatus, error) {
	began := now()
	if kind != "status" {
		rec(kind+"?", began, M{"j": r.id})
	}
	s, err := do()
	if err == nil {
		recStatus(began, r.id, s, kind)
	} else {
		rec("error", began, outcome(M{"j": r.id, "via": kind}, err))
	}
	return s, err
}

func (r *run) status() (client.JobStatus, error) {
	return r.call("status", func() (client.JobStatus, error) { return r.c.Load().Status(bg, r.job.ID()) })
}

func (r *run) cancel() {
	_, _ = r.call("cancel", func() (client.JobStatus, error) { return r.c.Load().Cancel(bg, r.job.ID()) })
}

func (r *run) given(name string) {
	began := now()
	if g, err := r.c.Load().GivenTo(bg, r.job.ID(), name); err == nil {
		rec("given", began, M{"j": r.id, "o": name, "g": g.Groups, "partial": g.Partial, "es": g.Enrollments})
	} else {
		rec("error", began, outcome(M{"j": r.id, "via": "given", "o": name}, err))
	}
}

func (r *run) exposures() {
	began := now()
	if list, err := r.c.Load().Exposures(bg, r.job.ID(), 0); err == nil {
		all := map[uint32]uint32{}
		for _, e := range list.Exposures {
			all[uint32(e.Owner)] = e.Groups
		}
		rec("exposures", began, M{"j": r.id, "all": all})
	} else {
		rec("error", began, outcome(M{"j": r.id, "via": "exposures"}, err))
	}
}

func (r *run) read() {
	began, got, under, disputed := now(), map[uint32]string{}, map[uint32][]uint32{}, []uint32{}
	for _, from := range []client.Task{client.GroupTask(0), client.CombineTask(0)} {
		for one, err := range r.c.Load().SealedResults(bg, r.job.ID(), from) {
			if err != nil {
				rec("error", began, outcome(M{"j": r.id, "via": "read"}, err))
				return
			}
			if got[uint32(one.Task)] = hash(one.Sealed); one.Failure != exchange.NoFailure {
				got[uint32(one.Task)] = "failed"
			}
			if one.Task.IsCombine() {
				under[uint32(one.Task)] = one.Inputs
			}
			if one.Disputed {
				disputed = append(disputed, uint32(one.Task))
			}
		}
	}
	rec("read", began, M{"j": r.id, "r": got, "under": under, "disputed": disputed})
}

// numbers has the cluster's number for each group of the input.
func (r *run) numbers() map[uint32]uint32 {
	number := map[uint32]uint32{}
	for n := range uint32(r.docs.groups) {
		number[r.job.InputGroup(n)] = n
	}
	return number
}

func placeOf(l client.Label) (group, doc int) {
	_, _ = fmt.Sscanf(l.ID, "d%d-%d", &group, &doc)
	return group, doc
}

// labels compares every row with the function's true answer. Doubt lists, by run and the cluster's number, the groups that are not plainly right.
func (r *run) labels() {
	began, states, counts, rows, doubt := now(), map[client.LabelState]int{}, map[string]uint64{}, 0, [][]any{}
	number := r.numbers()
	var faults []string
	labelled, last := 0, -1
	summary, err := r.c.Load().Read(bg, r.job, func(l client.Label) error {
		g, d := placeOf(l)
		if rows++; g*docsPerGroup+d <= last || uint32(g) != l.Group {
			faults = append(faults, "row out of order: "+l.ID)
		}
		last = g*docsPerGroup + d
		if states[l.State]++; l.Label != "" {
			counts[l.Label]++
			labelled++
		}
		if l.Run != (client.JobID{}) {
			if wrong := l.Label != r.docs.want(g, d, l); wrong || d == 0 && (l.State == client.Unchecked || l.State == client.Disputed) {
				doubt = append(doubt, []any{short(l.Run), number[l.Group], l.State, wrong})
			}
		}
		return nil
	})
	if err != nil {
		rec("error", began, outcome(M{"j": r.id, "via": "labels"}, err))
		return
	}
	if fmt.Sprint(counts) != fmt.Sprint(summary.Counts) || summary.Text != "" && summary.Text != fmt.Sprint(labelled) {
		faults = append(faults, fmt.Sprint("the summary differs from the rows: ", summary, counts))
	}
	rec("labels", began, M{"j": r.id, "rows": rows, "states": states, "doubt": doubt, "faults": faults, "summary": summary})
}

func (r *run) audit() {
	began := now()
	o, e, rc := cli("audit", r.job.ID().String(), "--home", r.c.home, "--token", r.c.Load().token, "--json")
	var report M
	_ = json.Unmarshal([]byte(o), &report) // A command that fails prints none.
	for k, v := range report {
		if b, _ := json.Marshal(v); len(b) > 1500 {
			delete(report, k)
		}
	}
	rec("audit", began, M{"j": r.id, "rc": rc, "report": report, "err": e[:min(len(e), 500)]})
}

func (r *run) look() {
	if r.docs.bulk && !r.takeTurn() {
		return
	}
	switch x := dice.IntN(24); {
	case x < 4:
		r.read()
	case x < 6:
		r.labels()
	case x < 7:
		r.audit()
	case x < 10:
		r.exposures()
	case x < 15:
		r.given(anyOwner().name)
	case x < 19:
		r.since()
	default:
		_, _ = r.status()
	}
}

func (r *run) noteDeleting() {
	r.deleting.Store(true)
	rec("delete?", now(), M{"j": r.id})
}

func (r *run) delete() {
	for range 6 {
		began := now()
		r.noteDeleting()
		err := r.c.Load().Delete(bg, r.job.ID())
		if rec("delete", began, outcome(M{"j": r.id, "left": r.written()}, err)); client.CodeOf(err) != client.Unavailable {
			r.deleted.Store(err == nil)
			return
		}
	}
}

// follow watches a run to its end, and answers its holds.
func (r *run) follow(uploading *atomic.Bool) (s client.JobStatus) {
	r.live.Store(true)
	defer r.live.Store(false)
	moved, mark, quit := time.Now(), "", time.Now().Add(time.Hour)
	if !r.docs.bulk && !r.docs.steady && dice.IntN(map[bool]int{true: 7, false: 3}[r.job.Input() == r.job]) == 0 {
		quit = time.Now().Add(upTo(pick([]time.Duration{1, time.Second, 6 * time.Second})))
	}
	for resubmitted := false; ; nap(0.05, 0.8) {
		var err error
		if s, err = r.status(); err != nil {
			if client.CodeOf(err) == client.NotFound && !uploading.Load() {
				if mark != "" && r.job.Input() == r.job && !r.deleting.Load() && !resubmitted {
					resubmitted = true // A job that was there has gone, so its customer gives the same command again.
					r.submit(uploading)
					continue
				}
				return
			}
			continue
		}
		if m := fmt.Sprint(s.Accepted, s.CombinesAccepted, s.Stored, s.Grants); m != mark {
			moved, mark = time.Now(), m
		}
		still := time.Since(moved)
		switch {
		case s.State.Ended():
			return
		case time.Now().After(quit) && dice.IntN(2) == 0:
			r.delete()
		case time.Now().After(quit):
			r.cancel()
		case s.State == client.Held && s.Hold != job.HoldOwners:
			r.given(anyOwner().name)
			nap(0, 2)
			_, _ = r.call("resume", func() (client.JobStatus, error) { return r.c.Load().Resume(bg, r.job.ID(), s.Notice) })
		case s.Hold == job.HoldOwners && still > 25*time.Second && s.Limit < s.Terms.HighestLimit() && still < 30*time.Second:
			_, _ = r.call("resume", func() (client.JobStatus, error) { return r.c.Load().Resume(bg, r.job.ID(), s.Notice) })
			nap(5, 5)
		case s.Hold == job.HoldOwners && s.Grants == 0 && still > 5*time.Second:
			r.cancel()
		case s.Hold == job.HoldOwners && still > 35*time.Second, still > 200*time.Second,
			still > 20*time.Second && strings.Contains(s.Reason, "store") && (lostBlobOf(r.job) || lostBlobOf(r.job.Input())):
			say("STILL for %.0f s: %s", still.Seconds(), brief(s))
			rec("still", now(), M{"j": r.id, "s": s, "for": still.Seconds()})
			if *linger && s.Hold == "" {
				nap(30, 30)
				continue
			}
			r.cancel()
		default:
			r.look()
		}
	}
}

func brief(s client.JobStatus) string {
	return fmt.Sprintf("%s shard %d %s/%s stored %d accepted %d+%d/%d combines %d/%d limit %d largest %d cap %d overruns %d doubted %d+%d %q", short(s.ID), s.Shard, s.State, s.Hold,
		s.Stored, s.Accepted, s.Skipped, s.Terms.Groups, s.CombinesAccepted, s.Combines, s.Limit, s.LargestExposure, s.Terms.Cap, len(s.Overruns), len(s.Dependent), len(s.Disputed), s.Reason)
}

// submit is repeated while the cluster is away, or stopped: putting back a newer disk ends that, and the job is then still open.
// One that a rotation breaks off is repeated under the customer's next login, as its error says.
func (r *run) submit(done *atomic.Bool) {
	defer done.Store(false)
	for began := time.Now(); time.Since(began) < 3*time.Minute; nap(0, 3) {
		used := r.c.Load()
		_, err := r.call("submit", func() (client.JobStatus, error) {
			return used.Submit(bg, r.job, r.docs.input(), func(client.Progress) { r.isOpen.Store(true) })
		})
		r.noteSlices()
		switch code := client.CodeOf(err); {
		case code == client.Unauthorized && await(time.Minute, func() bool { return r.c.Load() != used }):
			began = time.Now()
		case err == nil || code != client.Unavailable && code != client.RolledBack && code != "":
			return
		}
	}
}

func (r *run) lookAtAll() {
	_, _ = r.status()
	r.read()
	r.labels()
	r.since()
	r.exposures()
	r.audit()
}

var strays sync.WaitGroup

// rerunElsewhere reruns an upload from a copy of its folder, so that no lock keeps it from racing.
func (r *run) rerunElsewhere() {
	root := fmt.Sprintf("%s/copy-%d", r.c.home, dice.Uint32())
	if os.CopyFS(root+"/"+r.job.ID().String(), os.DirFS(r.job.Dir())) != nil {
		return
	}
	j, err := client.OpenJob(root + "/" + r.job.ID().String())
	must(err)
	began := now()
	made, err := r.c.Load().Rerun(bg, j, client.RerunOptions{Name: fmt.Sprint("s", began)})
	if rec("rerun", began, outcome(M{"of": r.id}, err)); made.Job != nil {
		r.c.note(made.Job, r.docs, began, "").follow(new(atomic.Bool))
	}
}

// matter takes one set of documents through its life.
func (c *customer) matter() {
	docs := documents{seed: dice.Uint64(), groups: int(float64(pick([]int{40, 150, 300, 600, 600, 1200, 2500})) * *scale), size: 120}
	n := float64(*ownerCount)
	options := client.JobOptions{Cap: client.Percent(min(100, 400/n*pick([]float64{1.3, 1.6, 2.3, 3, 5, 8}[:*caps]))), Function: client.Function{Cost: 1},
		NoCombine: dice.IntN(4) == 0, Weight: pick([]float64{0.1, 1, 1, 10}), Readers: c.someReaders()}
	if dice.IntN(6) == 0 {
		options.Checks, options.Cap = 2, client.Percent(min(100, options.Cap.Fraction()*150))
	}
	switch dice.IntN(8) {
	case 2:
		options.MergeMargin, options.Cap = 3, client.Percent(min(100, options.Cap.Fraction()*300))
	case 1:
		docs.groups, docs.size, docs.delay = 3000, 2000, 12*time.Millisecond
	}
	if module != nil && docs.delay == 0 && dice.Float64() < *moduleShare {
		docs.groups, options.Module, options.Data, options.Function = min(docs.groups, 200), module, someData(1), client.Function{}
	} else if dice.Float64() < *largeShare {
		if options.Function.Large, options.Function.ResultBytes = true, embeddingBytes; docs.groups <= 150 {
			options.Function.ResultBytes = textBytes
		}
	}
	j, err := client.NewJob(c.home+"/jobs", docs.input(), options)
	must(err)
	r := c.note(j, docs, now(), "")
	var uploading, twinUploading atomic.Bool
	uploading.Store(true)
	go r.submit(&uploading)
	again := func() {
		twin, err := client.NewJob(c.home+"/jobs", docs.input(), options)
		must(err)
		t := c.note(twin, docs, now(), "")
		twinUploading.Store(true)
		go t.submit(&twinUploading)
		t.follow(&twinUploading)
	}
	if dice.IntN(8) == 0 {
		strays.Go(again)
	}
	chain := []*run{r}
	defer func() {
		for _, r := range chain {
			r.closed.Store(true)
		}
	}()
	for {
		s := r.follow(&uploading)
		for uploading.Load() {
			nap(0.1, 0.1)
		}
		if s.Terms.Groups == 0 && len(chain) == 1 {
			break
		} else if s.Terms.Groups == 0 {
			chain = slices.DeleteFunc(chain, func(other *run) bool { return other == r && other != chain[0] })
			r = chain[0]
		}
		if s.Terms.Groups > 0 {
			say("%s", brief(s))
		}
		if dice.IntN(3) > 0 {
			r.lookAtAll()
		}
		if len(chain) > 1 && dice.IntN(3) == 0 {
			pick(chain[1:]).delete()
			chain = slices.DeleteFunc(chain, func(r *run) bool { return r.deleted.Load() })
			chain[0].lookAtAll()
		}
		if calm.Load() || dice.IntN(10) < 3+len(chain) {
			break
		}
		of := pick(append(chain, chain[len(chain)-1]))
		rerun := client.RerunOptions{Name: fmt.Sprint("r", now()), Failed: dice.IntN(2) == 0, Readers: c.someReaders()}
		if options.Module != nil {
			rerun.Data = someData(pick([]byte{1, 2}))
		}
		if dice.IntN(4) == 0 {
			strays.Go(chain[0].rerunElsewhere)
			nap(0, 0.03)
		}
		var made client.Rerun
		first := now()
		for try := 0; try < 6; try++ {
			began := now()
			made, err = c.Load().Rerun(bg, of.job, rerun)
			if made.Job != nil {
				r = c.note(made.Job, docs, first, map[bool]string{true: of.id}[rerun.Failed])
			}
			e := outcome(M{"of": of.id, "failed": rerun.Failed, "readers": rerun.Readers, "nothing": errors.Is(err, client.ErrNothingFailed)}, err)
			if err == nil {
				e["j"] = r.id
			}
			if rec("rerun", began, e); client.CodeOf(err) != client.Unavailable {
				break
			}
		}
		if made.Job != nil {
			chain = append(chain, r)
		} else {
			r = of
		}
	}
	if dice.IntN(3) == 0 || options.Module != nil && dice.IntN(2) == 0 {
		if dice.IntN(2) == 0 { // all at once, which saves no charges, against a rerun that needs them
			var ids []client.JobID
			for _, r := range slices.Backward(chain) {
				r.noteDeleting()
				ids = append(ids, r.job.ID())
			}
			strays.Go(chain[0].rerunElsewhere)
			nap(0, 0.15)
			began := now()
			rec("deleteruns", began, outcome(M{"of": chain[0].id}, c.Load().DeleteRuns(bg, chain[0].job.ID(), ids[:len(ids)-1])))
			chain[0].lookAtAll()
		}
		for i, r := range slices.Backward(chain) {
			if i == 0 && dice.IntN(2) == 0 {
				strays.Go(r.rerunElsewhere)
				nap(0, 0.06)
			}
			r.delete()
		}
	}
	if dice.IntN(5) == 0 && !twinUploading.Load() {
		again()
	}
}

func newCustomer(name string) *customer {
	made, err := operator.Load().Invite(bg, client.Customer, name)
	must(err)
	c := &customer{name: name, home: dir + "/" + name, account: account{patience: 20 * time.Second}}
	must(os.MkdirAll(c.home+"/jobs", 0o700))
	c.logIn(made[0].Token.Encode())
	return c
}
