package archive

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"slices"

	"capline/internal/base/blob"
	"capline/internal/kernel"
	"capline/internal/kernel/roster"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/dirlog"
	"capline/internal/ledger/rpc"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// Grants has the groups that each enrollment got keys to, in any order and with repeats.
type Grants map[ident.Enrollment][]uint32

// GrantsIn gathers a span of a job's attempts, for the enrollments that are wanted.
func GrantsIn(j *kernel.Job, from, to int, wanted func(ident.Enrollment) bool) Grants {
	grants := Grants{}
	for n := from; n < to; n++ {
		switch e, task := j.Attempt(n); {
		case !wanted(e):
		case task.IsCombine():
			grants[e] = append(grants[e], j.Inputs(task)...)
		default:
			grants[e] = append(grants[e], task.Index())
		}
	}
	return grants
}

// To lists, in order, the groups that any of some enrollments got.
func (g Grants) To(enrollments []ident.Enrollment) (groups []uint32) {
	for _, e := range enrollments {
		groups = append(groups, g[e]...)
	}
	slices.Sort(groups)
	return slices.Compact(groups)
}

// handoutVersion 1 has no Dates.
const handoutVersion = 2

// A Handout is what a rerun that says who may read gave out itself. It is kept with the charges, which do not tell the runs apart,
// so that merges judge a deleted run just as they would its archive.
type Handout struct {
	Version int
	Grants  Grants
	// Forbidden has the run's findings as of Merges. Only its own record tells which of those came before a key left.
	Merges    []roster.Merge
	Forbidden []job.Overrun
	Dates     job.TagDates
}

// handoutIn returns nil for a run that needs none.
func handoutIn(j *kernel.Job) *Handout {
	if j.Order().Rerun == nil || j.Order().Terms.Readers.IsZero() {
		return nil
	}
	grants := GrantsIn(j, j.InheritedAttempts(), j.Attempts(), func(ident.Enrollment) bool { return true })
	return &Handout{handoutVersion, grants, j.Merges(), job.Forbidden(j.Overruns()), j.TagDates()}
}

// CatchUp applies those of the directory's merges that are news to it, as kernel.Job.CatchUp does.
func (h *Handout) CatchUp(run *job.Order, merges []roster.Merge, tags job.MergeTags) {
	var owners roster.Roster
	for _, merge := range h.Merges {
		owners.Merge(merge)
	}
	bags := owners.Bags(merges, run.Terms.Groups)
	for e, groups := range h.Grants {
		if bag := bags.Of(e); bag != nil {
			bag.Add(groups...)
		}
	}
	given := func(members []ident.Enrollment) []uint32 { return bags.Join(members).Distinct() }
	for _, merge := range merges {
		if owners.Implies(merge) {
			continue
		}
		owners.Merge(merge)
		if found, is := h.judgeBy(given, run.Terms.Readers, owners.Members(merge[0]), tags.In(merge, run.ID)); is {
			h.Forbidden, _ = job.AddOverrun(h.Forbidden, found)
		}
	}
	job.SortGroups(h.Forbidden)
	h.Merges = owners.Merges()
}

// Judge returns the run's finding about the owner that a merge makes of some enrollments, in order, with these tags in common.
func (h *Handout) Judge(readers job.Readers, members []ident.Enrollment, tags job.Tags) (_ job.Overrun, forbidden bool) {
	return h.judgeBy(h.Grants.To, readers, members, tags)
}

func (h *Handout) judgeBy(given func([]ident.Enrollment) []uint32, readers job.Readers, members []ident.Enrollment, tags job.Tags) (job.Overrun, bool) {
	return readers.Judge(members, h.Dates.TagsOf(members, tags, readers), h.Forbidden, given)
}

const handoutSuffix = "-handout"

// HandoutOf names the blob of a rerun's Handout.
func HandoutOf(run *job.Order) *directory.Archive {
	stored := ChargesOf(run.Input(), run.ID)
	stored.Key += handoutSuffix
	return stored
}

func (s *Store) saveHandout(ctx context.Context, run *job.Order, h *Handout) error {
	if h == nil {
		return nil
	}
	return s.writeArchive(ctx, HandoutOf(run), func(w io.Writer) error { return gob.NewEncoder(w).Encode(h) })
}

// ReadHandout returns ErrUnknownCharges for a run that left none: an earlier release deleted it, or a restore lost it.
func (s *Store) ReadHandout(ctx context.Context, run *job.Order) (*Handout, error) {
	stored, h := HandoutOf(run), new(Handout)
	if _, err := s.Blobs.Stat(ctx, stored.Key); errors.Is(err, blob.ErrNotFound) {
		return nil, ErrUnknownCharges
	}
	return h, s.streamArchive(ctx, stored, func(r io.Reader) error {
		err := gob.NewDecoder(r).Decode(h)
		if err == nil && (h.Version < 1 || h.Version > handoutVersion) {
			err = fmt.Errorf("it has version %d, and this release reads up to %d", h.Version, handoutVersion)
		}
		return err
	})
}

// SecureHandout comes before an ended rerun is deleted. One that an earlier release archived, or a restore ended, has none yet.
// It returns the handout's size, which is zero for a run that needs none.
func (s *Store) SecureHandout(ctx context.Context, d *dirlog.Log, run *job.Order) (int64, error) {
	if run.Terms.Readers.IsZero() {
		return 0, nil
	}
	key := HandoutOf(run).Key
	_, err := s.ReadHandout(ctx, run)
	if errors.Is(err, ErrUnknownCharges) || api.CodeOf(err) == api.Damaged {
		err = s.askToSave(ctx, d, run.ID, saveHandoutRPC)
	}
	if err == nil {
		err = s.Escrow.Adopt(ctx, key)
	}
	if err != nil {
		return 0, err
	}
	info, err := s.Blobs.Stat(ctx, key)
	return info.Size, err
}

var saveHandoutRPC = rpc.Path[directory.Archive, bool]("/v1/control/save-handout")

func (s *Store) serveSaveHandout(ctx context.Context, archive directory.Archive) (bool, error) {
	// It goes on if the caller hangs up, so that a retry finds it done.
	ctx = context.WithoutCancel(ctx)
	var run *job.Order
	var h *Handout
	if err := s.Read(ctx, &archive, archive.Merges, func(j *kernel.Job) { run, h = j.Order(), handoutIn(j) }); err != nil {
		return false, err
	}
	return true, s.saveUnlessDeleted(ctx, archive, run, func(ctx context.Context) error { return s.saveHandout(ctx, run, h) })
}
