package directory

import "capline/internal/proto/ident"

// An incarnation is this directory's place in the cluster's history: its life, its epochs, and how far its restore has come.
type incarnation struct {
	incarnationUses

	// Life is higher than that of every earlier incarnation. Begun tells that it is this one's own: see life.go.
	Life  uint32
	Begun bool
	// Rebuffed tells that a restored directory found earlier ledgers running, and so never begins.
	Rebuffed bool
	// Ended is Begin's.
	Ended []ident.Hash
	// Inheriting holds from a restore until the earlier history has been read, which version Inherited completed.
	Inheriting bool
	Inherited  uint64
	// Waived tells, while Inheriting, that the operator has given up whatever the blob store has lost.
	Waived bool
	// Brought is what the last restore's backup had.
	Brought Brought
	// LastWaived is the version at which the last such restore opened. A job from before it may have had runs that are forgotten.
	LastWaived uint64
	// RolledBack is the version at which the cluster stopped for a rollback, until it is restored.
	RolledBack uint64
	// Epochs are never changed in place: see history.go.
	Epochs []epoch
	// Superseded lists the earlier incarnations that had job keys or marks when this one opened.
	Superseded []ident.Hash
	// Restated is the version at which a restore found a shard that knew more than this directory.
	Restated   uint64
	WrittenOff WrittenOff
}

// A restore branches history, and two branches' counts of changes say nothing of which came later. So each incarnation
// takes a life that is higher than any before it, and counts its versions from that life's first. Of two rulings, in
// whichever backups or pieces of the register, the later then has the higher version.

const lifeShift = 32

// HasBegun reports whether this incarnation has its life.
func (s *incarnation) HasBegun() bool { return s.Begun }

// EndedIncarnations returns Begin's Ended.
func (s *incarnation) EndedIncarnations() []ident.Hash { return s.Ended }

// WasRebuffed reports whether the directory must never begin.
func (s *incarnation) WasRebuffed() bool { return s.Rebuffed }

// HasSavedLife reports whether the blob store has what the life began with.
func (s *incarnation) HasSavedLife() bool { return s.Begun && s.Registered >= s.firstVersion() }

// CurrentLife is this incarnation's once it HasBegun. Until then it is the latest that the directory has heard of.
func (s *incarnation) CurrentLife() uint32 {
	if s.Begun {
		return s.Life
	}
	return max(s.Life, uint32(s.Latest>>lifeShift))
}

// FirstVersion returns the one that a life counts from.
func FirstVersion(life uint32) uint64 { return uint64(life) << lifeShift }

func (s *incarnation) firstVersion() uint64 { return FirstVersion(s.Life) }

// renews reports whether a command that asks for what is so already gives that ruling a new version. Another branch may
// have ruled otherwise since, even during this life. A replay has not seen the ruling that it made, and leaves it alone.
func (s *incarnation) renews(ruling, seen uint64) bool {
	return s.Begun && (ruling <= seen || ruling < s.firstVersion())
}

// AwaitsRegister reports whether the directory comes from a backup and may still lack what was decided after it.
// Until then it cannot tell who may call it.
func (s *incarnation) AwaitsRegister() bool { return s.Inheriting }

// SupersededIncarnations lists those whose job keys this one is to destroy.
func (s *incarnation) SupersededIncarnations() []ident.Hash { return s.Superseded }

// ExpectedRegister is for a directory that AwaitsRegister.
func (s *incarnation) ExpectedRegister() Expected {
	return Expected{s.Registered, s.Waived, s.Brought}
}

// Closed reports whether a restored directory has yet to read the earlier history, or to save what it made of it.
func (s *incarnation) Closed() bool { return s.Inheriting || s.Life > 0 && s.Registered < s.Inherited }

// LastInheriting returns the version that a shard must have applied to know all that came before the last restore.
func (s *incarnation) LastInheriting() uint64 { return s.Inherited }

// HasLostHistory reports whether numbers may have been given of which neither the directory nor the store has a record.
func (s *incarnation) HasLostHistory() bool { return s.WrittenOff.Runs > 0 || s.LastWaived > 0 }

// MayHaveRead is false if none of the enrollments of some whole owners has read an archived job.
func (s *incarnation) MayHaveRead(j *Job, enrollments []ident.Enrollment) bool {
	return mayHaveRead(j, enrollments, s.Inherited)
}

// WaiveRegister lets a restored directory open with whatever is left of the earlier history, even if that is nothing.
func (s *incarnation) WaiveRegister() { s.Waived = true }
