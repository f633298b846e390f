package directory

import "capline/internal/ident"

// NextShard returns the shard that a job would go to now, or zero if none is ready.
func (s *State) NextShard() ident.Shard { return s.roomiest() }
