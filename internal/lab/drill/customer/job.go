// Package customer plays a drill's customers, with the public client: it seals and submits a job, follows it,
// reads its results while it runs and again at the end, and fetches its transcript.
package customer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"capline/client"
	"capline/internal/customer/jobdir"
	"capline/internal/lab/drill/check"
	"capline/internal/lab/drill/embedder"
	"capline/internal/lab/drill/history"
	"capline/internal/lab/drill/scenario"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/worker/function"
)

// glanceTimeout gives up on one look at a running job, so that the next can try another placer.
const glanceTimeout = 2 * time.Second

// A Job is one of a drill's jobs in the hands of its customer.
type Job struct {
	*scenario.Job
	// InputBytes is the size of its documents.
	InputBytes int64
	// Sealing is how long it took to seal and to list them, and Auditing how long its Audit took.
	Sealing, Auditing time.Duration

	client     *client.Client
	reader     reader
	rolledBack func() bool

	mu   sync.Mutex
	view View
	// charged has the transcript as it was read after each closure began.
	charged map[int64]client.Transcript
}

// A View is what the customer knows of a job. Times are Unix nanoseconds.
type View struct {
	State  scenario.State
	Status client.JobStatus
	// Submitted is when the submit began, and Opened when the job was opened or refused.
	Submitted, Opened int64
	Uploaded          []check.Upload
	// Since is when the job came into its State.
	Since int64
	// EndSeen is when the customer first saw that it had ended, or zero.
	EndSeen int64
	// Ready is when the job had ended and been archived, which `capline results` waits for, or zero.
	Ready int64
	// HeldUntil lists when each hold that lifted was last seen in force.
	HeldUntil []int64

	// Unserved marks a job that counts as held because the ledgers were rolled back, and say so in place of its status.
	Unserved bool

	// confirmed is a time at which the State certainly held.
	confirmed int64
}

// Open reports whether the job is at the cluster and has not ended.
func (v View) Open() bool { return v.State == scenario.Running || v.State == scenario.Held }

// Options say who runs a job, and where its folder and its records go.
type Options struct {
	Client *client.Client
	Dir    string
	Record func(history.Log)
	// RolledBack reports whether the drill has rolled back every ledger.
	RolledBack func() bool
	// Data is the job's file from MakeData.
	Data client.Data
	// NoSandbox has the built-in classifier make large results, in place of a module.
	NoSandbox bool
	// Readers say who may read the job.
	Readers client.Readers
	// Cut lets the cluster cut the job into slices.
	Cut bool
}

// Seal makes the job's documents, seals them, and computes the results that they should give.
func Seal(ctx context.Context, cast *scenario.Cast, corpus *scenario.Corpus, plan *scenario.Job, options Options) (*Job, error) {
	docs, class := newDocuments(corpus, plan), cast.Jobs[plan.Class]
	in := docs.input()
	terms := client.JobOptions{
		Name: plan.Name, Cap: client.Percent(100 * class.Cap), MergeMargin: class.MergeMargin, NoCombine: !class.Combine, Combine: class.Combine, Weight: class.Weight,
		Checks: class.Checks, Function: plan.Terms.Function, DiscardIDs: true, Readers: options.Readers,
		FreshBudget: true, // Generated texts may repeat from job to job without being the same documents.
	}
	var program function.Function = classifier
	if !options.Data.IsZero() {
		var err error
		if program, err = giveData(ctx, &terms, options.Data, class.Each); err != nil {
			return nil, err
		}
	}
	if recordBytes := uint32(class.ResultBytes.High); recordBytes > 0 && options.NoSandbox {
		terms.Function.Large, terms.Function.ResultBytes, program = true, recordBytes, function.PaddedBuiltIn(recordBytes)
	} else if recordBytes > 0 {
		terms.Module = embedder.ModuleWith(class.ResultBytes.Low, class.ResultBytes.High, embedder.Traits{Each: class.Each, ReadsData: !options.Data.IsZero()})
		terms.Function.Module, terms.Function.MemoryMiB = function.ModuleSpec(terms.Module).Module, 1
		program = nil // The form of its results follows from the job's terms.
	}
	sealed, err := newJob(options.Dir, in, terms, class.Data != "")
	if err == nil && program == nil {
		program, err = jobdir.Function{Spec: sealed.Terms().Function, Module: terms.Module, Data: terms.Data}.Load(ctx)
	}
	if err == nil && options.Cut {
		err = options.Client.Cut(ctx, sealed)
	}
	if err != nil {
		return nil, err
	}
	docs.arrangeFor(sealed)
	j := &Job{
		Job: plan, client: options.Client, rolledBack: options.RolledBack, view: View{State: scenario.Unsubmitted},
		reader: reader{job: sealed, slices: SlicesOf(sealed), program: program, truth: truth{function: sealed.Terms().Function}, record: options.Record, wrong: map[uint32][]byte{}},
	}
	both, ctx := errgroup.WithContext(ctx)
	both.Go(func() error {
		defer func(began time.Time) { j.Sealing = time.Since(began) }(time.Now())
		if err := sealed.Seal(ctx, in, nil); err != nil {
			return err
		}
		return options.Client.Engine().ListAhead(ctx, (*jobdir.Job)(sealed))
	})
	both.Go(func() (err error) {
		j.InputBytes, err = j.reader.truth.compute(ctx, corpus, plan, program)
		return err
	})
	return j, both.Wait()
}

// ID names the job at the cluster.
func (j *Job) ID() ident.Job { return j.reader.job.ID() }

// Slices returns the job's, in order.
func (j *Job) Slices() []history.Slice { return j.reader.slices }

// SlicesOf returns those of a job that is sealed.
func SlicesOf(j *client.Job) (all []history.Slice) {
	parts := (*jobdir.Job)(j).Slices()
	var first uint32
	for i, s := range parts {
		all = append(all, history.Slice{ID: s.ID, Index: uint32(i), Count: uint32(len(parts)), First: first, Groups: s.Groups, Total: j.Terms().Groups})
		first += s.Groups
	}
	return all
}

// View returns what is known so far.
func (j *Job) View() View {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.view
}

// Submit opens the job, calls opened, and uploads its groups. A refusal is a state, and not an error.
func (j *Job) Submit(ctx context.Context, opened func()) error {
	began, isOpen := time.Now().UnixNano(), false
	answered := func(status client.JobStatus, refusal error) {
		j.mu.Lock()
		j.view.Submitted, j.view.Opened, isOpen = began, time.Now().UnixNano(), true
		j.mu.Unlock()
		j.saw(status, refusal, began)
		opened()
	}
	progress := func(done client.Progress) {
		if !isOpen { // From here on, only Glance and Refresh say what state it is in.
			var status client.JobStatus
			status.State = client.Running
			answered(status, nil)
		}
		j.mu.Lock()
		defer j.mu.Unlock()
		j.view.Uploaded = append(j.view.Uploaded, check.Upload{Groups: uint32(done.Groups), At: time.Now().UnixNano()})
	}
	status, err := j.client.Submit(ctx, j.reader.job, client.Input{}, progress)
	for client.CodeOf(err) == client.Unavailable && ctx.Err() == nil {
		status, err = j.client.Submit(ctx, j.reader.job, client.Input{}, progress)
	}
	if client.CodeOf(err) == client.Refused && !isOpen {
		status.State, status.Reason = check.Refused, err.Error()
	} else if err != nil && !j.unserved(err) {
		return fmt.Errorf("submitting it: %w", err)
	}
	if !isOpen {
		answered(status, err)
	}
	return nil
}

// Glance asks for the job's status, and gives up soon if there is no answer. Unlike Sample it stays with a placer
// that works, or a paused one would keep delaying the drill's moments.
func (j *Job) Glance(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, glanceTimeout)
	defer cancel()
	return unlessPassing(ctx, j.Refresh(ctx))
}

// Refresh asks for the job's status until it gets it. It must not run beside itself or Glance.
func (j *Job) Refresh(ctx context.Context) error {
	asked := time.Now().UnixNano()
	status, err := j.client.Status(ctx, j.ID())
	if err != nil && !j.unserved(err) {
		return fmt.Errorf("asking for its status: %w", err)
	}
	if before := j.View(); err == nil && before.State == scenario.Finished && status.State != client.Finished {
		return fmt.Errorf("it had finished, and is now %s", status.State)
	}
	j.saw(status, err, asked)
	return nil
}

// unserved reports whether err is the cluster's word that it was rolled back, at a time when that is true.
func (j *Job) unserved(err error) bool { return client.CodeOf(err) == api.RolledBack && j.rolledBack() }

// saw takes in a status, or the refusal that came in its place.
func (j *Job) saw(status client.JobStatus, refusal error, asked int64) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.view.Unserved = j.unserved(refusal)
	if j.view.Unserved {
		status = j.view.Status
		status.State, status.Reason = client.Held, refusal.Error()
	}
	v, state := &j.view, scenario.State(status.State)
	if state != v.State {
		v.Since = time.Now().UnixNano()
		if status.State.Ended() {
			v.EndSeen = v.Since
			// The ledger knows the moment better, but is believed only as far as agrees with what was seen.
			v.Since = min(max(time.UnixMilli(status.EndedMs).UnixNano(), v.confirmed, v.Submitted), v.Since)
		}
		if v.State == scenario.Held {
			v.HeldUntil = append(slices.Clip(v.HeldUntil), v.confirmed)
		}
	}
	if status.Archived && v.Ready == 0 { // The ledger is believed as for the end.
		v.Ready = min(max(time.UnixMilli(status.ArchivedMs).UnixNano(), v.confirmed, v.Since), time.Now().UnixNano())
	}
	v.State, v.Status, v.confirmed = state, status, asked
}

// Transcript fetches the job's transcript and lists its charges. places gives each enrollment's place in the cast.
func (j *Job) Transcript(ctx context.Context, places map[ident.Enrollment]uint32) (*check.Transcript, error) {
	fetched, err := j.client.Transcript(ctx, j.ID())
	if err != nil {
		return nil, fmt.Errorf("fetching its transcript: %w", err)
	}
	return j.chargesIn(fetched, places)
}

func (j *Job) chargesIn(fetched client.Transcript, places map[ident.Enrollment]uint32) (*check.Transcript, error) {
	parts, charges := append([]client.Transcript{fetched}, fetched.Later...), new(check.Transcript)
	if len(parts) != len(j.Slices()) {
		return nil, fmt.Errorf("it has %d slices, and its transcript has %d", len(j.Slices()), len(parts))
	}
	for i, part := range parts {
		if err := charges.Read(j.Slices()[i], part.Records, places); err != nil {
			return nil, err
		}
	}
	return charges, nil
}

// anyPlacer returns a caller that starts at a placer drawn at random, over the client's connections.
func (j *Job) anyPlacer() *api.Caller {
	usual := j.client.Caller()
	caller := api.NewCallerWith(usual.Token(), usual.HTTP())
	caller.Patience = usual.Patience
	return caller
}

// unlessPassing drops an error that only says that the cluster did not answer in time.
func unlessPassing(ctx context.Context, err error) error {
	if client.CodeOf(err) == client.Unavailable || ctx.Err() != nil && errors.Is(err, ctx.Err()) {
		return nil
	}
	return err
}
