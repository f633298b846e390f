package cli

import (
	"os"
	"strings"
	"testing"
)

func TestResultsNeverReplaceTheJobsInput(t *testing.T) {
	t.Parallel()
	firm, input := newIdleCustomer(t), batchOf(t, 0, 20, "", 0)
	command := []string{"results", firm.submit(input, "--cap", "100%").ID.String(), "--partial", "--overwrite", "-o", input}
	if said := firm.run(exitUsage, command...); !strings.Contains(said, "is the input of") {
		t.Error(said)
	}
	noError(t, os.WriteFile(input, []byte("something else"), 0o600))
	firm.run(exitOK, command...)
}

func TestAMendedFunctionIsNotRunWithoutParameters(t *testing.T) {
	t.Parallel()
	firm, input, module := newIdleCustomer(t), batchOf(t, 0, 20, "", 0), familyModule(t)
	id := firm.submit(input, "--cap", "100%", "--function", module, "--params", paramsFile(t, "first")).ID.String()
	firm.run(exitOK, "cancel", id)
	for _, command := range [][]string{{"finish", id, input}, {"rerun", id, "--failed"}} {
		expectWords(t, firm.run(exitUsage, append(command, "--function", module)...), "--params")
	}
}

// Such a cursor is what a restore from an earlier backup leaves.
func TestACursorThatIsPastTheJobsGroupsIsStale(t *testing.T) {
	t.Parallel()
	firm := newIdleCustomer(t)
	id := firm.submit(batchOf(t, 0, 20, "", 0), "--cap", "100%").ID.String()
	firm.run(exitOK, "cancel", id)
	firm.run(exitOK, "results", id, "--partial", "--since", id[:8]+"-1-5") // as an earlier release wrote it
	if said := firm.run(exitIncomplete, "results", id, "--partial", "--since", id[:8]+"-1-5-3-0-0"); !strings.Contains(said, "have changed") {
		t.Error(said)
	}
}

func TestSinceTellsOfKeptDocumentsThatWaitForFinish(t *testing.T) {
	t.Parallel()
	firm := newIdleCustomer(t)
	id := firm.submit(append(keepingLarge, batchOf(t, 10, 100, "BOARD", 50))...).ID.String()
	firm.run(exitOK, "cancel", id)
	firm.run(exitOK, "rerun", id, "--name", "again")
	expectWords(t, firm.run(exitIncomplete, "results", "again", "--since", "start"), "capline finish")
}
