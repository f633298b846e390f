package directory

import (
	"testing"

	"capline/internal/lab/knownbugs"
)

func TestALaterRestoreStopsNoCustomerAgainForTheSameLoss(t *testing.T) {
	const customer = 1
	live, backup := New(), New()
	live.noteListsLost(7)
	if live.warn(customer); live.MustWarn(customer) {
		t.Fatal("the customer is stopped twice with no restore")
	}
	backup.openInquest(nil, *live.HistoryFact(0).History)
	knownbugs.Expect(t, "later-restore-stops-a-customer-again", backup.MustWarn(customer), "the register has the loss, and not who was told")
}
