package archive

import (
	"fmt"
	"testing"

	"capline/internal/base/must"
	"capline/internal/ledger/directory"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
)

func TestOnlyThisIncarnationsListOfAnAbandonedUploadIsUnwanted(t *testing.T) {
	state, own, abandoned := directory.Found(must.Get(layout.New([]string{"a:1", "b:1", "c:1"}, 3)), ident.Hash{8}, ident.Hash{9}), ident.Hash{1}, ident.Job{1}
	state.Do(directory.Command{Abandon: &directory.Abandon{Customer: 1, Job: abandoned}})
	for _, format := range []string{"archives/sent/c/a/heads/%s/%s", "archives/sent/c/a/parts/%s/%s/1"} {
		unwanted := func(by ident.Hash, id ident.Job) bool {
			return isAbandonedList(state, own, fmt.Sprintf(format, by, id))
		}
		if !unwanted(own, abandoned) || unwanted(ident.Hash{2}, abandoned) || unwanted(own, ident.Job{2}) {
			t.Errorf("%s is misjudged", format)
		}
	}
}
