package cli

import (
	"fmt"
	"testing"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/lab/knownbugs"
)

func TestKnownAFreshBudgetWithoutTheKeySendsWhatAColleagueKept(t *testing.T) {
	cluster := newIdleCustomer(t)
	token := must.Get(cluster.operator.Invite(t.Context(), client.Customer, "two"))[0].Token.Encode()
	keeper, colleague := idleCustomer{t: t, home: t.TempDir()}, idleCustomer{t: t, home: t.TempDir()}
	keeper.run(exitOK, "login", token)
	colleague.run(exitOK, "login", token)
	keeper.submit(append(keepingLarge, batchOf(t, 0, 100, "F", 50))...)
	code, _ := colleague.runUntil(0, "submit", batchOf(t, 0, 400, "F", 50), "--cap", "40%", "--fresh-budget")
	knownbugs.Expect(t, "fresh-budget-without-the-key-sends-kept", code == exitOK, "the kept family was sent")
}

func TestKnownADATWithOneByteForALetterAndALineBreakIsNew(t *testing.T) {
	firm := newIdleCustomer(t)
	firm.submit(savedAs(t, loadFileOf("JSON Lines", 20, func(int) string { return `Договор\nпоставки` })), "--cap", "100%")
	inCP866 := savedAs(t, loadFileOf("DAT", 50, func(int) string { return "\x84\xae\xa3\xae\xa2\xae\xe0\xae\xaf\xae\xe1\xe2\xa0\xa2\xaa\xa8" }))
	sent := firm.submit(inCP866, "--cap", "100%", "--only-new").Documents
	knownbugs.Expect(t, "dat-whose-line-break-is-a-letter", sent > 30, fmt.Sprint(sent, " texts were sent, of which 30 were new"))
}
