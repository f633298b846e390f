package layout

import (
	"cmp"
	"fmt"
)

// A Witness is a choice of the second store that keeps the marks. The zero value means that there has been none.
type Witness struct {
	// Number rises with every change.
	Number uint32 `json:"number"`
	// Location is empty if the cluster has no witness.
	Location string `json:"location,omitempty"`
	// Unreleased has the former witnesses that have yet to be told that they were left.
	Unreleased []string `json:"unreleased,omitempty"`
	// Problem says why the choice does not suit the ledgers' hosts.
	Problem string `json:"problem,omitempty"`
}

// Witness returns the latest choice that any ledger knows of.
func (h Health) Witness() (latest Witness) {
	for _, node := range h.Nodes {
		if node.Error == "" && node.Witness.Number >= latest.Number {
			latest = node.Witness
		}
	}
	return latest
}

// HasTakenUpWitness reports whether a group's leader commits under the latest choice.
func (h Health) HasTakenUpWitness(group Group) bool {
	lead, led := h.lead(group.ID)
	return led && lead.Witness == h.Witness().Number
}

func (h Health) witnessProblems() (problems []string) {
	latest, answered := h.Witness(), false
	for _, node := range h.Nodes {
		answered = answered || node.Error == ""
		if node.Error == "" && node.Witness.Number < latest.Number {
			problems = append(problems, fmt.Sprintf("ledger %d has yet to learn that the witness has changed", node.ID))
		}
	}
	switch {
	case answered && h.SawWitness.Number > latest.Number:
		problems = append(problems, fmt.Sprintf("the ledgers and their blob store have forgotten that you chose the witness %[1]s, so they were rolled back or restored since. "+
			"Unless you restored them, stop them. `capline cluster witness %[1]s` chooses it again", cmp.Or(h.SawWitness.Location, "none")))
	case latest.Problem != "":
		problems = append(problems, latest.Problem)
	}
	return problems
}
