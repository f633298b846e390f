package jobdir

import (
	"errors"
	"io/fs"
	"os"

	"capline/internal/base/safefile"
)

// Each submit with --fresh-budget asks for a further budget, unless it repeats one that has never succeeded.
// The state of the job cannot tell the two apart, since a command can fail after all its work is done.
// So a job belongs to that command from before its first step until after its last, and receiptFile says which.
const (
	receiptFile = "receipt"
	awaited     = "awaited\n"
	received    = "received\n"
)

// Claim notes that a command with a fresh budget has begun to work on the job.
func (j *Job) Claim() error { return safefile.Write(j.Path(receiptFile), []byte(awaited)) }

// Receive notes that the command has succeeded.
func (j *Job) Receive() error { return safefile.Write(j.Path(receiptFile), []byte(received)) }

// AwaitsReceipt takes a damaged receipt for none, which spends no budget. Earlier releases wrote none.
func (j *Job) AwaitsReceipt() bool {
	state, err := os.ReadFile(j.Path(receiptFile))
	if errors.Is(err, fs.ErrNotExist) {
		return j.FreshBudget()
	}
	return string(state) != received
}
