package directory

// versions numbers the changes, and keeps the last of each kind that someone may wait for.
type versions struct {
	Latest uint64
	// Pressing is the last version that someone waits for shards to apply. Presence may lag, but not this.
	Pressing uint64
	// Barring and Attending are the last versions that changed a standing or tags, and a presence.
	Barring   uint64
	Attending uint64
	// Reissuing is the last version that replaced a token, and Registered the last whose facts the blob store has.
	Reissuing  uint64
	Registered uint64
	// Noting is the last version that changed a job or a quota, which a restore must keep.
	Noting uint64
	// Logged tells that the blob store has this incarnation's log, so that Registered keeps up with every command.
	Logged bool
	recent recent
}

// LastEnding returns the last version at which a token may have stopped working.
func (s *versions) LastEnding() uint64 { return min(s.Latest, max(s.Barring, s.Reissuing)) }

// LastPressing returns the last version that shards should hear of at once.
func (s *versions) LastPressing() uint64 { return s.Pressing }

// LastSaved returns the version up to which a restore can forget no fact.
func (s *versions) LastSaved() uint64 { return s.Registered }

// IsLogged reports whether the blob store has every command that is committed.
func (s *versions) IsLogged() bool { return s.Logged }

// LastBarring returns the last version that changed a standing.
func (s *versions) LastBarring() uint64 { return s.Barring }

// Version counts the changes so far.
func (s *versions) Version() uint64 { return s.Latest }

func (s *versions) nextVersion() uint64 {
	s.Latest++
	return s.Latest
}

func (s *versions) nextPressingVersion() uint64 {
	s.Pressing = s.nextVersion()
	return s.Pressing
}
