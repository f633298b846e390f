package cli

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"capline/internal/lab/clustertest"
)

func TestResultsSayThatAnOlderJobMayHideApartRows(t *testing.T) {
	t.Parallel()
	firm := newIdleCustomer(t)
	args := []string{"--cap", "100%", "--function", familyModule(t)}
	older := firm.submitWith(clustertest.Release(t, "c84e5ac"), append(args, batchOf(t, 0, 100, "F", 4))...)
	firm.run(exitOK, "cancel", older)
	advised := strings.TrimSpace(firm.run(exitOK, "rerun", older, "--name", "new"))
	for id, mayHide := range map[string]bool{older: true, advised: false} {
		var said strings.Builder
		code := Run(t.Context(), []string{"results", id, "--partial", "--home", firm.home}, strings.NewReader(""), io.Discard, &said)
		if code != exitOK || strings.Contains(said.String(), "Such rows look sound") != mayHide {
			t.Errorf("it exits with %d, and says %s", code, said.String())
		}
	}
}

func TestOlderBatchesThatAreReadTogetherHaveTheRowsOfWholeFamilies(t *testing.T) {
	terms, stories := []string{"--cap", "100%", "--only-new", "--function", familyModule(t)}, map[string]func(*testing.T, idleCustomer){}
	for name, releases := range map[string][2]string{"both older": {"525c198", "525c198"}, "one older": {"525c198"}, "one with no record of families": {"c84e5ac"}} {
		stories[name] = func(t *testing.T, firm idleCustomer) {
			var ids []string
			for week, release := range releases {
				input := exportOf(t, 50+50*week, func(row int) (string, string) {
					return map[bool]string{true: "F7"}[row < 2 || row == 99], fmt.Sprint("note ", row)
				})
				if release == "" {
					ids = append(ids, firm.submit(append([]string{input}, terms...)...).ID.String())
				} else {
					ids = append(ids, firm.submitWith(clustertest.Release(t, release), append([]string{input}, terms...)...))
				}
				if week == 0 {
					firm.run(exitOK, "finish", ids[0], input)
				}
			}
			if rows := firm.run(exitOK, "results", ids[0], ids[1], "--partial"); !strings.Contains(rows, "\nD0,of-3,,") || !strings.Contains(rows, "\nD1,of-3,,") || !strings.Contains(rows, "\nD99,of-3,,") {
				t.Error(rows)
			}
			if said := firm.run(exitIncomplete, "results", ids[0]); !strings.Contains(said, "in doubt for 2 documents") {
				t.Errorf("read alone, the first batch says %s", said)
			}
		}
	}
	eachFirm(t, stories)
}
