package independent

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"time"

	"capline/client"
	"capline/internal/base/blob"
	"capline/internal/customer/audit"
	"capline/internal/ledger/setup"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
)

// marker is in every document, so that a leak can be searched for.
const marker = "privileged and confidential"

// An order is a job, before or after it is submitted.
type order struct {
	*client.Job
	documents   [][]client.Document
	input       client.Input
	checkpoints []audit.Checkpoint
	// numbers has the cluster's number for each group of the input.
	numbers []uint32
}

// prepare makes a job of random documents.
func (r *recorder) prepare(dice *rand.Rand, groups int, options client.JobOptions) (*order, error) {
	padding := 0
	if len(r.paddings) > 0 {
		padding = r.paddings[dice.IntN(len(r.paddings))]
	}
	return r.prepareOf(invent(dice, groups, func() []byte {
		text := fmt.Appendf(nil, "%s %x", marker, dice.Uint64())
		for range padding / 8 { // Noise keeps its size when it is compressed.
			text = binary.LittleEndian.AppendUint64(text, dice.Uint64())
		}
		return text
	}), options)
}

func invent(dice *rand.Rand, groups int, text func() []byte) [][]client.Document {
	documents := make([][]client.Document, groups)
	for g := range documents {
		for d := range 1 + dice.IntN(5) {
			documents[g] = append(documents[g], client.Document{ID: fmt.Sprint(g, ".", d), Bytes: text()})
		}
	}
	return documents
}

func (r *recorder) prepareOf(documents [][]client.Document, options client.JobOptions) (*order, error) {
	o := &order{documents: documents, input: client.InputOf(documents)}
	var err error
	if o.Job, err = client.NewJob(r.t.TempDir(), o.input, options); err != nil {
		return nil, err
	}
	return o, r.foresee(o, options.Module)
}

// foresee works out a job's right answers without the cluster.
func (r *recorder) foresee(o *order, module []byte) error {
	program, err := r.loader.Load(r.ctx, o.Terms().Function, func(context.Context) ([]byte, error) { return module, nil })
	if err != nil {
		return err
	}
	right := Job{Terms: o.Terms(), Faulty: map[uint32]bool{}, RightLabels: map[string]string{}, RightSummary: map[string]uint64{}}
	o.numbers, right.Terms.Documents = make([]uint32, len(o.documents)), 0
	for number := range uint32(len(o.documents)) {
		o.numbers[o.InputGroup(number)] = number
		documents, texts := o.documents[o.InputGroup(number)], [][]byte(nil)
		for _, document := range documents {
			texts = append(texts, document.Bytes)
		}
		result, err1 := program.Run(r.ctx, texts)
		records, err2 := program.Records(result)
		if err := errors.Join(err1, err2); err != nil {
			return err
		}
		right.Right, right.Documents = append(right.Right, string(result)), append(right.Documents, len(texts))
		for d, record := range records {
			right.Terms.Documents++
			if right.RightLabels[documents[d].ID] = rowOf(record.Label, record.Failure); record.Failure == exchange.NoFailure {
				right.RightSummary[record.Label]++
			} else {
				right.Faulty[number] = true
			}
		}
	}
	r.note(o.ID(), func(j *Job) {
		right.Deals, right.Reports, right.Envelopes = j.Deals, j.Reports, j.Envelopes
		*j, r.orders = right, append(r.orders, o)
	})
	return nil
}

func rowOf(label string, failure exchange.Failure) string { return label + "/" + failure.String() }

// rerun runs a job's documents again. earlier is their last run, which may have been deleted.
func (r *recorder) rerun(c *client.Client, input, earlier *order, options client.RerunOptions) (*order, error) {
	var again client.Rerun
	sent := r.now()
	if err := r.insist(func() (err error) { again, err = c.Rerun(r.ctx, input.Job, options); return err }); err != nil {
		return nil, err
	}
	span, o := r.since(sent), &order{Job: again.Job, documents: earlier.documents}
	err := r.foresee(o, options.Module)
	r.note(o.ID(), func(j *Job) { j.Earlier, j.Statuses = r.recordOf(earlier.ID()), []Status{{span, again.Status}} })
	return o, err
}

// noteStatus records any call that answers with a status.
func (r *recorder) noteStatus(o *order, call func() (client.JobStatus, error)) (client.JobStatus, error) {
	var status client.JobStatus
	sent := r.now()
	err := r.insist(func() (err error) { status, err = call(); return err })
	if span := r.since(sent); err == nil {
		r.note(o.ID(), func(j *Job) { j.Statuses = append(j.Statuses, Status{span, status}) })
	}
	return status, err
}

func (r *recorder) submit(c *client.Client, o *order) error {
	_, err := r.noteStatus(o, func() (client.JobStatus, error) { return c.Submit(r.ctx, o.Job, o.input, nil) })
	return err
}

func (r *recorder) status(ctx context.Context, c *client.Client, o *order) (client.JobStatus, error) {
	return r.noteStatus(o, func() (client.JobStatus, error) { return c.Status(ctx, o.ID()) })
}

func (r *recorder) cancel(c *client.Client, o *order) error {
	sent := r.now()
	_, err := r.noteStatus(o, func() (client.JobStatus, error) { return c.Cancel(r.ctx, o.ID()) })
	r.note(o.ID(), func(j *Job) { j.Cancels = append(j.Cancels, r.since(sent)) })
	return err
}

func (r *recorder) read(ctx context.Context, c *client.Client, o *order) error {
	sent, results := r.now(), map[ident.Task]Result{}
	for _, from := range []ident.Task{client.GroupTask(0), client.CombineTask(0)} {
		for result, err := range c.Results(ctx, o.Job, from) {
			if err != nil {
				return err
			}
			var inputs []uint32
			for _, place := range result.Inputs {
				inputs = append(inputs, o.numbers[place])
			}
			results[result.Dealt] = Result{string(result.Sealed), string(result.Plain), inputs}
		}
	}
	span := r.since(sent)
	r.note(o.ID(), func(j *Job) { j.Reads = append(j.Reads, Read{span, results}) })
	return nil
}

func (r *recorder) count(ctx context.Context, c *client.Client, o *order) error {
	sent := r.now()
	list, err := c.Exposures(ctx, o.ID(), 0)
	if err != nil {
		return err
	}
	count := Count{r.since(sent), map[ident.Enrollment]int{}}
	for _, exposure := range list.Exposures {
		count.Charged[exposure.Owner] = int(exposure.Groups)
	}
	r.note(o.ID(), func(j *Job) { j.Counts = append(j.Counts, count) })
	return nil
}

func (r *recorder) audit(c *client.Client, o *order) error {
	report, _, err := audit.Job(r.ctx, c, audit.Known{Job: o.ID(), Manifests: o.Manifests(), Earlier: o.checkpoints})
	if err != nil {
		return err
	}
	verdict := string(report.Verdict)
	if report.Violation != nil {
		verdict += fmt.Sprintf(" %+v", *report.Violation)
	}
	if report.Checkpoint != "" { // Without it the audit has failed.
		o.checkpoints = append(o.checkpoints, audit.Checkpoint{Source: "an earlier audit", Note: []byte(report.Checkpoint)})
	}
	r.note(o.ID(), func(j *Job) {
		if j.Audits = append(j.Audits, verdict); report.Recount != nil {
			cards, unverified := report.Lots.Cards, report.Lots.Unverified
			j.Further, j.Unverified = int(cards.Combine+cards.Failure+cards.Disagreement+cards.Merge+cards.Late+unverified), int(unverified)
		}
	})
	return nil
}

// follow stays with a job until it ends. It submits it again and audits it now and then, answers
// the holds that need the customer, and cancels it as soon as it is told to.
func (r *recorder) follow(c *client.Client, o *order, dice *rand.Rand, cancel <-chan struct{}) error {
	for told := r.now(); ; {
		status, err := r.status(r.ctx, c, o)
		if r.now()-told > 30*time.Second && cancel == nil {
			told = r.now()
			r.t.Logf("%v: job %v has %d groups and %d combines, and is %s: %s", told, o.ID(), status.Accepted, status.CombinesAccepted, status.State, status.Reason)
		}
		switch {
		case err != nil:
			return fmt.Errorf("following job %v: %w", o.ID(), err)
		case status.State.Ended():
			return nil
		case status.State == client.Held && status.Hold != "owners":
			r.note(o.ID(), func(j *Job) { j.Resumes = append(j.Resumes, Span{r.now(), Never}) })
			err = r.insist(func() error { _, err := c.Resume(r.ctx, o.ID(), status.Notice); return err })
			if client.CodeOf(err) == client.Conflict {
				err = nil // a later merge has brought a later hold
			}
		case dice.IntN(8) == 0:
			err = errors.Join(r.submit(c, o), r.insist(func() error { return r.audit(c, o) }))
		}
		select {
		case <-cancel:
			err = errors.Join(err, r.cancel(c, o))
		case <-time.After(between(dice, 50, 250)):
		case <-r.ctx.Done():
			return fmt.Errorf("the job did not finish: %+v", status)
		}
		if err != nil {
			return err
		}
	}
}

// browse reads open jobs through one client until ctx ends. It favours the newest, and goes back to archived ones too.
func (r *recorder) browse(ctx context.Context, c *client.Client, dice *rand.Rand) {
	for sleep(ctx, between(dice, 30, 90)) {
		var open []*order
		r.write(func(h *History) {
			open = slices.DeleteFunc(slices.Clone(r.orders), func(o *order) bool { return len(h.Jobs[o.ID()].Statuses) == 0 })
		})
		if len(open) == 0 {
			continue
		}
		o := open[len(open)-1-dice.IntN(1+dice.IntN(len(open)))]
		_, err := r.status(ctx, c, o)
		for _, err := range []error{err, r.insist(func() error { return r.read(ctx, c, o) }), r.insist(func() error { return r.count(ctx, c, o) })} {
			if err != nil && ctx.Err() == nil && client.CodeOf(err) != client.Unavailable {
				r.t.Errorf("reading job %v, whose submit was acknowledged: %v", o.ID(), err)
			}
		}
	}
}

// lookLast waits until an ended job is archived, submits it once more, and records all that can be seen of it.
func (r *recorder) lookLast(c *client.Client, o *order) error {
	for {
		status, err := r.status(r.ctx, c, o)
		if err != nil {
			return fmt.Errorf("waiting for job %v to be archived: %w", o.ID(), err)
		}
		if status.Archived {
			break
		}
		sleep(r.ctx, 100*time.Millisecond)
	}
	labels := map[string]string{}
	summary, err := c.Read(r.ctx, o.Job, func(label client.Label) error {
		labels[label.ID] = rowOf(label.Label, label.Failure)
		return nil
	})
	_, seen := r.stranger.Status(r.ctx, o.ID())
	_, cancelled := r.stranger.Cancel(r.ctx, o.ID())
	_, transcript := r.operator.Transcript(r.ctx, o.ID())
	peeks := []error{seen, cancelled, transcript, r.read(r.ctx, r.stranger, o), r.read(r.ctx, r.operator, o)}
	r.note(o.ID(), func(j *Job) {
		j.Labels, j.Summary = labels, summary.Counts
		for _, peek := range peeks {
			j.Peeks = append(j.Peeks, client.CodeOf(peek))
		}
	})
	return errors.Join(err, r.sendCopy(c, o), r.submit(c, o), r.read(r.ctx, c, o), r.count(r.ctx, c, o), r.audit(c, o))
}

// delete takes jobs that have had their last look out of the cluster, and out of the history once they have been judged.
func (r *recorder) delete(c *client.Client, orders ...*order) {
	for _, o := range orders {
		must(r.t, c.Delete(r.ctx, o.ID()))
		must(r.t, r.sendCopy(c, o))
		r.write(func(h *History) {
			alone := *h
			alone.Jobs, alone.Listed = map[ident.Job]*Job{o.ID(): h.Jobs[o.ID()]}, []ident.Job{o.ID()}
			r.try(&alone, Promises()...)
			r.deleted[o.ID()] = h.Jobs[o.ID()]
			delete(h.Jobs, o.ID())
			r.orders = slices.DeleteFunc(r.orders, func(other *order) bool { return other == o })
		})
	}
}

// closeBooks takes the last look at every job. Nothing else may be running.
func (r *recorder) closeBooks(c *client.Client) {
	r.write((*History).JoinSlices)
	for _, o := range r.orders {
		must(r.t, r.lookLast(c, o))
	}
	listed, err := c.Jobs(r.ctx)
	must(r.t, err)
	for _, status := range listed {
		r.history.Listed = append(r.history.Listed, status.ID)
	}
	r.checkSecretsEnd()
}

// checkSecretsEnd allows the manual's minute for the keys to go under which the ledgers kept the ended jobs' secrets.
func (r *recorder) checkSecretsEnd() {
	config, err := setup.LoadLedger(r.cluster.Ledgers[0].Config)
	must(r.t, err)
	store, err := blob.Open(config.Blobs)
	must(r.t, err)
	for began := r.now(); ; sleep(r.ctx, 100*time.Millisecond) {
		var left []string
		for info, err := range store.List(r.ctx, "keys/") {
			if must(r.t, err); path.Base(info.Key) != "pulse" { // That shows that the cluster runs, and is no key.
				left = append(left, info.Key)
			}
		}
		if len(left) == 0 {
			return
		} else if r.now()-began > time.Minute {
			r.t.Fatalf("every job has ended, and the store still has %v", left)
		}
	}
}
