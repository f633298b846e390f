package cli

import (
	"os"
	"os/exec"
	"strings"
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

func TestARepeatedRerunWithAModelFindsTheLastReleasesRun(t *testing.T) {
	t.Parallel()
	release, firm := clustertest.Release(t, "c84e5ac"), newIdleCustomer(t)
	id := firm.submitWith(release, batchOf(t, 0, 10, "", 0), "--cap", "100%")
	firm.run(exitOK, "cancel", id)
	args := []string{"rerun", id, "--name", "again", "--model", "../inference/testdata/classify.model"}
	earlier := exec.CommandContext(t.Context(), release, append(args, "--home", firm.home)...)
	earlier.Env = append(os.Environ(), "CAPLINE_TOKEN=")
	first, err := earlier.Output()
	noError(t, err)
	if again := firm.run(exitOK, args...); !strings.Contains(again, strings.TrimSpace(string(first))) {
		t.Errorf("run %s is now %s", first, again)
	}
}
