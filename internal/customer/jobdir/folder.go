package jobdir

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
	"capline/internal/proto/job"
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
func (j *Job) IsFor(in Input, terms job.Terms, options Options) bool {
	return in.Fingerprint != [32]byte{} && in.Fingerprint == j.record.Fingerprint && Meets(j.record.Terms, j.WithParams(terms, options.Params), options.NoCombine)
}

// Furnish writes all that the folder has from the job's input and function, but for what Submit adds.
func (j Packer) Furnish(ctx context.Context, in Input, options Options) error {
	if in.Fingerprint != j.record.Fingerprint {
		return ErrInputChanged
	}
	kept := KeptIDs{Beside: map[int][]int{}}
	for docs, err := range in.Scanned.Kept.All(ctx) {
		if err != nil {
			return err
		}
		group, ids := len(kept.Groups), make([]string, len(docs))
		for i, descriptor := range in.Scanned.Kept.AppendDescriptors(nil, group) {
			ids[i] = docs[i].ID
			if in.Scanned.Fates[descriptor.Row] == sent.Leave {
				kept.Beside[group] = append(kept.Beside[group], i)
			}
		}
		kept.Groups = append(kept.Groups, ids)
	}
	return j.locked(func() error {
		if err := errors.Join(j.Contents().saveRoll(in.Scanned), j.Contents().SaveSizes(SizesOf(in.Scanned.Sent)), j.Code().restoreFunction(ctx, options)); err != nil {
			return err
		}
		if len(kept.Groups) > 0 {
			if err := j.SaveValue(kept, KeptFile); err != nil {
				return err
			}
		}
		return j.Update(func(course *Course) { course.Kept, course.Rolled = len(kept.Groups), true })
	})
}

func (j Code) restoreFunction(ctx context.Context, options Options) error {
	pinned := j.record.Terms.Function
	if wasm, _ := j.Module(ctx); !bytes.Equal(wasm, options.Module) && function.ModuleSpec(options.Module).Module == pinned.Module {
		if err := safefile.Write(j.Path(moduleFile), options.Module); err != nil {
			return err
		}
	}
	if _, err := j.Data(); api.CodeOf(err) != api.Damaged || options.Data.Data != pinned.Data {
		return err
	}
	return j.keepData(options.Data, nil)
}

func (j Contents) saveRoll(s *Scanned) error {
	return safefile.WriteWith(j.Path(rollFile), func(w io.Writer) error { return roll.Write(w, j.id, s.Sent, s.Kept) })
}

// HasRoll reports whether the job's folder should have a roll, without reading that.
func (j *Job) HasRoll() bool { return j.Input().Course().Rolled }

// Roll is nil for a job that a program or an earlier release made.
func (j Contents) Roll() (roll.Roll, error) {
	j.Job = j.Input()
	data, err := os.ReadFile(j.Path(rollFile))
	if errors.Is(err, fs.ErrNotExist) && !j.HasRoll() {
		return nil, nil
	} else if errors.Is(err, fs.ErrNotExist) {
		return nil, j.ErrLacks("the order of its documents")
	} else if err != nil {
		return nil, err
	}
	groups, err := roll.Decode(data, j.id)
	if err != nil || len(groups) < int(j.record.Terms.Groups) {
		return nil, damagedFile(j.Path(rollFile))
	}
	return groups, nil
}

// CheckFiles reads the folder of a job that was uploaded, and returns the first file that it lacks or that is damaged.
func (j Packer) CheckFiles(ctx context.Context) error {
	_, err := j.Contents().Roll()
	if err == nil {
		err = j.Contents().checkParts()
	}
	if err == nil && !j.record.Terms.Function.IsBuiltIn() {
		_, err = j.Code().Module(ctx)
	}
	if err == nil {
		_, err = j.Code().Data()
	}
	if err == nil {
		_, err = j.Reading().checkedReading()
	}
	var sizes Sizes
	if err == nil {
		err = j.LoadValue(&sizes, sizesFile)
	}
	if err != nil {
		return err
	} else if sizes.Documents == nil && j.HasRoll() && j.record.Terms.Groups > 0 {
		return j.ErrLacks("the sizes of its groups")
	}
	return nil
}

func (j Contents) checkParts() error {
	o, err := j.Outline()
	if err != nil {
		return err
	}
	var groups uint32
	for p, err := range j.parts() {
		if err != nil {
			return err
		}
		groups += p.Groups
	}
	if groups < j.record.Terms.Groups || j.record.Version > UnshuffledVersion && (len(o.Packs) == 0 && groups > 0 || !j.Offered()) {
		return j.ErrUnsealed()
	}
	return nil
}

// ErrUnsealed is for a folder that lacks a part.
func (j *Job) ErrUnsealed() error { return j.ErrLacks("some of the documents' IDs") }

// ErrLacks is for a folder that a repeat of its submit can mend.
func (j *Job) ErrLacks(what string) error {
	return api.Errorf(api.Incomplete, "the folder %s lacks %s: submit the job again with its input, or restore the folder from a backup", j.Input().dir, what)
}
