package escrow

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestABlobWhoseRepeatHasOtherBytesIsCopied(t *testing.T) {
	for left, want := range map[string]string{text: text, "": "sealed anew", "\x00\x00\x00": "sealed anew"} {
		synctest.Test(t, func(t *testing.T) {
			s := newSite(t, 3)
			s.put(s.store, key, left) // the first try, whose answer was lost
			for _, repeat := range []string{"sealed anew", "and once more"} {
				s.check(s.ledgers[0].running.Load().Ensure(s.Context(), key, []byte(repeat)))
			}
			s.holders(2)
			s.lose()
			time.Sleep(time.Minute)
			s.expect(s.store, want)
		})
	}
}
