package replica

import "testing"

func TestTheFurthestLogIsTheOneThatWouldWinAnElection(t *testing.T) {
	for name, c := range map[string]struct{ lesser, best Reach }{
		"a last write":              {Reach{Term: 2, Index: 9, Committed: 9}, Reach{Term: 2, Index: 10, Committed: 8}},
		"a deposed leader's tail":   {Reach{Term: 2, Index: 20, Committed: 8}, Reach{Term: 3, Index: 10, Committed: 8}},
		"a shorter, second history": {Reach{Term: 5, Index: 7, Committed: 6}, Reach{Term: 2, Index: 10, Committed: 9}},
	} {
		if Furthest([]Reach{c.lesser, c.best}) != 1 || Furthest([]Reach{c.best, c.lesser}) != 0 {
			t.Errorf("%s: the wrong log is taken", name)
		}
	}
}
