package cli

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"capline/client"
	"capline/internal/base/safefile"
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
func awaitsReceipt(local *client.Job) bool {
	state, err := os.ReadFile(filepath.Join(local.Dir(), receiptFile))
	if errors.Is(err, fs.ErrNotExist) {
		return local.FreshBudget()
	}
	return string(state) != received
}

// claim comes before a submit changes anything by which it found the job unfinished.
func (s *submission) claim(local *client.Job) error {
	if !s.flags.freshBudget {
		return nil
	}
	return writeReceipt(local.Dir(), awaited)
}

// mayRepeat reports whether a job awaits a command with a fresh budget, or must be mended by one. Another name asks for another job.
func (s *submission) mayRepeat(job earlierJob, status client.JobStatus) bool {
	return (awaitsReceipt(job.local) || job.local.FreshBudget() && job.lack != nil) && (s.options.Name == "" || s.options.Name == status.Name)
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
