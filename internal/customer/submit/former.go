package submit

import (
	"context"
	"slices"

	"capline/internal/customer/jobdir"
	"capline/internal/customer/sent"
	"capline/internal/proto/ident"
	"capline/internal/proto/spec"
)

// formerNeeds is what the module of every earlier release needs of a machine.
const formerNeeds = spec.Tensors

// underFormerModule lets a command that is repeated after an upgrade find its job, and carry the upload on, with the module that the job began with.
// Those modules took raw mail.
func (s *submission) underFormerModule(ctx context.Context, d Decided) (Decided, error) {
	untried := slices.Clone(s.FormerModules)
	for _, j := range slices.Backward(d.Jobs) {
		if d.Verdict == CarryOn || d.Verdict == Exists || j.Folder == nil || !j.SameSet && !s.scanned.IsExtracted() {
			continue
		}
		pinned := j.Folder.job.Terms().Function.Module
		i := slices.Index(untried, pinned.String())
		if i < 0 {
			continue
		}
		module, err := j.Folder.job.Code().Module(ctx)
		if err != nil { // This release cannot put it back.
			continue
		}
		untried = slices.Delete(untried, i, i+1)
		former := *s
		former.Options.Module, former.Options.Function.Module, former.emit = module, pinned, Ignore
		former.Options.Function.Needs = formerNeeds
		if s.scanned.IsExtracted() {
			former.scanned = s.scanned.Raw()
			former.index = sent.NewIndex(sent.SourceOf(former.scanned))
		}
		w, err := former.wish()
		if err != nil {
			return d, err
		}
		h, err := former.survey(ctx, w)
		if err != nil {
			return d, err
		}
		if then := Decide(w, h); then.Verdict == CarryOn || then.Verdict == Exists {
			if s.scanned.IsExtracted() {
				s.emit(HasRawMail{then.Job.Job})
			}
			former.emit = s.emit
			*s, d = former, Decided{then, h}
		}
	}
	return d, nil
}

// HasRawMail is the event that the job which a submit has found is an earlier release's, whose model read its mail raw.
type HasRawMail struct{ Job ident.Job }

// findFormerRerun likewise finds the run that the same call made under an earlier release.
func (e *Engine) findFormerRerun(ctx context.Context, of *jobdir.Job, record jobdir.Record, options RerunOptions) (Rerun, error) {
	for _, module := range options.FormerModules {
		record.Terms.Function.Needs = formerNeeds
		if err := record.Terms.Function.Module.UnmarshalText([]byte(module)); err != nil {
			return Rerun{}, err
		}
		if found, err := e.findRerun(ctx, of, record, options.noCombineAfter(of)); err != nil || found.Existing {
			return found, err
		}
	}
	return Rerun{}, nil
}
