package directory

import (
	"slices"

	"capline/internal/proto/ident"
)

// A log is unproven if nothing outside the cluster showed that it is the latest when it was mended: it caught up from the store or
// healed a mark with no witness, or its witness was empty or could not be read. A sound recovery and a rollback then look the same.
// So no shard deals until a muster has given machines their say, and the operator has vouched.

// Unproven is a leader's report of that. Term and Nonce tell one occasion from another.
type Unproven struct {
	Group ident.Shard `json:"group"`
	Term  uint64      `json:"term"`
	Nonce uint32      `json:"nonce"`
	Why   string      `json:"why"`
}

// A Proof is how far the cluster has come in answering such reports.
type Proof struct {
	// Began and Raised are the versions of the first and the last report since the proof was last complete.
	Began    uint64 `json:"began"`
	Raised   uint64 `json:"raised"`
	Why      string `json:"why"`
	Mustered bool   `json:"mustered,omitempty"`
	Vouched  bool   `json:"vouched,omitempty"`
	// Reports has each group's latest, and is never changed in place.
	Reports []report `json:"reports,omitempty"`
}

type report struct {
	Unproven
	Noted uint64 `json:"noted"`
}

// Owed reports whether shards must deal nothing.
func (p Proof) Owed() bool { return p.Raised != 0 && (!p.Mustered || !p.Vouched) }

// Has reports whether a report has been noted.
func (p Proof) Has(u Unproven) bool {
	return slices.ContainsFunc(p.Reports, func(r report) bool { return r.Unproven == u })
}

// Note takes a report, which calls for a new muster. The groups of one recovery report one by one, so the operator's
// word stands for those that come after it, until some group reports a second time.
func (p *Proof) Note(u Unproven, nextVersion func() uint64) Outcome {
	if p.Has(u) {
		return Outcome{}
	}
	version := nextVersion()
	again := slices.ContainsFunc(p.Reports, func(r report) bool { return r.Group == u.Group && r.Noted >= p.Began })
	if again || !p.Owed() {
		p.Began, p.Why, p.Vouched = version, u.Why, false
	}
	p.Raised, p.Mustered = version, false
	others := slices.DeleteFunc(slices.Clone(p.Reports), func(r report) bool { return r.Group == u.Group })
	p.Reports = append(others, report{u, version})
	return Outcome{}
}

// NoteMustered tells that every shard's muster for the report of a version has heard enough, or has waited its time.
func (p *Proof) NoteMustered(raised uint64, nextVersion func() uint64) Outcome {
	if raised == p.Raised && !p.Mustered {
		p.Mustered = true
		nextVersion()
	}
	return Outcome{}
}
