package submit

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"maps"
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
	allowed := sent.Allowance{FreshBudget: w.FreshBudget, Readers: w.Readers, WiderReaders: w.WiderReaders}
	var err error
	allowed.SendKept, err = s.SendKept(s.book.Jobs())
	if err != nil {
		return nil, err
	}
	allowed.OtherMatters, err = s.OtherMatters(s.book.Jobs())
	if err != nil {
		return nil, err
	}
	allowed.SameMatters, err = s.SameMatters(s.book.Jobs())
	if err != nil {
		return nil, err
	}
	allowed.SameMatters = append(allowed.SameMatters, s.standing.members...)
	allowed.OtherMatters = slices.DeleteFunc(allowed.OtherMatters, func(job ident.Job) bool { return slices.Contains(s.standing.members, job) })
	s.sendKept, s.isLike = allowed.SendKept, map[ident.Job]bool{}
	s.compared, s.Options.OtherMatters = slices.Clone(allowed.SendKept), allowed.OtherMatters
	s.mayBeMembers = map[ident.Job]map[string][]uint32{}
	h, err := review(ctx, s.book, s.index, allowed, func(ident.Job) bool { return false }, func(m *sent.Match) {
		s.compared = append(s.compared, m.Job)
		s.noteListed(m)
		s.noteLettered(m)
		if !slices.Contains(allowed.SendKept, m.Job) && !slices.Contains(allowed.OtherMatters, m.Job) {
			named, err := s.membersByFolder(ctx, m.List)
			if !m.KnowsFamilies() {
				m.MayBeMembers = named.MayBeMembers
			}
			if len(m.MayBeMembers) > 0 {
				s.mayBeMembers[m.Job] = m.MayBeMembers
			}
			m.Members = append(m.Members, named.Members...)
			if err != nil && s.doubt == nil {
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
		j.IsOutside, s.isLike[j.Job] = s.isOutside(j), true
		if err := s.fetchIfRepeated(ctx, j); err != nil {
			return nil, err
		}
		var local *jobdir.Job
		local, j.Lack = s.folderOf(j.Job)
		if local != nil { // Without its folder, a job counts as sent.
			j.Folder = &Folder{Weight: local.Terms().Weight, Awaited: local.AwaitsReceipt(), HasOtherForm: s.hasOtherForm(local), job: local}
		}
	}
	// Examining a job may take a pass over the input, so it ends with the first that is this command's own.
	for _, j := range slices.Backward(h.Jobs) {
		if !j.SameSet || j.Folder == nil {
			continue
		}
		if err := s.examine(ctx, w, h, j); err != nil || w.owns(j) {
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

// hasOtherForm reports whether a job has the input's mail in a form that this request's function does not read.
func (s *submission) hasOtherForm(local *jobdir.Job) bool {
	isExtracted, err := local.Reading().IsExtracted()
	return err == nil && len(s.Options.Module) > 0 && (isExtracted && s.scanned.HasRawMail() || !isExtracted && s.scanned.IsExtracted())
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
func (s *submission) examine(ctx context.Context, w Wish, h *History, j *Earlier) (err error) {
	if err := s.askStatus(ctx, j); err != nil || j.Status == nil {
		return err
	}
	local := j.Folder.job
	j.Lack = lackOf(ctx, local)
	if j.Lack == nil && local.HasRoll() {
		isAlike, err := spellsIDsAs(s.scanned, local)
		j.Folder.HasOtherIDs = !isAlike
		if !isAlike {
			return err
		}
	}
	j.Folder.NeedsFreshRepeat = local.FreshBudget() && j.Lack != nil
	isUnfinished := j.isUploading() || w.mayRepeat(j) || !w.FreshBudget && (j.Lack != nil || !local.Settled())
	if !isUnfinished && (j.Request != w.Flipped || j.Kinship != 0) {
		return nil
	}
	arranged, err := s.arrangeAs(ctx, h, j)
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

func lackOf(ctx context.Context, local *jobdir.Job) error {
	if err := results.CheckFolder(ctx, local); err != nil {
		return err
	}
	_, err := local.Contents().CheckedOrigin(false)
	return err
}

func (s *submission) mend(ctx context.Context, arranged *Arrangement, j *Earlier) error {
	local, in := j.Folder.job, arranged.input(ctx)
	if err := s.furnish(ctx, local, in); err != nil {
		return err
	}
	if err := s.spareWorkHere(ctx, local, arranged); err != nil {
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
// It goes by the job's own list, since other jobs may have come and gone. If there is more to upload,
// what is kept follows from this request, so that it sends no row that it would not have sent itself.
func (s *submission) arrangeAs(ctx context.Context, h *History, j *Earlier) (*Arrangement, error) {
	own, err := s.index.Compare(ctx, j.List)
	if err != nil {
		return nil, err
	}
	fates := slices.Repeat([]sent.Fate{sent.Leave}, s.scanned.Documents)
	for row, like := range own.Likeness {
		switch {
		case like == sent.Same, like == sent.Kept && j.isUploading() && !s.OnlyNew:
			fates[row] = sent.Send
		case like == sent.Kept:
			fates[row] = sent.Keep
		}
	}
	if j.isUploading() {
		before := maps.Clone(h.withheld)
		maps.DeleteFunc(before, func(id ident.Job, _ keeping) bool { return s.book.Age(id) >= s.book.Age(j.Job) })
		_, err = s.withhold(ctx, before, fates, Ignore)
	}
	var arranged *Arrangement
	if err == nil {
		arranged, err = s.Arrange(ctx, s.scanned, fates, Ignore)
	}
	if err != nil {
		return nil, unlessRefusal(err)
	}
	fitting, err := s.fitTo(ctx, arranged, j.Folder.job)
	if fitting == nil && err == nil && j.isUploading() && !j.HasImprint() {
		return s.arrangeAsListed(ctx, j, own, arranged.fates)
	}
	return fitting, err
}

// fitTo returns an arrangement's rows in a job's very groups, or nil if they and this request do not give that job.
func (s *submission) fitTo(ctx context.Context, r *Arrangement, local *jobdir.Job) (*Arrangement, error) {
	terms, err := s.Options.Terms(r.Sent.Groups)
	switch {
	case err != nil:
		return nil, err
	case local.IsFor(r.input(ctx), terms, s.Options):
		return r, nil
	case r.copiesByBytes:
		return nil, nil
	}
	earlier := r.Shape
	if earlier.numberCopies == nil { // Each release that told copies otherwise is tried in turn, from the latest.
		earlier.numberCopies = sent.Source.EarlierEndorsedTexts
	} else {
		earlier.copiesByBytes = true
	}
	r, err = earlier.Arrange(ctx, r.Whole, slices.Clone(r.asked), Ignore)
	if err != nil {
		return nil, unlessRefusal(err)
	}
	return s.fitTo(ctx, r, local)
}

func unlessRefusal(err error) error {
	if _, isRefusal := errors.AsType[*Refusal](err); isRefusal {
		return nil
	}
	return err
}
