package jobdir

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"slices"

	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/keys"
	"capline/internal/proto/pack"
)

// The cluster runs each slice of a large job as a job of its own, whose groups count from zero.
// The folder, and all that reads it, goes by the whole job's numbers. This file turns those into a slice's.

// A Slice is a range of a job's groups. A job in one piece has one.
type Slice struct {
	ID     ident.Job
	Secret api.Secret
	Groups uint32
	// Place is zero for a job in one piece.
	Place job.Slice
}

// Cut is empty for a job in one piece. A rerun has its input's.
func (j *Job) Cut() job.Cut {
	j = j.Input()
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.course.Cut
}

// Slices returns the job's, in order.
func (j *Job) Slices() []Slice {
	cut := j.Cut()
	if len(cut) == 0 {
		return []Slice{{ID: j.id, Secret: j.record.Secret, Groups: j.record.Terms.Groups}}
	}
	all := make([]Slice, len(cut))
	for i, groups := range cut {
		secret := keys.JobSecret(j.record.Secret).Slice(i)
		all[i] = Slice{secret.ID(), api.Secret(secret), groups, cut.Slice(j.id, j.record.Terms, i)}
	}
	return all
}

// ChooseCut asks the cluster how to cut the job, unless that is settled, as it is once anything has been sealed. The folder must be locked.
func (j Slicer) ChooseCut(ctx context.Context, caller *api.Caller) error {
	if mayChange, err := j.mayChangeCut(); !mayChange || j.Offered() {
		return err
	}
	cut, err := api.Cut.Call(ctx, caller, j.record.Terms)
	if err != nil {
		return err
	}
	return j.saveCut(cut)
}

// AdoptCut gives a copy of the folder that is older than the job's sealing the slices that the job has. The folder must be locked.
func (j Slicer) AdoptCut(status api.JobStatus) error {
	if mayChange, err := j.mayChangeCut(); !mayChange || len(j.Cut()) > 0 {
		return err
	}
	return j.saveCut(cutOf(status))
}

// LearnCut is AdoptCut for a reader, which holds no lock and saves nothing. Otherwise such a copy would show only the first slice's results.
// It asks nothing for a folder that knows of its job's offer, since the cut was saved before that.
func (j Slicer) LearnCut(ctx context.Context, caller *api.Caller) error {
	input := j.Input()
	if input.record.Version < RecordVersion || input.Offered() || len(j.Cut()) > 0 {
		return nil
	}
	status, err := caller.Status(ctx, j.id)
	if err != nil || len(status.Slices) == 0 {
		return err
	} else if err := checkCut(input.record.Terms, cutOf(status)); err != nil {
		return api.Errorf(api.Damaged, "the cluster shows %s wrongly: %v", j.Job, err)
	}
	input.mu.Lock()
	defer input.mu.Unlock()
	input.course.Cut = cutOf(status)
	return nil
}

func cutOf(status api.JobStatus) (cut job.Cut) {
	for _, slice := range status.Slices {
		cut = append(cut, slice.Groups)
	}
	return cut
}

func (j Slicer) mayChangeCut() (bool, error) {
	if j.record.Version < RecordVersion || j.Input() != j.Job {
		return false, nil
	}
	for _, name := range []string{OutlineFile, PartsDir} {
		if _, err := os.Stat(j.Path(name)); !errors.Is(err, fs.ErrNotExist) {
			return false, err
		}
	}
	return true, nil
}

func (j Slicer) saveCut(cut job.Cut) error {
	if slices.Equal(cut, j.Cut()) {
		return nil
	} else if err := checkCut(j.record.Terms, cut); err != nil {
		return api.Errorf(api.Damaged, "the cluster would cut the job wrongly: %v", err)
	}
	return j.Update(func(course *Course) { course.Cut = cut })
}

func checkCut(terms job.Terms, cut job.Cut) error {
	if len(cut) == 0 {
		return nil
	}
	return terms.CheckCut(cut)
}

// locate returns the slice that has a group, and the group's number there. One that the job does not have falls past the end of the last.
func locate(cut job.Cut, group uint32) (slice int, own uint32) {
	for ; slice < len(cut)-1 && group >= cut[slice]; slice++ {
		group -= cut[slice]
	}
	return slice, group
}

// IsStored reports whether the cluster has recorded a group's upload. Each slice is uploaded from its own start.
func IsStored(status api.JobStatus, group uint32) bool {
	for _, slice := range status.Slices {
		if group < slice.First+slice.Groups {
			return group-slice.First < slice.Stored
		}
	}
	return group < status.Stored
}

// Keys has a run's keys for results, and its upload's for groups. It is not safe for concurrent use.
type Keys struct {
	job *Job
	cut job.Cut
	// slices are derived as they are needed.
	slices []sliceKeys
}

type sliceKeys struct {
	*keys.Job
	id ident.Job
}

// Keys returns the job's, for one goroutine.
func (j *Job) Keys() *Keys {
	cut := j.Cut()
	return &Keys{job: j, cut: cut, slices: make([]sliceKeys, max(1, len(cut)))}
}

func (k *Keys) of(slice int) sliceKeys {
	if k.slices[slice].Job == nil {
		own, input := keys.JobSecret(k.job.record.Secret).Slice(slice), keys.JobSecret(k.job.Input().record.Secret).Slice(slice)
		k.slices[slice] = sliceKeys{own.RerunKeys(input), own.ID()}
	}
	return k.slices[slice]
}

// Whole has the keys for what the slices share: the shuffle, and the digests of the input and the parameters.
func (k *Keys) Whole() *keys.Job { return k.of(0).Job }

// Group returns the key of one group's documents.
func (k *Keys) Group(group uint32) keys.GroupKey {
	slice, own := locate(k.cut, group)
	return k.of(slice).Group(own)
}

// SealGroup is [keys.Job.SealGroup].
func (k *Keys) SealGroup(dst []byte, group uint32, documents int, plaintext []byte) []byte {
	slice, own := locate(k.cut, group)
	return k.of(slice).SealGroup(dst, own, documents, plaintext)
}

// Result returns the key of a task's result, and the slice and the task that the result is sealed for.
func (k *Keys) Result(task ident.Task) (keys.ResultKey, ident.Job, ident.Task) {
	slice, group := locate(k.cut, task.Index())
	own := ident.GroupTask(group)
	if count := uint32(len(k.slices)); task.IsCombine() {
		slice, own = int(task.Index()%count), ident.CombineTask(task.Index()/count)
	}
	return k.of(slice).Result(own), k.of(slice).id, own
}

// A layout is a pack's, with its groups numbered as in its slice, which begins at the whole job's group offset.
type layout struct {
	pack.Layout
	number int
	offset uint32
}

func (k *Packing) layouts() []layout {
	all, cut, slices := make([]layout, len(k.Packs)), k.job.Cut(), k.job.Slices()
	var first uint32
	for number, ref := range k.Packs {
		slice, own := locate(cut, first)
		all[number] = layout{pack.Layout{Job: slices[slice].ID, First: own, Groups: ref.Groups, Size: ref.Size}, number, first - own}
		first += ref.Groups
	}
	return all
}

// An Offer is the manifest of each of a job's slices, in order. The first one's hash stands for them all.
type Offer []Manifest

// A Manifest is one that is encoded.
type Manifest struct {
	Data []byte
	Hash ident.Hash
}

// Offer cuts the manifest that the job would have in one piece into those of its slices.
// For a rerun, input is the status of the job that uploaded its documents.
func (j Slicer) Offer(whole *pack.Manifest, outline Outline, input api.JobStatus) (Offer, error) {
	all, cut := j.Slices(), j.Cut()
	if len(outline.SliceDocuments) != len(cut) || whole.Rerun != nil && len(input.Slices) != len(cut) {
		return nil, damagedFile(j.Input().Path(OutlineFile))
	}
	offer, packs := make(Offer, len(all)), whole.Packs
	var later []pack.Source
	for i, slice := range slices.Backward(all) {
		m := *whole
		if len(cut) > 0 {
			m.Job, m.Slice, m.Terms = slice.ID, cut.Slice(j.id, whole.Terms, i), whole.Terms.OfSlice(slice.Groups, outline.SliceDocuments[i])
			packs, m.Packs = cutOffLast(packs, slice.Groups)
			j.pointAtSlice(&m, input)
		}
		if i == 0 {
			m.Later = later
		}
		var err error
		offer[i].Data, offer[i].Hash, err = m.Encode()
		if err != nil {
			return nil, api.Errorf(api.Invalid, "%v", err)
		}
		later = slices.Insert(later, 0, pack.Source{Job: slice.ID, Manifest: offer[i].Hash})
	}
	return offer, nil
}

func cutOffLast(packs []pack.Ref, groups uint32) (before, last []pack.Ref) {
	at := len(packs)
	for sum := uint32(0); at > 0 && sum < groups; sum += packs[at].Groups {
		at--
	}
	return packs[:at], packs[at:]
}

// pointAtSlice has a rerun's slice name the same slice of the earlier runs.
func (j Slicer) pointAtSlice(m *pack.Manifest, input api.JobStatus) {
	index := m.Slice.Index
	if m.Rerun != nil {
		m.Rerun = &pack.Source{Job: j.Input().Slices()[index].ID, Manifest: input.Slices[index].Manifest}
	}
	if j.completes != nil {
		m.Completes = j.completes.Slices()[index].ID
	}
	if skipped := m.Skipped; skipped != nil {
		m.Skipped = pack.NewGroupSet(m.Terms.Groups)
		for group := range m.Terms.Groups {
			if skipped.Has(m.Slice.First + group) {
				m.Skipped.Add(group)
			}
		}
	}
}
