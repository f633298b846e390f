package console

import (
	"net/netip"
	"strings"
	"testing"

	"capline/internal/lab/knownbugs"
	"capline/internal/proto/api"
	"capline/internal/proto/layout"
)

func TestKnownAPlacersCardShowsNoZone(t *testing.T) {
	linked := map[netip.AddrPort]bool{netip.MustParseAddrPort("127.0.0.1:1"): true}
	health := layout.Health{Nodes: []layout.NodeHealth{{Node: layout.Node{ID: 1, Zone: "east"}, Attendance: linked, PlacerZones: []string{"harbour"}}}}
	var html strings.Builder
	ok(0, templates.ExecuteTemplate(&html, "cluster.html", view{User: &user{Role: api.Operator}, Body: clusterPage{Health: health}}))(t)
	_, card, found := strings.Cut(html.String(), "<h2>Placer")
	knownbugs.Expect(t, "placers-cards-show-no-zone", found && !strings.Contains(card, "harbour"), "the only placer's card lacks its zone")
}
