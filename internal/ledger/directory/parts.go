package directory

import "maps"

// A Part is one that a customer adds to the list of a job that is open. No later command admits it, and no store checks
// a token. So it counts from the command that holds it here, which stands in for the store until that has it.
type Part struct {
	// Key is its name in the blob store.
	Key    string `json:"key"`
	Sealed []byte `json:"sealed,omitempty"`
}

// HoldPart takes in a part, unless the customer has another here. Without Sealed, it lets go of one that the store has.
type HoldPart struct {
	Customer uint32 `json:"customer"`
	Part
}

func (s *listTable) holdPart(c *HoldPart) Outcome {
	held, taken := s.Parts[c.Customer]
	parts := map[uint32]Part{}
	maps.Copy(parts, s.Parts)
	switch {
	case len(c.Sealed) == 0 && held.Key == c.Key:
		delete(parts, c.Customer)
	case len(c.Sealed) == 0:
	case taken:
		return refuse(ErrConflict, "another part of a list is being stored")
	default:
		parts[c.Customer] = c.Part
	}
	s.Parts = parts
	return Outcome{}
}

// HeldPart is zero unless the customer has a part that the store may lack.
func (s *listTable) HeldPart(customer uint32) Part { return s.Parts[customer] }
