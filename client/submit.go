package client

import (
	"context"
	"errors"
	"os"
	"slices"

	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/pack"
	"capline/internal/worker/function"
)

// Submit seals the input, uploads it and opens the job. After [Job.Seal] the input may be the zero Input.
// progress may be nil. It is never called concurrently.
//
// Repeating Submit carries on an interrupted upload, or returns the job that is already open. A job that no fleet
// could run is refused before anything is uploaded, with the code Refused. One that lacks owners is opened and held.
// One that the ledgers have no memory for is Refused after its upload, which is kept for the next Submit.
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
	if CodeOf(err) == Conflict { // This secret will never open a job, so the next submit must start a new one.
		return JobStatus{}, errors.Join(err, j.settle())
	} else if err != nil {
		return JobStatus{}, err
	}
	manifest := prepared.Submitted
	if manifest == (ident.Hash{}) {
		if manifest, err = c.upload(ctx, j, prepared, in, progress); err != nil {
			return JobStatus{}, err
		}
	}
	status, err := api.Submit.Call(ctx, c.caller, api.SubmitRequest{Secret: j.record.Secret, Manifest: manifest, Name: j.record.Name})
	if err != nil {
		return JobStatus{}, err
	}
	return status, j.settle()
}

func (c *Client) prepare(ctx context.Context, j *Job) (api.Prepared, error) {
	return api.Prepare.Call(ctx, c.caller, api.PrepareRequest{Secret: j.record.Secret})
}

// settle records that there is nothing left to resume, and frees the spool.
func (j *Job) settle() error {
	course := j.courseSoFar()
	course.Settled = true
	return errors.Join(j.save(course), os.RemoveAll(j.path(spoolDir)))
}

// upload stores all of the job's blobs, and returns the hash of its manifest.
func (c *Client) upload(ctx context.Context, j *Job, prepared api.Prepared, in Input, progress func(Progress)) (ident.Hash, error) {
	course := j.courseSoFar()
	if course.Incarnation != (ident.Hash{}) && course.Incarnation != prepared.Incarnation {
		return ident.Hash{}, errors.Join(api.Errorf(Conflict, "the job was offered to another cluster, or to this one before it was restored from a backup, "+
			"and running it here could let an owner read past its cap: submit the documents as a new job"), j.settle())
	}
	u := c.newUploader(j, prepared.Ticket)
	resuming := course.Uploading
	course.Uploading = true
	if err := j.save(course); err != nil {
		return ident.Hash{}, err
	}
	if !j.record.Terms.Function.IsBuiltIn() {
		if err := c.uploadModule(ctx, j, u); err != nil {
			return ident.Hash{}, err
		}
	}
	packs := &packUpload{job: j, uploader: u, resuming: resuming, done: j.newTally(progress), spare: newSpares()}
	if err := packs.all(ctx, in); err != nil {
		return ident.Hash{}, err
	}
	manifest := pack.Manifest{Job: j.id, Terms: j.record.Terms, Incarnation: prepared.Incarnation, Nonce: j.record.Nonce, Packs: packs.done.packs}
	data, hash, err := manifest.Encode()
	if err != nil {
		return ident.Hash{}, api.Errorf(Invalid, "%v", err)
	}
	if err := u.put(ctx, pack.Manifests, hash, data); err != nil {
		return ident.Hash{}, err
	}
	course.Incarnation = prepared.Incarnation
	if !slices.Contains(course.Manifests, hash) {
		course.Manifests = append(course.Manifests, hash)
	}
	return hash, j.save(course)
}

// uploadModule first makes sure that the module loads, so that no budget is spent on one that cannot.
func (c *Client) uploadModule(ctx context.Context, j *Job, u *uploader) error {
	wasm, err := j.module(ctx)
	if err != nil {
		return err
	}
	if _, err := c.loader.Load(ctx, j.record.Terms.Function, j.module); errors.Is(err, function.ErrBadModule) {
		return api.Errorf(Invalid, "%v", err)
	} else if err != nil {
		return err
	}
	return u.put(ctx, pack.Modules, ident.Hash(j.record.Terms.Function.Module), wasm)
}

// A packUpload brings each of a job's packs into the blob store by the least work.
type packUpload struct {
	job      *Job
	uploader *uploader
	resuming bool
	done     *tally
	spare    *spares
}

func (u *packUpload) all(ctx context.Context, in Input) error {
	if in.All != nil {
		return u.job.eachBatch(ctx, in, u.spare, u.one)
	}
	size := func(p *part) int { return int(p.Size) }
	return inParallel(ctx, u.job.parts(), size, func(ctx context.Context, p *part) error { return u.one(ctx, nil, p, true) })
}

// one uploads a part, unless the store has it. b is nil if there is no input to seal it from.
func (u *packUpload) one(ctx context.Context, b *batch, p *part, saved bool) (err error) {
	stored := false
	if saved && u.resuming {
		if stored, err = u.uploader.has(ctx, p.Ref); err != nil {
			return err
		}
	}
	if !stored {
		err = u.spare.withPack(p.Size, func(buffer []byte) error {
			data, err := u.packOf(buffer, b, p, saved)
			if err != nil {
				return err
			}
			return u.uploader.put(ctx, pack.Packs, p.Hash, data)
		})
	}
	if err == nil {
		u.done.add(p)
	}
	return err
}

func (u *packUpload) packOf(buffer []byte, b *batch, p *part, saved bool) ([]byte, error) {
	if saved {
		if data := u.job.readSpool(buffer, p); data != nil {
			return data, nil
		}
	}
	if b == nil {
		return nil, api.Errorf(Incomplete, "sealed pack %d in %s is missing or damaged: submit the job again with its input", p.number, u.job.dir)
	}
	return u.job.seal(buffer, b, p)
}
