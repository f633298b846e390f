package client

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"

	"capline/internal/base/safefile"
	"capline/internal/customer/intake"
	"capline/internal/customer/roll"
	"capline/internal/customer/sent"
	"capline/internal/proto/api"
	"capline/internal/worker/function"
)

// Scanned is what the command knows of an input that it has read from files.
type Scanned struct {
	// Sent has the job's groups, and Kept those that never leave this machine.
	Sent, Kept *intake.Input
	// Fates has each row's. A document of Kept that is left out is only read beside its family.
	Fates []sent.Fate
}

// IsFor reports whether the job was made for this input, on these terms. An input with no Fingerprint fits none.
func (j *Job) IsFor(in Input, terms Terms) bool {
	return in.Fingerprint != [32]byte{} && in.Fingerprint == j.record.Fingerprint && terms == j.record.Terms
}

// Furnish writes all that the folder has from the job's input and function, but for what Submit adds.
// It is for Capline's own tools.
func (j *Job) Furnish(ctx context.Context, in Input, options JobOptions) error {
	if in.Fingerprint != j.record.Fingerprint {
		return ErrInputChanged
	}
	kept := keptIDs{Beside: map[int][]int{}}
	for docs, err := range in.Scanned.Kept.All(ctx) {
		if err != nil {
			return err
		}
		group, ids := len(kept.Groups), make([]string, len(docs))
		for i, stamp := range in.Scanned.Kept.AppendStamps(nil, group) {
			if ids[i] = docs[i].ID; in.Scanned.Fates[stamp.Row] == sent.Leave {
				kept.Beside[group] = append(kept.Beside[group], i)
			}
		}
		kept.Groups = append(kept.Groups, ids)
	}
	return j.locked(func() error {
		if err := errors.Join(j.saveRoll(in.Scanned), j.SaveSizes(SizesOf(in.Scanned.Sent)), j.restoreFunction(ctx, options)); err != nil {
			return err
		}
		if len(kept.Groups) > 0 {
			if err := j.saveValue(kept, keptFile); err != nil {
				return err
			}
		}
		return j.update(func(course *jobCourse) { course.Kept, course.Rolled = len(kept.Groups), true })
	})
}

func (j *Job) restoreFunction(ctx context.Context, options JobOptions) error {
	pinned := j.record.Terms.Function
	if wasm, _ := j.module(ctx); !bytes.Equal(wasm, options.Module) && function.ModuleSpec(options.Module).Module == pinned.Module {
		if err := safefile.Write(j.path(moduleFile), options.Module); err != nil {
			return err
		}
	}
	if _, err := j.data(); CodeOf(err) != Damaged || options.Data.Data != pinned.Data {
		return err
	}
	return j.keepData(options.Data, nil)
}

func (j *Job) saveRoll(s *Scanned) error {
	r, w := io.Pipe()
	written := make(chan struct{})
	go func() {
		defer close(written)
		w.CloseWithError(roll.Write(w, j.id, s.Sent, s.Kept))
	}()
	err := safefile.WriteFrom(j.path(rollFile), r)
	r.CloseWithError(err)
	<-written
	return err
}

// HasRoll reports whether the job's folder should have a roll, without reading that. It is for Capline's own tools.
func (j *Job) HasRoll() bool { return j.Input().courseSoFar().Rolled }

// Roll is for Capline's own tools. It is nil for a job that a program or an earlier release made.
func (j *Job) Roll() (roll.Roll, error) {
	j = j.Input()
	data, err := os.ReadFile(j.path(rollFile))
	if errors.Is(err, fs.ErrNotExist) && !j.HasRoll() {
		return nil, nil
	} else if errors.Is(err, fs.ErrNotExist) {
		return nil, j.errLacks("the order of its documents")
	} else if err != nil {
		return nil, err
	}
	groups, err := roll.Decode(data, j.id)
	if err != nil || len(groups) < int(j.record.Terms.Groups) {
		return nil, damagedFile(j.path(rollFile))
	}
	return groups, nil
}

// Check reads the folder of a job that was uploaded, and returns the first thing that it lacks or that is damaged.
func (j *Job) Check(ctx context.Context) error {
	_, err := j.Roll()
	if err == nil {
		err = j.checkParts()
	}
	if err == nil && !j.record.Terms.Function.IsBuiltIn() {
		_, err = j.module(ctx)
	}
	if err == nil {
		_, err = j.data()
	}
	var sizes Sizes
	if err == nil {
		err = j.loadValue(&sizes, sizesFile)
	}
	if err != nil {
		return err
	} else if sizes.Documents == nil && j.HasRoll() {
		return j.errLacks("the sizes of its groups")
	}
	kept, err := j.TallyKept()
	if err == nil && kept.Missing > 0 {
		err = j.errLacks("the labels of the documents that were kept from the cluster")
	}
	return err
}

func (j *Job) checkParts() error {
	var o outline
	if err := j.loadValue(&o, outlineFile); err != nil {
		return err
	}
	var groups uint32
	for p, err := range j.parts() {
		if err != nil {
			return err
		}
		groups += p.Groups
	}
	if groups < j.record.Terms.Groups || j.record.Version > unshuffledVersion && (len(o.Packs) == 0 || !j.Offered()) {
		return j.errUnsealed()
	}
	return nil
}

func (j *Job) errUnsealed() error { return j.errLacks("some of the documents' IDs") }

func (j *Job) errLacks(what string) error {
	return api.Errorf(Incomplete, "the folder %s lacks %s: submit the job again with its input, or restore the folder from a backup", j.Input().dir, what)
}
