package directory

import (
	"fmt"
	"testing"

	"capline/internal/base/must"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
)

func TestAShardOfAnotherHistoryIsAVerdictWhateverItsNumber(t *testing.T) {
	history := func(epochs ...uint64) *State {
		s := Found(must.Get(layout.New([]string{"a:1", "b:1", "c:1"}, 3)), ident.Hash{1}, ident.Hash{})
		for i, epoch := range epochs {
			s.Do(Command{Epoch: 99}) // a leader that decides nothing
			s.Do(Command{Epoch: epoch})
			s.Do(Command{Invite: &Invite{Invitees: []Invitee{{Name: fmt.Sprint(i), Hash: ident.Hash{2, byte(i)}}}}})
		}
		return s
	}
	shard := Progress{Shard: 1, Version: 2, Epoch: history(7, 7).EpochOf(2)}
	for s, lost := range map[*State]bool{history(7): true, history(7, 8): true, history(7, 8, 7): true, history(7, 7): false, history(7, 7, 8): false} {
		if s.Do(Command{Confront: &shard}); s.IsRolledBack() != lost {
			t.Errorf("with the epochs %v, the verdict is %t", s.Epochs, s.IsRolledBack())
		}
	}
}
