package client

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"capline/internal/customer/sent"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/pack"
	"capline/internal/worker/function"
)

// Submit opens the job, and then seals and uploads its groups, which are dealt as they arrive. It returns once all
// have. After [Job.Seal] the input may be the zero Input.
// progress may be nil. It is first called when the job is open, and never concurrently.
//
// Repeating Submit carries on an interrupted upload, or returns the job that is already there, which may have been cancelled.
// It puts back any IDs that the folder lacks. Other documents than the job's give [ErrInputChanged]. A job that no fleet
// could run, or that the ledgers have no memory for, is Refused before any group is uploaded.
// So is one with documents that were sent before: see [AlreadySent] and [ErrNoKey]. One that lacks owners is opened and held.
func (c *Client) Submit(ctx context.Context, j *Job, in Input, progress func(Progress)) (JobStatus, error) {
	unlock, err := j.lock()
	if err != nil {
		return JobStatus{}, err
	}
	defer unlock()
	if reason := j.record.Terms.Refusal(); reason != "" {
		return JobStatus{}, errors.Join(api.Errorf(Refused, "%s", reason), j.settle())
	}
	prepared, err := c.prepare(ctx, j)
	if CodeOf(err) == Conflict {
		return JobStatus{}, c.turnedAway(ctx, j, err)
	} else if err != nil {
		return JobStatus{}, err
	}
	var status JobStatus
	isOpen := prepared.Submitted != ident.Hash{}
	if isOpen {
		if status, err = c.open(ctx, j, prepared.Submitted, nil); err != nil {
			return JobStatus{}, err
		}
	} else if err := j.checkOfferable(prepared.Incarnation); err != nil {
		return JobStatus{}, c.turnedAway(ctx, j, err)
	}
	if isOpen && (status.Stored == j.record.Terms.Groups || status.State.Ended() || j.record.Version == unshuffledVersion) {
		err = j.restoreParts(ctx, in, prepared)
	} else {
		status, err = c.upload(ctx, j, in, prepared, status, progress)
	}
	if _, lost := errors.AsType[*AlreadySent](err); lost && j.Offered() { // Another job opened first.
		return status, errors.Join(err, j.update(func(course *jobCourse) { course.Settled = true }))
	} else if err != nil {
		return status, err
	}
	return status, j.settle()
}

// turnedAway settles a job whose secret will never open one, so that the next submit starts anew.
// Another customer's or cluster's refusal shows no such thing.
func (c *Client) turnedAway(ctx context.Context, j *Job, refusal error) error {
	if own := j.courseSoFar().Account; own != (ident.Hash{}) {
		lists, err := api.Lists.Call(ctx, c.caller, api.None{})
		if err != nil {
			return err
		} else if lists.Account != own {
			return fmt.Errorf("%w. Submit it with the login that it began under. Its folder is %s", refusal, j.dir)
		}
	}
	return errors.Join(refusal, j.settle())
}

// restoreParts holds an input to a job that takes no more of it, and completes the folder.
func (j *Job) restoreParts(ctx context.Context, in Input, prepared api.Prepared) error {
	switch {
	case in.All == nil && in.Index == nil:
		return nil
	case !j.mayBeOf(in):
		return ErrInputChanged
	case j.record.Version == unshuffledVersion, in.Fingerprint != [32]byte{} && j.checkParts() == nil:
		return nil
	}
	k, err := j.startPacking(ctx, in, prepared)
	if err != nil {
		return err
	}
	defer k.close()
	if err := k.eachPack(ctx, wants(false), nil); err != nil || !k.isOpenAs(prepared) {
		return err
	}
	return j.noteOffer(prepared.Incarnation, prepared.Submitted)
}

var errOfferedBefore = api.Errorf(Conflict, "the job was offered to another cluster, or to this one before it was restored from a backup, "+
	"and running it here could let an owner read past its cap")

func (j *Job) checkOfferable(incarnation ident.Hash) error {
	if offered := j.courseSoFar().Incarnation; offered != (ident.Hash{}) && offered != incarnation {
		return errOfferedBefore
	}
	return j.checkSealable()
}

// open is safe to repeat.
func (c *Client) open(ctx context.Context, j *Job, manifest ident.Hash, compared *api.Compared) (JobStatus, error) {
	request := api.SubmitRequest{Secret: j.record.Secret, Manifest: manifest, Name: j.record.Name, Compared: compared}
	if j.input != nil {
		request.Input = j.input.record.Secret
	}
	return api.Submit.Call(ctx, c.caller, request)
}

func (c *Client) prepare(ctx context.Context, j *Job) (api.Prepared, error) {
	return api.Prepare.Call(ctx, c.caller, api.PrepareRequest{Secret: j.record.Secret})
}

// settle records that there is nothing left to resume, and frees the spool.
func (j *Job) settle() error {
	err := j.update(func(course *jobCourse) { course.Settled = true })
	for _, name := range []string{spoolDir, listFile} {
		err = errors.Join(err, os.RemoveAll(j.path(name)))
	}
	return err
}

// upload opens the job, unless status is its own already, and brings the rest of its packs into the store.
func (c *Client) upload(ctx context.Context, j *Job, in Input, prepared api.Prepared, status JobStatus, progress func(Progress)) (JobStatus, error) {
	k, err := j.startPacking(ctx, in, prepared)
	if err != nil {
		return status, err
	}
	defer k.close()
	data, hash, err := k.manifest(prepared.Incarnation).Encode()
	if err != nil {
		return status, api.Errorf(Invalid, "%v", err)
	}
	u := c.newUploader(j, prepared.Ticket)
	switch prepared.Submitted {
	case hash:
		u.resuming = true
		err = j.noteOffer(prepared.Incarnation, hash)
	case ident.Hash{}:
		if err := k.sampleEarly(ctx); err != nil {
			return status, err
		}
		var documents sent.Source
		if documents, err = k.documents(in); err == nil {
			status, err = c.openUpload(ctx, j, documents, hash, func() error { return c.uploadHeader(ctx, j, u, prepared.Incarnation, hash, data) })
		}
		if err == nil { // Only a ticket for a job that is open lets packs in.
			err = u.renewTicket(ctx)
		}
	default:
		err = ErrInputChanged
	}
	if err == nil {
		err = j.update(func(course *jobCourse) { course.Opened, course.Settled = true, false })
	}
	if err != nil {
		return status, err
	}
	return c.uploadPacks(ctx, k, u, status, progress)
}

func (c *Client) uploadHeader(ctx context.Context, j *Job, u *uploader, incarnation, hash ident.Hash, manifest []byte) error {
	if !j.record.Terms.Function.IsBuiltIn() {
		if err := c.uploadModule(ctx, j, u); err != nil {
			return err
		}
	}
	if err := j.noteOffer(incarnation, hash); err != nil {
		return err
	}
	return u.put(ctx, pack.Manifests, hash, manifest)
}

func (j *Job) noteOffer(incarnation, manifest ident.Hash) error {
	course := j.courseSoFar()
	if course.Incarnation = incarnation; !slices.Contains(course.Manifests, manifest) {
		course.Manifests = append(course.Manifests, manifest)
	}
	return j.save(course)
}

// uploadModule sends its data too. It first loads and tries the module, so that no budget is spent on one that cannot give rows.
func (c *Client) uploadModule(ctx context.Context, j *Job, u *uploader) error {
	wasm, err := j.module(ctx)
	if err != nil {
		return err
	}
	program, err := c.program(ctx, j)
	if errors.Is(err, function.ErrBadModule) {
		return api.Errorf(Invalid, "%v", err)
	} else if err != nil {
		return err
	}
	if err := c.checkFunction(ctx, j.Input(), j.record, program); err != nil {
		return err
	}
	if err := u.uploadData(ctx); err != nil {
		return err
	}
	return u.put(ctx, pack.Modules, ident.Hash(j.record.Terms.Function.Module), wasm)
}
