package jobdir

import (
	"context"

	"capline/internal/customer/intake"
	"capline/internal/customer/roll"
	"capline/internal/proto/api"
)

// Refill puts back the IDs that the folder lacks, if its roll shows an input to be the job's. It sends nothing.
func (j *Job) Refill(ctx context.Context, scanned *intake.Input) error {
	if j = j.Input(); !j.HasRoll() || j.checkParts() == nil {
		return nil
	}
	groups, err := j.Roll()
	if err != nil {
		return err
	}
	return j.locked(func() error {
		in := Input{Groups: int(j.record.Terms.Groups), Index: rolled{groups, scanned}, Fingerprint: j.record.Fingerprint}
		k, err := j.StartPacking(ctx, in, api.Prepared{})
		if err != nil {
			return err
		}
		defer k.Close()
		return k.EachPack(ctx, wants(false), nil)
	})
}

// rolled is an input in the groups that a roll has.
type rolled struct {
	groups roll.Roll
	input  *intake.Input
}

func (r rolled) Measure(group int) (documents int, bytes int64) {
	for _, stamp := range r.groups.AppendStamps(nil, group) {
		documents, bytes = documents+1, bytes+int64(stamp.Size)
	}
	return documents, bytes
}

func (r rolled) Reader(ctx context.Context) func(group int) ([]intake.Document, error) {
	read := r.input.StampReader(ctx)
	return func(group int) ([]intake.Document, error) {
		docs, fit, err := read(r.groups.AppendStamps(nil, group))
		if err == nil && !fit {
			err = api.Errorf(api.Invalid, "the job's folder lacks some of the documents' IDs, and the input is not as it was when the job was submitted: give that input, in the same order")
		}
		return docs, err
	}
}

// RestoreParts holds an input to a job that takes no more of it, and completes the folder.
func (j *Job) RestoreParts(ctx context.Context, in Input, prepared api.Prepared) error {
	switch {
	case in.All == nil && in.Index == nil:
		return nil
	case !j.mayBeOf(in):
		return ErrInputChanged
	case j.record.Version == UnshuffledVersion, in.Fingerprint != [32]byte{} && j.checkParts() == nil:
		return nil
	}
	k, err := j.StartPacking(ctx, in, prepared)
	if err != nil {
		return err
	}
	defer k.Close()
	if err := k.EachPack(ctx, wants(false), nil); err != nil || !k.isOpenAs(prepared) {
		return err
	}
	return j.NoteOffer(prepared.Incarnation, prepared.Submitted)
}
