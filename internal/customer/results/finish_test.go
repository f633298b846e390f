package results

import (
	"context"
	"fmt"
	"testing"

	"capline/internal/base/must"
	"capline/internal/customer/intake"
	"capline/internal/customer/jobdir"
	"capline/internal/lab/knownbugs"
	"capline/internal/proto/ident"
)

func TestAFinishOfAHeldJobDoesNotReadAllRowsAtEachSave(t *testing.T) {
	const saves = 5
	passes, input := 0, jobdir.InputOf([][]intake.Document{{{ID: "a", Bytes: []byte("a text")}}})
	f := &finisher{job: must.Get(jobdir.NewJob(t.TempDir(), input, jobdir.Options{Cap: jobdir.Percent(100)})), rows: standing{
		each:  func(context.Context, func(outcome) error) error { passes++; return nil },
		ahead: func() (map[uint32][]ident.Job, error) { return nil, nil },
		moves: true,
	}}
	for range saves {
		must.Get(0, f.giveWay(t.Context(), []jobdir.LocalResult{{}}))
	}
	knownbugs.Expect(t, "finish-rereads-a-held-jobs-rows", passes >= saves, fmt.Sprintf("%d saves made %d passes", saves, passes))
}
