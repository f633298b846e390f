package cli

import (
	"fmt"
	"testing"

	"capline/client"
	"capline/internal/lab/knownbugs"
)

func TestKnownASubmitThatTheClusterRefusesHasReleasedAnUnreadJob(t *testing.T) {
	t.Parallel()
	firm, input := newIdleCustomer(t), batchOf(t, 0, 100, "", 0)
	allow := func(memory int64) {
		noError(t, firm.operator.SetQuota(t.Context(), client.QuotaRequest{Customer: "firm", Memory: &memory}))
	}
	id := firm.submit(input, "--cap", "40%").ID.String()
	firm.run(exitOK, "cancel", id)
	allow(1)
	if code, _ := firm.runUntil(0, "submit", input, "--cap", "50%"); code == exitOK {
		t.Fatal("the quota let the job in")
	}
	allow(1 << 30)
	code, _ := firm.runUntil(0, "rerun", id)
	knownbugs.Expect(t, "refused-opening-releases-an-unread-job", code != exitOK, fmt.Sprint("its rerun has exit code ", code))
}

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
