package submit

import (
	"context"
	"slices"

	"capline/internal/customer/jobdir"
)

// underFormerModule lets a command that is repeated after an upgrade find its job, and carry the upload on, with the module that the job began with.
func (s *submission) underFormerModule(ctx context.Context, d Decided) (Decided, error) {
	for _, j := range slices.Backward(d.Jobs) {
		if d.Verdict == CarryOn || d.Verdict == Exists || !j.SameSet || j.Folder == nil {
			continue
		}
		pinned := j.Folder.job.Terms().Function.Module
		if !slices.Contains(s.FormerModules, pinned.String()) {
			continue
		}
		module, err := j.Folder.job.Module(ctx)
		if err != nil { // This release cannot put it back.
			continue
		}
		former := *s
		former.Options.Module, former.Options.Function.Module, former.emit = module, pinned, Ignore
		w, err := former.wish()
		if err != nil {
			return d, err
		}
		h, err := former.survey(ctx, w)
		if err != nil {
			return d, err
		}
		if then := Decide(w, h); then.Verdict == CarryOn || then.Verdict == Exists {
			former.emit = s.emit
			*s, d = former, Decided{then, h}
		}
	}
	return d, nil
}

// findFormerRerun likewise finds the run that the same call made under an earlier release.
func (e *Engine) findFormerRerun(ctx context.Context, of *jobdir.Job, record jobdir.Record, options RerunOptions) (Rerun, error) {
	for _, module := range options.FormerModules {
		if err := record.Terms.Function.Module.UnmarshalText([]byte(module)); err != nil {
			return Rerun{}, err
		}
		if found, err := e.findRerun(ctx, of, record, options.noCombineAfter(of)); err != nil || found.Existing {
			return found, err
		}
	}
	return Rerun{}, nil
}
