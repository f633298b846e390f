package cli

import (
	"fmt"
	"strings"
	"testing"

	"capline/client"
	"capline/internal/lab/knownbugs"
)

func TestKnownANestedFamilyIsNamedForAnAttachmentUnderAFamilyKey(t *testing.T) {
	input := fileNamed(t, "in.csv", "id,bates,parent_id,text\nC,N3,N2,inner\nB,N2,N1,zip\nA,N1,,mail\n")
	code, rows, said := runHere(t, "try", input, "--with", "family", "--family-key", "bates")
	if code != exitOK {
		t.Fatal(said)
	}
	knownbugs.Expect(t, "keyed-family-is-named-for-an-attachment", strings.Contains(rows, ",N2\n"), rows)
}

func TestKnownASplitFamilysRowsCountAsSound(t *testing.T) {
	code, rows, said := runHere(t, "try", batchOf(t, 0, 100, "BOARD", 70), "--function", familyModule(t), "--result-bytes", "1048576", "--large-families", "split")
	if !strings.Contains(rows, "D0,") {
		t.Fatal(said)
	}
	knownbugs.Expect(t, "split-familys-rows-look-sound", code == exitOK && !strings.Contains(rows, "of-70"), "no member of a family of 70 saw all of it, and the exit code is 0")
}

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
