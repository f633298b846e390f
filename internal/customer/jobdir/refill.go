package jobdir

import (
	"bytes"
	"context"
	"slices"

	"capline/internal/customer/intake"
	"capline/internal/customer/roll"
	"capline/internal/proto/api"
)

// Refill puts back the IDs that the folder lacks, if its roll shows an input to be the job's. It sends nothing.
// If the job isStranded, a few documents may have changed.
func (j Packer) Refill(ctx context.Context, scanned *intake.Input, isStranded bool) error {
	j.Job = j.Input()
	if !j.HasRoll() || j.Contents().checkParts() == nil {
		return nil
	}
	groups, err := j.Contents().Roll()
	if err != nil {
		return err
	}
	r := rolled{groups, scanned, false}
	r.standsIn = isStranded && r.isMostlyUnchanged()
	return j.locked(func() error {
		in := Input{Groups: int(j.record.Terms.Groups), Index: r, Fingerprint: j.record.Fingerprint}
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
	// standsIn lets blanks take the place of a changed document, in a pack that is never uploaded and is sealed only for its IDs.
	standsIn bool
}

// IsStranded reports whether a job has ended before its upload did. Then only this machine can give the rest their rows,
// so one document that has changed, as may be what stopped the upload, must not keep all the others from theirs.
func IsStranded(status api.JobStatus) bool {
	return status.Rerun == nil && status.State.Ended() && status.Stored < status.Terms.Groups
}

// isMostlyUnchanged is false for another input, and for one whose rows have moved.
func (r rolled) isMostlyUnchanged() bool {
	const oneIn = 10
	var descriptors []intake.Descriptor
	all, lost, found := 0, map[uint32]bool{}, []uint32(nil)
	for group := range r.groups {
		descriptors = r.groups.AppendDescriptors(descriptors[:0], group)
		for _, descriptor := range descriptors {
			all++
			if descriptor.Row >= r.input.Rows() {
				return false
			} else if now := r.input.Descriptor(descriptor.Row); now != descriptor {
				lost[descriptor.Checksum], found = true, append(found, now.Checksum)
			}
		}
	}
	return oneIn*len(found) <= all && !slices.ContainsFunc(found, func(sum uint32) bool { return lost[sum] })
}

func (r rolled) blanks(descriptors []intake.Descriptor) (docs []intake.Document, _ error) {
	for _, descriptor := range descriptors {
		id, err := r.input.GivenID(descriptor.Row)
		if err != nil {
			return nil, err
		}
		docs = append(docs, intake.Document{ID: id, Bytes: bytes.Repeat([]byte(" "), int(descriptor.Size))})
	}
	return docs, nil
}

func (r rolled) Measure(group int) (documents int, bytes int64) {
	for _, descriptor := range r.groups.AppendDescriptors(nil, group) {
		documents, bytes = documents+1, bytes+int64(descriptor.Size)
	}
	return documents, bytes
}

func (r rolled) Reader(ctx context.Context) func(group int) ([]intake.Document, error) {
	read := r.input.DescribedReader(ctx)
	return func(group int) ([]intake.Document, error) {
		docs, fit, err := read(r.groups.AppendDescriptors(nil, group))
		if !fit && r.standsIn {
			return r.blanks(r.groups.AppendDescriptors(nil, group))
		} else if !fit {
			err = api.Errorf(api.Invalid, "the job's folder lacks some of the documents' IDs, and the input is not as it was when the job was submitted: give that input, in the same order")
		}
		return docs, err
	}
}

// RestoreParts holds an input to a job that takes no more of it, and completes the folder.
func (j Packer) RestoreParts(ctx context.Context, in Input, prepared api.Prepared) error {
	switch {
	case in.All == nil && in.Index == nil:
		return nil
	case !j.mayBeOf(in):
		return ErrInputChanged
	case j.record.Version == UnshuffledVersion, in.Fingerprint != [32]byte{} && j.Contents().checkParts() == nil:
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
