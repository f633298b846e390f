package control

import "capline/internal/ledger/directory"

// ClosedWords say what Closed means.
const ClosedWords = "the cluster was restored from a backup, and takes no call until it has read from the blob store what was decided since, and saved that again"

// Closed reports whether this node's replica of the directory, if it has one, waits for the end of a restore.
func (s *Server) Closed() (closed bool) {
	if d := s.directory.Load(); d != nil {
		d.inspect(func(state *directory.State) { closed = state.Closed() })
	}
	return closed
}

// Troubles says what is wrong with the cluster that only the directory's leader can know.
func (s *Server) Troubles() (troubles []string) {
	d, err := s.leadingDirectory()
	if err != nil {
		return nil
	}
	if s.Closed() {
		troubles = append(troubles, ClosedWords)
	} else if !d.saving() {
		troubles = append(troubles, "the cluster has just started, and acknowledges no decision until it has seen that no earlier ledgers use its blob store, and saved its register")
	}
	if overfull := d.overfull.Load(); overfull != nil {
		troubles = append(troubles, *overfull...)
	}
	return troubles
}
