package directory

import (
	"bytes"
	"slices"

	"capline/internal/proto/ident"
)

// Lists of sent documents go back with the store, so each customer is stopped once after each such loss.

func (s *inquests) noteListsLost(version uint64) {
	if version > s.ListsLost {
		s.ListsLost, s.Warned = version, nil
	}
}

// LastLoss returns the version at which the store was last found, or suspected, to have gone back, or zero.
func (s *inquests) LastLoss() uint64 { return s.ListsLost }

// MustWarn reports whether a customer has yet to be told that the store may have lost lists of its uploads.
func (s *inquests) MustWarn(customer uint32) bool {
	return s.ListsLost > 0 && !slices.Contains(s.Warned, customer)
}

func (s *inquests) warn(customer uint32) Outcome {
	if s.MustWarn(customer) && s.account(Customer, customer) != nil {
		s.Noting = s.nextVersion()
		s.Warned, s.Warning = append(slices.Clip(s.Warned), customer), s.Noting
	}
	return Outcome{}
}

func (h *History) addStops(other History) {
	if other.ListsLost > h.ListsLost {
		h.ListsLost, h.Warned = other.ListsLost, nil
	}
	if other.ListsLost == h.ListsLost && len(other.Warned) > 0 {
		all := slices.Concat(h.Warned, other.Warned)
		slices.SortFunc(all, func(a, b ident.Hash) int { return bytes.Compare(a[:], b[:]) })
		h.Warned = slices.Compact(all)
	}
}

func (s *inquests) inheritStops(history History) {
	s.noteListsLost(history.ListsLost)
	if s.ListsLost != history.ListsLost {
		return
	}
	for _, first := range history.Warned {
		if ref := s.byHash[first]; ref.role == Customer {
			s.warn(ref.id)
		}
	}
}

// SuspectsLists reports whether a restore has neither a witness's word for its store, nor the operator's, nor machines',
// and customers have yet to be stopped for that.
func (s *inquests) SuspectsLists() bool {
	return s.Inquiry.AwaitsMachines() && s.ListsLost <= s.Inherited
}

// suspectLists assumes the worst for a customer who has come before any such word.
func (s *inquests) suspectLists() Outcome {
	if s.SuspectsLists() {
		s.Noting = s.nextVersion()
		s.noteListsLost(s.Noting)
	}
	return Outcome{}
}
