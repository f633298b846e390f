package directory

import "capline/internal/proto/layout"

// SetMemory records how much memory the ledgers have, so that a new leader knows it of one that is down.
// No command depends on it.
type SetMemory struct {
	Bytes map[layout.NodeID]int64 `json:"bytes"`
}

func (s *settings) setMemory(c *SetMemory) Outcome {
	s.Memory = c.Bytes
	return Outcome{}
}

// LedgersMemory returns what SetMemory last recorded, which is never changed in place.
func (s *settings) LedgersMemory() map[layout.NodeID]int64 { return s.Memory }
