package main

import (
	"strings"
	"testing"

	"capline/client"
)

func TestAtATerminalTheStandInSpendsNoBudgetUnasked(t *testing.T) {
	t.Parallel()
	p := newCluster(t)
	const question = "on the stand-in? [y/N]"
	for i, c := range []struct {
		typed      string
		flags      []string
		asks       bool
		code, jobs int
	}{{"", nil, true, 1, 0}, {"y", nil, true, 0, 1}, {"n", []string{"--yes"}, false, 0, 2}} {
		code, screen := p.atTerminal(c.typed, append([]string{"submit", folderOf(t, []string{"lunch", "a contract", "the budget"}[i:i+1]), "--cap", "100%"}, c.flags...)...)
		jobs := ask[struct{ Jobs []client.JobStatus }](p, "jobs").Jobs
		if code != c.code || strings.Contains(screen, question) != c.asks || len(jobs) != c.jobs {
			t.Errorf("%+v gave code %d and %d jobs:\n%s", c, code, len(jobs), screen)
		}
	}
}
