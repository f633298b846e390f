package control

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"capline/internal/ledger/directory"
)

// ClosedWords say what Closed means.
const ClosedWords = "the cluster was restored from a backup, and takes no call until it has read from the blob store what was decided since, and saved that again"

// Closed reports whether this node's replica of the directory, if it has one, waits for the end of a restore.
func (s *Server) Closed() (closed bool) {
	if d := s.directory.Load(); d != nil {
		d.inspect(func(state *directory.State) { closed = state.Closed() })
	}
	return closed
}

// A shard follows the directory twice a second. That takes a quorum and the mark of each, and all that the shard's log was given
// before, so it shows that both work.
const followsWithin = 10 * time.Second

// followed says when a shard last followed the directory, and why the last try since then failed, if it has ended.
type followed struct {
	at      time.Time
	failure error
}

// Troubles says what is wrong with the cluster that only a group's leader can know.
func (s *Server) Troubles() (troubles []string) {
	for id, value := range s.followed.Range {
		if last := value.(followed); time.Since(last.at) >= followsWithin {
			troubles = append(troubles, fmt.Sprintf("shard %d has not been able to follow the directory for %.0f s: %v",
				id, time.Since(last.at).Seconds(), cmp.Or(last.failure, errors.New("its log confirms nothing"))))
		}
	}
	slices.Sort(troubles)
	d, err := s.leadingDirectory()
	if err != nil {
		return troubles
	}
	if s.RolledBack() {
		troubles = append(troubles, RolledBackWords)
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
