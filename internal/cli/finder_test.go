package cli

import (
	"io"
	"testing"

	"capline/internal/cli/profile"
)

func TestACommandListsTheJobsOnceHoweverManyNamesItIsGiven(t *testing.T) {
	t.Parallel()
	firm := newIdleCustomer(t)
	first := firm.submit(batchOf(t, 0, 10, "", 0), "--cap", "100%", "--name", "first").ID
	folders := &jobFolders{session: printingTo(io.Discard, io.Discard)}
	folders.home, folders.patience = firm.home, defaultPatience
	c, id, err := folders.connectToJob(t.Context(), "first", profile.Customer)
	noError(t, err)
	defer c.Close()
	firm.run(exitOK, "cancel", "first")
	firm.run(exitOK, "delete", "first", "--yes") // A second listing would lack it.
	if again, same, err := folders.connectToJob(t.Context(), "first", profile.Customer); id != first || same != first || again != c {
		t.Errorf("the name of %s gave %s, and then %s: %v", first, id, same, err)
	}
}
