package console

import (
	"html"
	"strings"
	"testing"

	"capline/internal/cli/jobtext"
	"capline/internal/proto/api"
)

// No test can connect from a public address, so this one starts from the ledger's reply.
func TestTheFleetPageHasEveryHintOfTheCommand(t *testing.T) {
	shared := api.Hint{Kind: api.SharedAddress, Detail: "2 owners have machines at 203.0.113.7/32", Names: []string{"Zoë", hostileName}}
	cloned := api.Hint{Kind: api.ClonedIdentity, Detail: "two agents run at once as machine 3", Names: []string{"west"}}
	hidden := api.Hint{Kind: api.HiddenAddresses, Detail: "3 owners come from private addresses"}
	for _, list := range []api.HintList{{}, {Unheard: 4}, {Hints: []api.Hint{hidden}}, {Hints: []api.Hint{cloned, hidden, shared}, Unheard: 1}} {
		var page fleetPage
		page.showHints(list, func([]string) bool { return false })
		text := html.UnescapeString(rendered(t, view{Template: "fleet", Body: page}))
		for _, line := range jobtext.Hints(list) {
			for part := range strings.SplitSeq(strings.TrimSpace(line), ": ") {
				if !strings.Contains(text, part) {
					t.Errorf("the command says %q, and the page:\n%s", part, text)
				}
			}
		}
		if len(list.Hints) > 0 && strings.Contains(text, "There are no hints") {
			t.Errorf("the page denies %v", list)
		}
	}
	var searched fleetPage
	if searched.showHints(api.HintList{Hints: []api.Hint{hidden, shared}}, func([]string) bool { return true }); len(searched.Hints.Items) != 1 {
		t.Errorf("a search for nobody leaves %v", searched.Hints)
	}
}
