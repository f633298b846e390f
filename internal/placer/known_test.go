package placer

import (
	"testing"
	"testing/synctest"

	"capline/internal/lab/knownbugs"
)

func TestKnownLedgersThatOpenOnAFormerCopyKeepAPlacerUntilItLooks(t *testing.T) {
	var linked bool
	synctest.Test(t, func(t *testing.T) {
		f := newFollower(t, map[string]uint32{})
		f.posted = 5
		links := f.takes("restored")
		f.lives["restored"] = 6
		_, err := f.admit("ledger", "restored")
		linked = err == nil && links.Err() == nil
	})
	knownbugs.Expect(t, "calls-reach-a-restore-on-a-former-copy", linked, "the placer admits such a ledger after it has opened")
}
