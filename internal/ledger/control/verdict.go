package control

import (
	"cmp"

	"capline/internal/base/words"
)

// Whoever is told the verdict on a rollback takes it that no key leaves any more. So the directory's leader tells it only once that is so.

// stoppingWords is empty once it may.
func (s *Server) stoppingWords() string {
	if unstopped := s.feed.Unstopped(); len(unstopped) > 0 {
		return "the cluster is stopping, to be safe, and says why once these shards have stopped too: " + words.List(unstopped)
	}
	return ""
}

func (s *Server) verdictWords() string { return cmp.Or(s.stoppingWords(), RolledBackWords) }
