package cli

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"capline/client"
	"capline/internal/base/safefile"
	"capline/internal/base/words"
	"capline/internal/customer/jobdir"
)

// Each submit with --fresh-budget asks for a further budget, unless it repeats one that has never succeeded.
// The state of the job cannot tell the two apart, since a command can fail after all its work is done.
// So a job belongs to that command from before its first step until after its last, and receiptFile, in its folder, says which.
const (
	receiptFile = "receipt"
	awaited     = "awaited\n"
	received    = "received\n"
)

func writeReceipt(folder, state string) error {
	return safefile.Write(filepath.Join(folder, receiptFile), []byte(state))
}

// awaitsReceipt takes a damaged receipt for none, which spends no budget. Earlier releases wrote none.
func awaitsReceipt(local *jobdir.Job) bool {
	state, err := os.ReadFile(filepath.Join(local.Dir(), receiptFile))
	if errors.Is(err, fs.ErrNotExist) {
		return local.FreshBudget()
	}
	return string(state) != received
}

// claim comes before a submit changes anything by which it found the job unfinished.
func (s *submission) claim(local *jobdir.Job) error {
	if !s.flags.freshBudget {
		return nil
	}
	return writeReceipt(local.Dir(), awaited)
}

// mayRepeat reports whether a job awaits a command with a fresh budget, or must be mended by one. Another name asks for another job.
func (s *submission) mayRepeat(job earlierJob, status client.JobStatus) bool {
	return (awaitsReceipt(job.local) || job.local.FreshBudget() && job.lack != nil) && !s.namesAnother(status)
}

func (s *submission) namesAnother(status client.JobStatus) bool {
	return s.options.Name != "" && s.options.Name != status.Name
}

// awaiting returns the jobs with some of these documents that this command may have made, latest first.
func (s *submission) awaiting(ctx context.Context, past *history) (jobs []earlierJob, _ error) {
	for _, job := range slices.Backward(past.jobs) {
		if !s.flags.freshBudget || job.local == nil || job.Gone || !awaitsReceipt(job.local) {
			continue
		}
		if status, err := s.client.Status(ctx, job.Job); err == nil && !s.namesAnother(status) {
			jobs = append(jobs, job)
		} else if err != nil && client.CodeOf(err) != client.NotFound {
			return nil, err
		}
	}
	return jobs, nil
}

// refuseBeside stops a command that was not recognised as a job's repeat. It may be one all the same, since inputs
// change and releases read them differently, and a budget that was spent cannot be taken back.
func (s *submission) refuseBeside(awaiting []earlierJob) error {
	if len(awaiting) == 0 {
		return nil
	}
	job := awaiting[0]
	return exitErrorf(exitHeld, "nothing was sent: job %s has %s of these documents, and the submit --fresh-budget that made it is not known to have succeeded. "+
		"This may be its repeat, although the input or the flags differ. %s.\n"+
		"To go on with that job, give its command as it was, or see `capline status %[1]s`. For a further budget, give this one a new --name, or delete that job",
		words.ShortID(job.Job), words.Number(job.Known), whyNotTwice)
}

// asksJustAs does not go by the job's groups, which another order of the input, or another release, does not give back.
func (s *submission) asksJustAs(ctx context.Context, job earlierJob) (bool, error) {
	same, err := s.asksAs(ctx, job)
	return same && job.local.Terms().Weight == s.options.Weight && (job.Kinship == 0 || job.Kinship == s.scanned.Kinship()), err
}

// answerRepeat gives a command with a fresh budget the job that it made before.
func (s *submission) answerRepeat(ctx context.Context, job earlierJob, past *history) (err error) {
	if err := s.claim(job.local); err != nil {
		return err
	}
	if s.report, err = s.returnExisting(ctx, job, past); exitCode(err) == exitHeld {
		return exitErrorf(exitHeld, "%w\nThis command made that job. With another --name, or once the job is deleted, it sends them on a further budget", err)
	} else if err == nil {
		s.notef("This command made that job. Once it has succeeded, giving it again sends them on a further budget.")
	}
	return err
}
