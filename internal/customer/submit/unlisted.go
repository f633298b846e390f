package submit

import (
	"context"

	"capline/internal/customer/sent"
	"capline/internal/proto/job"
)

// A job's folder may be copied to a login that cannot read the job's list. The folder alone then tells
// whether a command with a fresh budget is meant to complete that job.

// findUnlisted returns such a job that awaits this command, or must be mended by it, or nil.
func (s *submission) findUnlisted(ctx context.Context, w Wish) (found *Earlier, _ error) {
	for _, upload := range s.book.Unseen() {
		j := &Earlier{}
		j.Job, j.Gone = upload.Job, upload.Gone
		local, err := s.folderOf(upload.Job)
		if upload.Released || local == nil && err == nil {
			continue
		} else if err := s.askStatus(ctx, j); err != nil {
			return nil, err
		}
		j.Folder, j.Lack = new(Folder), err
		if local != nil {
			j.Folder, j.Lack = &Folder{Awaited: local.AwaitsReceipt(), job: local}, lackOf(ctx, local)
		}
		j.Folder.NeedsFreshRepeat = j.Lack != nil
		if !w.mayRepeat(j) {
			continue
		}
		if isUnread, err := s.book.IsUnread(ctx, j.Job); err != nil {
			return nil, err
		} else if isUnread {
			continue
		}
		if found = j; local != nil {
			if fitting, err := s.fitTo(ctx, s.arranged, local); err != nil || fitting != nil {
				s.arranged, j.Folder.Fits = fitting, true
				return j, err
			}
		}
	}
	return found, nil
}

// completeUnlisted makes no job, whether or not it can complete this one.
func (s *submission) completeUnlisted(ctx context.Context, j *Earlier, h *History) error {
	d := Decided{Decision{Verdict: Exists, Job: j, IsRepeat: true}, h}
	switch {
	case !j.Folder.Fits:
		return &Refusal{MayBeUnlisted{j.Job}}
	case j.isUploading():
		return s.carryOn(ctx, j)
	case j.Status.State == job.Cancelled:
		d.Verdict = Cancelled
	}
	if err := s.mend(ctx, s.arranged, j); err != nil {
		return err
	}
	j.Documents = count(s.arranged.fates, sent.Send)
	return s.sendNothing(ctx, d)
}
