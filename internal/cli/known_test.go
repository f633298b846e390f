package cli

import (
	"fmt"
	"testing"

	"capline/internal/lab/knownbugs"
)

func TestKnownAColleaguesPartOfAKeptFamilyLooksSound(t *testing.T) {
	t.Parallel()
	firm, module := newIdleCustomer(t), familyModule(t)
	firm.submit(append(keepingLarge, batchOf(t, 0, 100, "BOARD", 50), "--function", module)...)
	input := exportOf(t, 100, func(row int) (string, string) {
		return map[bool]string{true: "BOARD"}[row < 4], fmt.Sprint("note ", 1000*row)
	})
	other := firm.colleague()
	id := other.submit(append(keepingLarge, underOtherIDs(t, input), "--function", module)...).ID.String()
	code, _ := other.runUntil(0, "results", id, "--partial")
	knownbugs.Expect(t, "colleagues-part-of-a-kept-family-looks-sound", code == exitOK, "three new members are sound, with one of the fifty earlier ones")
}
