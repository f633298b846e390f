package cli

import (
	"testing"

	"capline/internal/lab/clustertest"
)

func TestARepeatedSubmitWithAModelFindsTheLastReleasesJob(t *testing.T) {
	t.Parallel()
	release, firm := clustertest.Release(t, "c84e5ac"), newIdleCustomer(t)
	args := []string{batchOf(t, 0, 10, "", 0), "--cap", "100%", "--model", "../inference/testdata/classify.model"}
	if first, again := firm.submitWith(release, args...), firm.submit(args...); again.ID.String() != first {
		t.Errorf("job %s is now %s", first, again.ID)
	}
	firm.run(exitHeld, "submit", args[0], "--cap", "100%", "--model", "../inference/testdata/embed.model")
}
