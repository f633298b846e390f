package placer

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/proto/api"
	"capline/internal/proto/pack"
)

func TestAVisitLapsesOnceNoMachineOrCallerIsLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := &placer{board: &switchboard{sessions: newSessionSet()}}
		expect := func(when string, want bool) {
			if p.isVisited() != want {
				t.Errorf("%s, visited is not %t", when, want)
			}
		}
		call := func(path string, during func()) {
			p.noteCallers(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { during() })).ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, path, nil))
		}
		call("/healthy", func() {})
		expect("after a balancer's check", false)
		for _, path := range []string{api.CallPath, pack.UploadRoot + "pack"} {
			call(path, func() {
				time.Sleep(time.Hour)
				expect("during a long call", true)
			})
			expect("after a call", true)
			time.Sleep(visitLasts)
			expect("long after a call", false)
		}
		p.board.sessions.all[new(session)] = struct{}{}
		expect("with a machine", true)
		p.board.sessions.all = nil
		expect("just after it has left", true)
		time.Sleep(visitLasts)
		expect("long after it has left", false)
	})
}
