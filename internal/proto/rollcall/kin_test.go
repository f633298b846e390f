package rollcall

import (
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestAPlacerAtANewAddressTakesThePlaceOfOneOfItsKinThatIsGone(t *testing.T) {
	own, other, far := KinOf("token", "a"), KinOf("other token", "a"), KinOf("token", "b")
	for name, c := range map[string]struct {
		before, after map[int]string
		restart       bool
		missed        int
	}{
		"it returns":                    {before: map[int]string{1: own}, after: map[int]string{2: own}},
		"the ledger restarts meanwhile": {before: map[int]string{1: own}, after: map[int]string{2: own}, restart: true},
		"another placer is added":       {before: map[int]string{1: own}, after: map[int]string{2: other, 3: far}, missed: 1},
		"one of two returns":            {before: map[int]string{1: own, 2: own}, after: map[int]string{3: own}, missed: 1},
		"its twin runs on":              {before: map[int]string{1: own, 2: own}, after: map[int]string{2: own}, missed: 1},
		"a twin is added":               {before: map[int]string{1: own}, after: map[int]string{1: own, 2: own}, restart: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var known []netip.AddrPort
				var kin map[netip.AddrPort]string
				start := func() *Attendance {
					a := NewAttendance(known, func(list []netip.AddrPort) { known = list })
					a.KeepKin(kin, func(of map[netip.AddrPort]string) { kin = of })
					return a
				}
				a := start()
				attend := func(placers map[int]string) {
					for range 8 {
						for port, kin := range placers {
							go a.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodPost, fmt.Sprintf("%s?port=%d&name=n%[2]d&kin=%s", AttendPath, port, kin), nil))
						}
						time.Sleep(heldFor)
						synctest.Wait()
					}
				}
				attend(c.before)
				if c.restart {
					a = start()
				}
				attend(c.after)
				missed := slices.DeleteFunc(slices.Collect(maps.Values(a.Present())), func(present bool) bool { return present })
				if len(missed) != c.missed || len(known) != len(c.after)+c.missed {
					t.Errorf("the ledger has %v, and has saved %v", a.Present(), known)
				}
			})
		})
	}
}
