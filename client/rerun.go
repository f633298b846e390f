package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/gofrs/flock"

	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/pack"
)

const (
	// rerunLockFile is in the folder of the job that uploaded the documents.
	rerunLockFile = "rerun-lock"
	lockLook      = 50 * time.Millisecond
)

// RerunOptions say how to run a job's documents again. What is left zero stays as in that job, and so does the cap.
type RerunOptions struct {
	// Name is a label, which the operator can see.
	Name string
	// Function changes the limits and sizes that it sets, for Module or the job's own. With no Module, one that sets
	// nothing but a Cost is the built-in classifier.
	Function *Function
	Module   []byte
	// Data is what the module reads. With no Module it takes the place of the job's data, for the job's module.
	Data Data
	// Failed runs only the groups that have a document whose label is missing or in doubt. The rerun's labels and summary
	// then include the job's for the rest, so its function must have the same fields.
	Failed bool
	// NoFamilies says that no unread column of the input holds families. A function that sees a group's documents together
	// needs it if `capline submit` did not ask, because its own function saw each alone.
	NoFamilies bool
	// These are as in JobOptions.
	MergeMargin, Checks uint32
	NoCombine           *bool
	Weight              float64
}

// A Rerun is a job that runs another's documents again.
type Rerun struct {
	Job    *Job
	Status JobStatus
	// Existing tells that an earlier call made it.
	Existing bool
}

// ErrNothingFailed answers a rerun of what failed in a job whose documents all have sound labels.
var ErrNothingFailed = errors.New("every document that was sent has a sound label")

// Rerun runs the documents of a job again, with no upload. All their runs share one cap: what an owner read in any counts in all.
// Documents have one run at a time, so it is Refused until the last has ended.
//
// The rerun's folder goes beside the job's, and needs it. Repeating the call returns the same run, unless that was cancelled.
// It is Refused if that run's folder is elsewhere.
func (c *Client) Rerun(ctx context.Context, j *Job, options RerunOptions) (rerun Rerun, err error) {
	if err := j.checkRerunnable(); err != nil {
		return rerun, err
	}
	record, err := j.rerunRecord(ctx, &options)
	if err != nil {
		return rerun, err
	}
	// Of two calls at once, the second finds the run that the first made.
	lock := flock.New(j.Input().path(rerunLockFile))
	if _, err := lock.TryLockContext(ctx, lockLook); err != nil {
		return rerun, fmt.Errorf("locking the job's folder: %w", err)
	}
	defer func() { _ = lock.Close() }()
	if rerun, err = c.findRerun(ctx, j, record); err != nil || rerun.Existing {
		return rerun, err
	}
	if err := c.checkReading(ctx, j, revision{record.Terms.Function, options.Module, options.Data}, options.NoFamilies); err != nil {
		return Rerun{}, err
	}
	manifest, err := c.rerunManifest(ctx, j, record, options)
	if err != nil {
		return Rerun{}, err
	}
	if rerun.Job == nil {
		if rerun.Job, err = newJob(filepath.Dir(j.dir), record, jobCourse{}, options.Module, options.Data, j); err != nil {
			return Rerun{}, err
		}
	}
	rerun.Status, err = c.openRerun(ctx, rerun.Job, manifest)
	return rerun, err
}

// rerunRecord returns all of a rerun's record but its secrets. It gives the options the job's module and data, if they keep those.
func (j *Job) rerunRecord(ctx context.Context, options *RerunOptions) (record jobRecord, err error) {
	before := j.record.Terms
	revised, err := j.revise(ctx, options.Function, options.Module, options.Data)
	if err != nil {
		return record, err
	}
	options.Module, options.Data = revised.module, revised.data
	terms, err := JobOptions{
		Name: options.Name, Cap: Percent(100), Function: revised.function, Module: options.Module, Data: options.Data, NoCombine: *cmp.Or(options.NoCombine, new(!before.Combine)),
		MergeMargin: cmp.Or(options.MergeMargin, before.MergeMargin), Checks: cmp.Or(options.Checks, before.Checks), Weight: cmp.Or(options.Weight, before.Weight),
	}.Terms(int(before.Groups))
	terms.Cap = before.Cap
	record = jobRecord{Name: options.Name, Terms: terms, DiscardIDs: j.record.DiscardIDs, Input: j.Input().id}
	if options.Failed {
		record.Completes = j.id
	}
	return record, err
}

// findRerun returns the run that was made for this record, or just its folder if it has yet to open, or nothing.
func (c *Client) findRerun(ctx context.Context, of *Job, record jobRecord) (found Rerun, _ error) {
	for j, err := range jobsUnder(filepath.Dir(of.dir)) {
		if err != nil {
			return Rerun{}, err
		}
		r := &j.record
		if r.Input != record.Input || r.Completes != record.Completes || r.Name != record.Name || r.Terms != record.Terms {
			continue
		}
		switch status, err := c.Status(ctx, j.id); {
		case err == nil && status.State != Cancelled:
			return Rerun{j, status, true}, nil
		case err != nil && CodeOf(err) != NotFound:
			return Rerun{}, err
		case err != nil && !j.Settled():
			found.Job = j
		}
	}
	return found, c.checkNotRunElsewhere(ctx, record)
}

// checkNotRunElsewhere refuses a rerun that exists, and whose folder is not at hand.
func (c *Client) checkNotRunElsewhere(ctx context.Context, record jobRecord) error {
	jobs, err := c.Jobs(ctx)
	for _, j := range jobs {
		if j.Rerun == nil || j.Rerun.Input != record.Input || j.Rerun.Completes != record.Completes || j.Name != record.Name {
			continue
		}
		switch j.Terms.Documents = record.Terms.Documents; {
		case j.Problem != "":
			return api.Errorf(Unavailable, "job %s may be this very run, and cannot be read just now: %s", j.ID, j.Problem)
		case j.State != Cancelled && j.Terms == record.Terms:
			return api.Errorf(Refused, "nothing was run: this is job %s already, which was started from another profile or copy of the folder. "+
				"Ask whoever started it for its results, or for its folder, jobs/%[1]s. Documents have one run at a time, and one under another name would cost further reads", j.ID)
		}
	}
	return err
}

// rerunManifest returns all of a rerun's manifest that does not depend on its secrets or the cluster's incarnation.
func (c *Client) rerunManifest(ctx context.Context, j *Job, record jobRecord, options RerunOptions) (*pack.Manifest, error) {
	input := j.Input()
	uploaded, err := c.Status(ctx, input.id)
	if err != nil {
		return nil, err
	}
	var o outline
	if err := input.loadValue(&o, outlineFile); err != nil {
		return nil, err
	} else if o.Documents == 0 {
		return nil, input.errUnsealed()
	}
	m := &pack.Manifest{Terms: record.Terms, Digest: o.Digest, Rerun: &pack.Source{Job: input.id, Manifest: uploaded.Manifest}, Completes: record.Completes}
	if m.Terms.Documents = o.Documents; record.Completes == (JobID{}) {
		return m, nil
	}
	if status, err := c.Status(ctx, j.id); err != nil {
		return nil, err
	} else if !status.State.Ended() {
		return nil, api.Errorf(Refused, "%s has not ended, so what it lacks is not known yet: wait for it, or cancel it, which keeps its results", j)
	}
	if _, err := c.fittingProgram(ctx, j, revision{record.Terms.Function, options.Module, options.Data}); err != nil {
		return nil, err
	}
	m.Skipped, err = c.soundGroups(ctx, j)
	return m, err
}

// soundGroups returns, by the cluster's numbers, the groups in which every document has a sound label.
func (c *Client) soundGroups(ctx context.Context, j *Job) (pack.GroupSet, error) {
	numbers, sound, lacking := j.clusterGroups(), pack.NewGroupSet(j.record.Terms.Groups), false
	err := c.eachOutcome(ctx, j, j.bareOrNamedGroups(), func(o outcome) error {
		if isSent := int(o.group) < len(numbers); isSent && o.unlabelled() == 0 {
			sound.Add(numbers[o.group])
		} else if isSent {
			lacking = true
		}
		return nil
	})
	if err == nil && !lacking {
		err = ErrNothingFailed
	}
	return sound, err
}

func (c *Client) openRerun(ctx context.Context, j *Job, m *pack.Manifest) (JobStatus, error) {
	prepared, err := c.prepare(ctx, j)
	if CodeOf(err) == Conflict { // This secret will never open a job, so the next call must make another.
		return JobStatus{}, errors.Join(err, j.settle())
	} else if err != nil {
		return JobStatus{}, err
	}
	hash := prepared.Submitted
	if hash == (ident.Hash{}) {
		m.Job, m.Nonce, m.Incarnation = j.id, j.record.Nonce, prepared.Incarnation
		var data []byte
		if data, hash, err = m.Encode(); err != nil {
			return JobStatus{}, api.Errorf(Invalid, "%v", err)
		}
		if err := c.uploadHeader(ctx, j, c.newUploader(j, prepared.Ticket), prepared.Incarnation, hash, data); err != nil {
			return JobStatus{}, err
		}
	}
	status, err := c.open(ctx, j, hash, nil)
	if err != nil {
		return status, err
	}
	return status, j.settle()
}

// Input returns the job that uploaded this one's documents, which is itself unless it is a rerun.
func (j *Job) Input() *Job { return cmp.Or(j.input, j) }

// openEarlierRuns opens the folders that a rerun needs.
func (j *Job) openEarlierRuns() (err error) {
	beside := func(id JobID) (*Job, error) {
		if id == (JobID{}) {
			return nil, nil
		}
		dir := filepath.Join(filepath.Dir(j.dir), id.String())
		if _, err := os.Stat(dir); err != nil {
			return nil, api.Errorf(NotFound, "%s is a rerun, and needs the folder %s beside its own: copy that from the machine that submitted it", j, dir)
		}
		return OpenJob(dir)
	}
	if j.input, err = beside(j.record.Input); err == nil {
		j.completes, err = beside(j.record.Completes)
	}
	return err
}

// A Given is what one owner was given of a job's documents.
type Given = api.Given

// GivenTo returns the groups that an owner, by its name or number, was given in any run of a job's documents.
// Digits that are one owner's name and another's number are Invalid, and "number:17" is always a number.
// [Job.DocumentIDs] names their documents.
func (c *Client) GivenTo(ctx context.Context, id JobID, owner string) (Given, error) {
	return withPass(ctx, c, func(pass ident.Hash) (Given, error) {
		return api.GivenTo.Call(ctx, c.caller, api.GivenRequest{Job: id, Owner: owner, Pass: pass})
	})
}

// Reruns returns the jobs that need one, since they run its documents again or complete its results, latest first.
func (c *Client) Reruns(ctx context.Context, id JobID) (needing []JobID, _ error) {
	jobs, err := c.Jobs(ctx)
	for _, j := range jobs {
		if j.Rerun != nil && (j.Rerun.Input == id || j.Rerun.Completes == id || slices.Contains(needing, j.Rerun.Completes)) {
			needing = slices.Insert(needing, 0, j.ID)
		}
	}
	return needing, err
}
