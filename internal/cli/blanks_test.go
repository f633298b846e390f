package cli

import (
	"fmt"
	"path/filepath"
	"testing"

	"capline/internal/base/must"
	"capline/internal/customer/jobdir"
)

func TestBlankDocumentsAreTheSameOnlyUnderTheSameID(t *testing.T) {
	t.Parallel()
	firm := newIdleCustomer(t)
	// Each batch has ten texts of its own, and one blank document.
	upload := func(batch int, blankID string) *jobdir.Job {
		export := exportOf(t, 11, func(row int) (string, string) { return "", map[bool]string{true: proseOf(100*batch + row)}[row > 0] })
		export = edited(t, edited(t, export, `"D0"`, fmt.Sprintf("%q", blankID)), `"id":"D`, fmt.Sprintf(`"id":"B%d-`, batch))
		return must.Get(jobdir.OpenUnder(filepath.Join(firm.home, "jobs"), firm.submit(export, "--cap", "100%", "--docs-per-group", "11", "--fresh-budget").ID))
	}
	first := upload(1, "plumless")
	for batch, c := range []struct {
		id      string
		repeats int64
	}{{"buckeroo", 0}, {"plumless", 1}} { // The two IDs have the same CRC.
		o, err := jobdir.OverlapOf([]*jobdir.Job{first, upload(2+batch, c.id)})
		noError(t, err)
		if given := o.RepeatsIn([][]uint32{{0}, {0}}); o.Unknown || o.Repeats.Documents != c.repeats || given.Documents != c.repeats {
			t.Errorf("with %s the uploads have %d repeats, and whoever read both %d. Unknown is %t", c.id, o.Repeats.Documents, given.Documents, o.Unknown)
		}
	}
}
