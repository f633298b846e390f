package rollcall

import (
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"testing"
	"testing/synctest"

	"capline/internal/proto/layout"
)

func TestAPlacerThatCannotUseTheStoreIsNamed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := NewAttendance(nil, func([]netip.AddrPort) {})
		for _, words := range []string{"unmounted", ""} {
			a.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodPost, AttendPath+"?port=1&name=a&store="+words, nil))
			health := layout.Health{Nodes: []layout.NodeHealth{{Attendance: a.Present(), PlacerStores: a.StoreProblems()}}}
			if said := strings.Join(health.Problems(), ""); !strings.Contains(said, words) || (said == "") != (words == "") {
				t.Errorf("after %q the status says %q", words, said)
			}
		}
	})
}
