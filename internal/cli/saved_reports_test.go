package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"capline/client"
	"capline/internal/base/must"
)

func TestReportsThatWereSavedAsJSONAreLeftOut(t *testing.T) {
	t.Parallel()
	firm, matter := newIdleCustomer(t), matterOf(t, 40)
	must.Get(firm.operator.Invite(t.Context(), client.Owner, "alice"))
	firm.submit(batchOf(t, 0, 20, "", 0), "--cap", "100%", "--name", "memos")
	commands := []string{
		"submit PATH --cap 100% --name mail", "plan PATH --cap 100% --owners 100", "status mail", "jobs", "results mail --partial --summary", "try PATH --summary",
		"given mail alice", "given mail memos alice", "audit mail", "audit mail memos", "login --share",
	}
	for i, command := range commands {
		args := append(strings.Fields(command), "--json")
		if at := slices.Index(args, "PATH"); at > 0 {
			args[at] = matter
		}
		noError(t, os.WriteFile(filepath.Join(matter, fmt.Sprint("saved-", i)), []byte(firm.run(exitOK, args...)), 0o600))
	}
	rows := firm.run(exitOK, "try", matter)
	for i, command := range commands {
		if strings.Contains(rows, fmt.Sprint("saved-", i, ",")) {
			t.Errorf("the report of %s is a document", command)
		}
	}
}
