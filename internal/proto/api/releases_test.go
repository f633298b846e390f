package api

import (
	"encoding/json"
	"strings"
	"testing"

	"capline/internal/base/must"
	"capline/internal/proto/ident"
	"capline/internal/proto/release"
)

// A worker whose machines' protocol is gone still makes these calls, and could never be told of a change to them.
func TestTheCallsByWhichAWorkerUpdatesStayAsTheyAre(t *testing.T) {
	zeros := strings.Repeat("0", 64)
	offer := Published{release.Signed{Sums: []byte{1}, Signature: []byte{2}, Note: []byte{3}}, map[ident.Hash]int64{{}: 4}}
	got := string(must.Get(json.Marshal([]any{GetRelease.Name, offer, GetReleasePiece.Name, ReleasePiece{Index: 5, Bytes: []byte{6}}})))
	want := `["release-offered",{"sums":"AQ==","signature":"Ag==","note":"Aw==","sizes":{"` + zeros + `":4}},"release-piece",{"archive":"` + zeros + `","index":5,"bytes":"Bg=="}]`
	if got != want {
		t.Errorf("they are now %s", got)
	}
}
