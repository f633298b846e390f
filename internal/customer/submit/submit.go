// Package submit opens jobs and reruns, for the command and for programs alike. It holds the rule that no document is sent twice.
package submit

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"capline/internal/customer/deposit"
	"capline/internal/customer/jobdir"
	"capline/internal/customer/sent"
	"capline/internal/customer/upload"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/worker/function"
)

// An Engine sends one customer's documents. It is safe for concurrent use.
type Engine struct {
	caller   *api.Caller
	sentDir  string
	tried    func(documents int)
	keys     *sent.Keyring
	deposits *deposit.Bank
	// beingOpened has the sent.List of each job that is being opened, by its ID.
	beingOpened sync.Map
}

// New keeps the record of sent documents in sentDir, or beside the jobs if that is empty. tried is as for [jobdir.TryOn].
func New(caller *api.Caller, sentDir string, tried func(documents int)) *Engine {
	return &Engine{caller: caller, sentDir: sentDir, tried: tried, keys: sent.NewKeyring(caller.Token().Key), deposits: deposit.NewBank(caller)}
}

// Pass is what a reissued token needs in order to see who was given what.
func (e *Engine) Pass(ctx context.Context) (ident.Hash, error) {
	return sent.Pass(ctx, e.sentDir, e.caller, e.keys)
}

// Submit opens a job unless it is open, and then seals and uploads what the store lacks. The public client documents it.
func (e *Engine) Submit(ctx context.Context, j *jobdir.Job, in jobdir.Input, progress func(jobdir.Progress)) (api.JobStatus, error) {
	return e.submitAfter(ctx, nil, j, in, progress)
}

// Cut has the cluster choose a job's slices ahead of its sealing.
func (e *Engine) Cut(ctx context.Context, j *jobdir.Job) error {
	unlock, err := j.Lock()
	if err != nil {
		return err
	}
	defer unlock()
	return j.Slicer().ChooseCut(ctx, e.caller)
}

// submitAfter takes what a command's survey has seen, or nil.
func (e *Engine) submitAfter(ctx context.Context, seen *surveyed, j *jobdir.Job, in jobdir.Input, progress func(jobdir.Progress)) (api.JobStatus, error) {
	unlock, err := j.Lock()
	if err != nil {
		return api.JobStatus{}, err
	}
	defer unlock()
	if reason := j.Record().Terms.Refusal(); reason != "" {
		return api.JobStatus{}, errors.Join(api.Errorf(api.Refused, "%s", reason), j.Settle())
	}
	prepared, err := e.prepare(ctx, j)
	if api.CodeOf(err) == api.Conflict {
		return api.JobStatus{}, e.turnedAway(ctx, j, err)
	} else if err != nil {
		return api.JobStatus{}, err
	}
	var status api.JobStatus
	isOpen := prepared.Submitted != ident.Hash{}
	if isOpen {
		status, err = e.reopen(ctx, j, prepared)
		if err == nil {
			err = j.Slicer().AdoptCut(status)
		}
	} else if err = j.Packer().CheckOfferable(prepared.Incarnation); err != nil {
		return api.JobStatus{}, e.turnedAway(ctx, j, err)
	} else {
		err = j.Slicer().ChooseCut(ctx, e.caller)
	}
	if err != nil {
		return status, err
	}
	link, err := e.link(ctx, j, isOpen)
	if err != nil {
		return status, err
	}
	// A rerun uploads nothing, though it counts no group as stored until it has its earlier charges.
	if isOpen && (status.Rerun != nil || status.Stored == j.Record().Terms.Groups || status.State.Ended() || !j.IsShuffled()) {
		err = j.Packer().RestoreParts(ctx, in, prepared)
	} else {
		status, err = e.send(ctx, seen, j, link, in, prepared, status, progress)
	}
	if err == nil {
		err = link.Push(ctx)
	}
	_, isSent := errors.AsType[*AlreadySent](err)
	_, isOvertaken := errors.AsType[*overtaken](err)
	if (isSent || isOvertaken) && j.Offered() { // Another job opened first.
		return status, errors.Join(err, j.Update(func(course *jobdir.Course) { course.Settled = true }))
	} else if err != nil {
		return status, err
	}
	return status, j.Settle()
}

// turnedAway settles a job whose secret will never open one, so that the next submit starts anew.
// Another customer's or cluster's refusal shows no such thing.
func (e *Engine) turnedAway(ctx context.Context, j *jobdir.Job, refusal error) error {
	if own := j.Course().Account; own != (ident.Hash{}) {
		lists, err := api.Lists.Call(ctx, e.caller, api.None{})
		if err != nil {
			return err
		} else if lists.Account != own {
			return fmt.Errorf("%w. Submit it with the login that it began under. Its folder is %s", refusal, j.Dir())
		}
	}
	return errors.Join(refusal, j.Settle())
}

// open is safe to repeat.
func (e *Engine) open(ctx context.Context, j *jobdir.Job, manifest ident.Hash, word *listing) (api.JobStatus, error) {
	request := api.SubmitRequest{Secret: j.Record().Secret, Manifest: manifest, Name: j.Record().Name, Params: j.Record().Params}
	if word != nil {
		request.Compared, request.KeptNothing, request.Repeated = word.compared, word.keptNothing, word.repeated
		request.Release, request.Heeded, request.Resends = word.unread, word.heeded, word.resends
		if len(word.runDocuments) == 1 {
			request.RunDocuments = word.runDocuments[0]
		} else {
			request.SliceDocuments = word.runDocuments
		}
	}
	if j.Input() != j {
		request.Input = j.Input().Record().Secret
	}
	return api.Submit.Call(ctx, e.caller, request)
}

// mend is what a repeated command does for a job that is running, with its upload whole.
func (e *Engine) mend(ctx context.Context, j *jobdir.Job) error {
	prepared, err := e.prepare(ctx, j)
	if err == nil {
		_, err = e.reopen(ctx, j, prepared)
	}
	return err
}

// reopen sends again what the store has lost or damaged of an open job's key, parameters and data.
func (e *Engine) reopen(ctx context.Context, j *jobdir.Job, prepared api.Prepared) (api.JobStatus, error) {
	status, err := e.open(ctx, j, prepared.Submitted, nil)
	if err != nil || status.State.Ended() || j.Record().Terms.Function.Data.IsZero() || prepared.Ticket == "" && len(status.Slices) == 0 {
		return status, err
	}
	return status, upload.New(e.caller, j, prepared.Ticket).MendData(ctx)
}

func (e *Engine) prepare(ctx context.Context, j *jobdir.Job) (api.Prepared, error) {
	return api.Prepare.Call(ctx, e.caller, api.PrepareRequest{Secret: j.Record().Secret})
}

// send opens the job, unless status is its own already, and brings the rest of its packs into the store.
func (e *Engine) send(ctx context.Context, seen *surveyed, j *jobdir.Job, link *deposit.Link, in jobdir.Input, prepared api.Prepared, status api.JobStatus, progress func(jobdir.Progress)) (api.JobStatus, error) {
	in = in.Steady()
	k, err := j.Packer().StartPacking(ctx, in, prepared)
	if err != nil {
		return status, err
	}
	defer k.Close()
	if link != nil {
		k.Depositor = link
	}
	offer, err := k.Offer(prepared.Incarnation)
	if err != nil {
		return status, err
	}
	manifest, hash := k.Manifest(prepared.Incarnation), offer[0].Hash
	u := upload.New(e.caller, j, prepared.Ticket)
	switch prepared.Submitted {
	case hash:
		u.Resuming = true
		if err = j.NoteOffer(prepared.Incarnation, hash); err == nil {
			err = u.Manifests(ctx, offer) // Its loss may be why the upload broke off.
		}
		if err == nil {
			err = link.Push(ctx)
		}
	case ident.Hash{}:
		if err := k.SampleEarly(ctx); err != nil {
			return status, err
		}
		var documents sent.Source
		if documents, err = k.Sent(in); err == nil {
			err = j.Listing().GuardParams(ctx, in, documents)
		}
		if err == nil {
			room := api.RoomRequest{Job: j.ID(), Terms: manifest.Terms, InputBytes: manifest.InputBytes(), Cut: j.Cut()}
			status, err = e.openUpload(ctx, j, link, documents, seen, hash, room, func() error { return e.uploadHeader(ctx, j, u, prepared.Incarnation, offer) })
		}
		if err == nil && len(manifest.Packs) > 0 {
			err = u.RenewTickets(ctx)
		}
	default:
		err = jobdir.ErrInputChanged
	}
	if err == nil {
		err = j.Update(func(course *jobdir.Course) { course.Opened, course.Settled = true, false })
	}
	if err != nil || len(manifest.Packs) == 0 {
		return status, err
	}
	status, err = u.Packs(ctx, k, status, progress)
	// A placer refuses packs alike if the manifest is lost and if the job is deleted. Only in the first case does it take the manifest again.
	if api.CodeOf(err) == api.Invalid && u.Manifests(ctx, offer) == nil {
		u.Resuming = true
		return u.Packs(ctx, k, status, progress)
	}
	return status, err
}

func (e *Engine) uploadHeader(ctx context.Context, j *jobdir.Job, u *upload.Uploader, incarnation ident.Hash, offer jobdir.Offer) error {
	if !j.Record().Terms.Function.IsBuiltIn() {
		if err := e.uploadModule(ctx, j, u); err != nil {
			return err
		}
	}
	if err := j.NoteOffer(incarnation, offer[0].Hash); err != nil {
		return err
	}
	return u.Manifests(ctx, offer)
}

// uploadModule sends its data too. It first loads and tries the module, so that no budget is spent on one that cannot give rows.
func (e *Engine) uploadModule(ctx context.Context, j *jobdir.Job, u *upload.Uploader) error {
	wasm, err := j.Code().Module(ctx)
	if err != nil {
		return err
	}
	program, err := j.Code().Program(ctx)
	if errors.Is(err, function.ErrBadModule) {
		return api.Errorf(api.Invalid, "%v", err)
	} else if err != nil {
		return err
	}
	if err := e.checkFunction(ctx, j.Input(), *j.Record(), program); err != nil {
		return err
	}
	if err := u.Data(ctx); err != nil {
		return err
	}
	return u.Module(ctx, wasm)
}

// checkFunction refuses a run of an upload, if its module would spend the budget on wrong rows or on rows that do not fit.
func (e *Engine) checkFunction(ctx context.Context, input *jobdir.Job, run jobdir.Record, program function.Program) error {
	o, err := input.Contents().Outline()
	if err != nil {
		return err
	}
	if err := e.checkParams(ctx, input, run.Params); err != nil {
		return err
	}
	if run.Input == input.ID() { // A first run has just made its sample.
		if err := input.Tester().RestoreSample(ctx, e.caller); err != nil {
			return err
		}
	}
	trial, err := input.Tester().Try(ctx, program, nil, e.tried)
	if err != nil {
		return err
	}
	terms, room := run.Terms, function.RoomFor(program)
	if o.Documents <= uint64(room)*uint64(terms.Groups) {
		return nil
	}
	// Groups may be of any size if they were seen to fit. If nothing shows that, lines must vary, or be no longer than the upload's first run declared.
	if !trial.Overfull {
		hasPrecedent := run.Input == input.ID() && terms.Function.ResultBytes <= input.Record().Terms.Function.ResultBytes
		fits, shown, err := input.Tester().TryRoom(ctx, program)
		if err != nil || fits || !shown && (trial.Documents > 0 || hasPrecedent || terms.Function.Varies) {
			return err
		}
	}
	return api.Errorf(api.Invalid, "a group's result holds %d KiB, which is room for %d records of the %d bytes that the function declares, "+
		"and this job's groups have %.1f documents on average: make the records shorter, or the groups smaller",
		terms.Function.MaxResult()>>10, room, terms.Function.ResultBytes, float64(o.Documents)/float64(terms.Groups))
}
