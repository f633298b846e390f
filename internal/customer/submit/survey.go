package submit

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"slices"

	"capline/internal/customer/jobdir"
	"capline/internal/customer/results"
	"capline/internal/customer/sent"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

// wish is the request as Decide and the job's list know it.
func (s *submission) wish() (w Wish, err error) {
	o := s.Options
	w = Wish{FreshBudget: o.FreshBudget, OnlyNew: s.OnlyNew, Name: o.Name, Weight: o.Weight, Readers: o.Readers, WiderReaders: o.WiderReaders, Kinship: s.scanned.Kinship()}
	// Lists keep this hash. It stands for all that decides a job's results and its exposure, besides its documents.
	for hash, noFamilies := range map[*ident.Hash]bool{&w.Request: s.NoFamilies, &w.Flipped: !s.NoFamilies} {
		encoded, err := json.Marshal([]any{o.Cap.String(), o.MergeMargin, o.Checks, o.NoCombine, o.Function.AsAsked(), s.DocsPerGroup, noFamilies, s.Large})
		if err != nil {
			return w, err
		}
		*hash = sha256.Sum256(append(encoded, o.Params...))
	}
	return w, nil
}

// survey gathers all that Decide goes by.
func (s *submission) survey(ctx context.Context, w Wish) (*History, error) {
	allowed := sent.Allowance{FreshBudget: w.FreshBudget}
	var err error
	if allowed.SendKept, err = s.SendKept(s.book.Jobs()); err != nil {
		return nil, err
	}
	s.compared = slices.Clone(allowed.SendKept)
	h, err := review(ctx, s.book, s.index, allowed, func(ident.Job) bool { return false }, func(m sent.Match) {
		s.compared = append(s.compared, m.Job)
		if !slices.Contains(allowed.SendKept, m.Job) {
			if err := s.noteKeptFamilies(m.List); err != nil && s.doubt == nil {
				s.doubt = &Refusal{MayHaveKept{m.Job, err}}
			}
		}
		if m.Unread > 0 {
			s.emit(Unread{m.Job, m.Unread})
		}
	})
	if err != nil {
		return nil, err
	}
	if s.book.MadeKey {
		s.emit(MadeKey{})
	}
	for _, j := range h.Jobs {
		var local *jobdir.Job
		if local, j.Lack = s.folderOf(j.Job); local != nil { // Without its folder, a job counts as sent.
			j.Folder = &Folder{Weight: local.Terms().Weight, Awaited: local.AwaitsReceipt(), job: local}
		}
	}
	// Examining a job may take a pass over the input, so it ends with the first that is this command's own.
	for _, j := range slices.Backward(h.Jobs) {
		if !j.SameSet || j.Folder == nil {
			continue
		}
		if err := s.examine(ctx, w, j); err != nil || w.owns(j) {
			return h, err
		}
	}
	whole := w.jobWithAll(h)
	for _, j := range h.Jobs {
		if !w.FreshBudget && j == whole || w.FreshBudget && j.Folder != nil && j.Folder.Awaited {
			if err := s.askStatus(ctx, j); err != nil {
				return nil, err
			}
		}
	}
	return h, nil
}

// folderOf returns nil, and no error, for a job that was deleted or that another profile sent.
func (s *submission) folderOf(id ident.Job) (*jobdir.Job, error) {
	local, err := jobdir.OpenUnder(s.Root, id)
	if api.CodeOf(err) == api.NotFound {
		return nil, nil
	}
	return local, err
}

func (s *submission) askStatus(ctx context.Context, j *Earlier) error {
	if j.Gone || j.Status != nil {
		return nil
	}
	status, err := s.engine.caller.Status(ctx, j.Job)
	if err == nil {
		j.Status = &status
	} else if api.CodeOf(err) != api.NotFound {
		return err
	}
	return nil
}

// examine finds whether this command has yet to complete a job that was given just these documents.
// It mends the folder of one that takes no more of an upload.
func (s *submission) examine(ctx context.Context, w Wish, j *Earlier) error {
	if err := s.askStatus(ctx, j); err != nil || j.Status == nil {
		return err
	}
	local := j.Folder.job
	if j.Lack = results.CheckFolder(ctx, local); j.Lack == nil {
		_, j.Lack = local.CheckedOrigin(false)
	}
	j.Folder.NeedsFreshRepeat = local.FreshBudget() && j.Lack != nil
	isUnfinished := j.isUploading() || w.mayRepeat(j) || !w.FreshBudget && (j.Lack != nil || !local.Settled())
	if !isUnfinished && (j.Request != w.Flipped || j.Kinship != 0) {
		return nil
	}
	arranged, err := s.arrangeAs(ctx, j)
	if arranged == nil {
		return err
	}
	j.Folder.Fits = true
	if j.isUploading() {
		s.arranged = arranged
	} else if isUnfinished {
		return s.mend(ctx, arranged, j)
	}
	return nil
}

func (s *submission) mend(ctx context.Context, arranged *Arrangement, j *Earlier) error {
	local, in := j.Folder.job, arranged.input(ctx)
	if err := s.furnish(ctx, local, in); err != nil {
		return err
	}
	if err := s.runKept(ctx, local, arranged); err != nil {
		return err
	}
	if _, err := s.engine.Submit(ctx, local, in, nil); err != nil {
		return err
	}
	if j.Lack != nil {
		s.emit(Mended{j.Job})
	}
	j.Lack = nil
	return nil
}

// arrangeAs returns the input as a job had it, or nil if this input and this request do not give that job.
// It goes by the job's own list, since other jobs may have come and gone.
func (s *submission) arrangeAs(ctx context.Context, j *Earlier) (*Arrangement, error) {
	own, err := s.index.Compare(ctx, j.List)
	if err != nil {
		return nil, err
	}
	fates := slices.Repeat([]sent.Fate{sent.Leave}, s.scanned.Documents)
	for row, like := range own.Likeness {
		switch like {
		case sent.Same:
			fates[row] = sent.Send
		case sent.Kept:
			fates[row] = sent.Keep
		}
	}
	arranged, err := s.Arrange(ctx, s.scanned, fates, Ignore)
	if _, isRefusal := errors.AsType[*Refusal](err); isRefusal {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	terms, err := s.Options.Terms(arranged.Sent.Groups)
	if err != nil || !j.Folder.job.IsFor(arranged.input(ctx), terms, s.Options) {
		return nil, err
	}
	return arranged, nil
}
