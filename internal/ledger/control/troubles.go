package control

import (
	"slices"

	"capline/internal/ledger/follow"
)

// ClosedWords say what Closed means.
const ClosedWords = "the cluster was restored from a backup, and takes no call until it has read from the blob store what was decided since, and saved that again"

// Closed reports whether this node's replica of the directory, if it has one, waits for the end of a restore.
func (s *Server) Closed() bool {
	d := s.hosted.Local()
	return d != nil && d.Closed()
}

// Troubles says what is wrong with the cluster that only a group's leader can know.
func (s *Server) Troubles() []string {
	troubles := s.feed.Troubles()
	d, err := s.hosted.Leading()
	if err != nil {
		return troubles
	}
	if s.RolledBack() {
		troubles = append(troubles, s.verdictWords())
	}
	if s.Closed() {
		troubles = append(troubles, ClosedWords)
	} else if !d.Saving() {
		troubles = append(troubles, "the cluster has just started, and acknowledges no decision until it has seen that no earlier ledgers use its blob store")
	}
	return slices.Concat(troubles, follow.ProofTroubles(d), doubtTroubles(d), s.Room.Overfull())
}

// RegisterProblem says why this node, as the directory's leader, cannot use the register. It is empty while all is well.
func (s *Server) RegisterProblem() string {
	if d := s.hosted.Local(); d != nil {
		return d.Problem()
	}
	return ""
}

// RolledBackWords say what RolledBack means, and what to do.
const RolledBackWords = "the cluster was rolled back, ledgers and blob store together: a machine has proved that they lack what they once confirmed, or a former witness or one of their logs has. " +
	"If you have their latest disks and store, put those back. Otherwise run `capline backup` with --config, stop the ledgers and run `capline restore`, " +
	"which ends the running jobs. Then give all tags again, and only after that repeat the merges, suspensions, revocations and deletions that were lost, and tell customers"

// RolledBack reports whether this node's replica of the directory, if it has one, has that verdict.
func (s *Server) RolledBack() bool {
	d := s.hosted.Local()
	return d != nil && d.RolledBack()
}
