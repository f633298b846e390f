package rollcall

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestTheRollHasThoseWhoCalledLatelyAtTheirOwnHosts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler := Handler()
		expect := func(from, port, want string) {
			t.Helper()
			request, reply := httptest.NewRequest(http.MethodPost, Path+"?port="+port, nil), httptest.NewRecorder()
			request.RemoteAddr = from + ":50000"
			handler.ServeHTTP(reply, request)
			var roll Roll
			got := fmt.Sprint(reply.Code)
			if json.Unmarshal(reply.Body.Bytes(), &roll) == nil {
				slices.SortFunc(roll.Placers, netip.AddrPort.Compare)
				got = fmt.Sprint(roll)
			}
			if got != want {
				t.Errorf("got %s, want %s", got, want)
			}
		}
		expect("192.0.2.1", "443", "{192.0.2.1:443 [192.0.2.1:443]}")
		expect("192.0.2.2", "other.example:443", "400")
		time.Sleep(listedFor)
		expect("[2001:db8::2]", "7443", "{[2001:db8::2]:7443 [192.0.2.1:443 [2001:db8::2]:7443]}")
		time.Sleep(time.Second)
		expect("192.0.2.3", "443", "{192.0.2.3:443 [192.0.2.3:443 [2001:db8::2]:7443]}")
	})
}
