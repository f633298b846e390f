package console

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"testing"

	"capline/internal/proto/api"
	"capline/internal/proto/layout"
	"capline/internal/proto/rollcall"
)

func TestAPlacersCardShowsItsZoneEvenOnceItIsDown(t *testing.T) {
	attendance := rollcall.NewAttendance(nil, func([]netip.AddrPort) {})
	hungUp, hangUp := context.WithCancel(t.Context())
	hangUp()
	attendance.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(hungUp, http.MethodPost, rollcall.AttendPath+"?port=1&name=a&zone=harbour", nil))
	health := layout.Health{Nodes: []layout.NodeHealth{{Node: layout.Node{ID: 1, Zone: "east"}, Attendance: attendance.Present(), ZoneOfPlacer: attendance.ZonesByAddress()}}}
	var html strings.Builder
	ok(0, templates.ExecuteTemplate(&html, "cluster.html", view{User: &user{Role: api.Operator}, Body: clusterPage{Health: health}}))(t)
	if _, card, _ := strings.Cut(html.String(), "<h2>Placer"); !strings.Contains(card, "harbour") {
		t.Errorf("the only placer's card lacks its zone: %.200s", card)
	}
}
