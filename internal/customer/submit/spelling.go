package submit

import (
	"capline/internal/customer/intake"
	"capline/internal/customer/jobdir"
)

// spellsIDsAs reports whether a job that was given just an input's documents gives their IDs back as the input has them.
// The record knows an ID whatever its type and the spaces around it, but the customer's own tables do not.
func spellsIDsAs(in *intake.Input, local *jobdir.Job) (bool, error) {
	if own, isKnown := local.Reading().KnownIDType(); isKnown && (own == 0) != (in.IDType == 0) {
		return false, nil
	}
	hasID, err := in.GivenIDs()
	if err != nil {
		return false, err
	}
	for id, err := range local.Contents().IDs() {
		if err != nil || !hasID(id) {
			return false, err
		}
	}
	kept, err := local.Contents().KeptIDs()
	for _, ids := range kept {
		for _, id := range ids {
			if !hasID(id) {
				return false, nil
			}
		}
	}
	return true, err
}
