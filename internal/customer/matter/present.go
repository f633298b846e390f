package matter

import (
	"slices"

	"capline/internal/proto/ident"
)

// Present is a matter as its records have left it. It takes about 70 bytes a document.
type Present struct {
	rows  map[uint64]uint32
	texts []uint64
	// versions has that of each document's family.
	versions []version
	// gone has the IDs of the attachments that their mails have no more.
	gone map[uint64]bool
	// placings has each document's, and jobs that of each record.
	placings []placing
	jobs     []ident.Job
}

// A placing is the last record that said which family a document is in.
type placing struct {
	record uint32
	// wasTied tells that some record has named a parent or a family for it.
	wasTied bool
}

// Fold takes a matter's records, oldest first.
func Fold(matter []Record) (*Present, error) {
	p, kin := &Present{rows: map[uint64]uint32{}, gone: map[uint64]bool{}}, Kin{}
	mails := newMails()
	for i, record := range matter {
		p.jobs = append(p.jobs, record.Job)
		err := record.eachRow(func(r Row, _ version) {
			mails.follow(r, i)
			if record.Extracted {
				mails.see(r, i)
			}
			row, found := p.rows[r.ID]
			if !found {
				row = uint32(len(p.texts))
				p.rows[r.ID], p.texts, p.placings = row, append(p.texts, 0), append(p.placings, placing{})
				kin = Kin{append(kin.Names, 0), append(kin.Ties, 0), append(kin.Heads, false)}
			}
			p.texts[row] = r.content()
			if !found || !record.NoTies {
				kin.Names[row], kin.Ties[row], kin.Heads[row] = r.Name, r.Tie, r.Heads
				p.placings[row] = placing{uint32(i), p.placings[row].wasTied || r.Tie != 0}
			}
		})
		if err != nil {
			return nil, err
		}
	}
	for id := range mails.attachments {
		if mails.isGone(id) {
			p.gone[id], kin.Ties[p.rows[id]], kin.Heads[p.rows[id]] = true, 0, false
		}
	}
	tops := kin.index().tops()
	p.versions = make([]version, len(tops))
	for id, row := range p.rows {
		p.versions[tops[row]] += versionOfOne(id, p.texts[row])
	}
	for row, top := range tops {
		p.versions[row] = p.versions[top]
	}
	return p, nil
}

// Has reports whether the matter has a document.
func (p *Present) Has(id uint64) bool {
	_, found := p.rows[id]
	return found
}

// PlacedBy returns the job whose input last said which family a document is in, or zero. If that gave it none, hasLeft tells that it
// has left one. Otherwise it may be a parent, whose children that input lacked.
func (p *Present) PlacedBy(id uint64) (job ident.Job, hasLeft bool) {
	row, found := p.rows[id]
	if !found {
		return job, false
	}
	return p.jobs[p.placings[row].record], p.placings[row].wasTied
}

// IsGone reports whether a document is an attachment that its mail has no more.
func (p *Present) IsGone(id uint64) bool { return p.gone[id] }

// Wanted is the Given of a row that holds for a document as it is now.
func (p *Present) Wanted(id uint64) uint64 { return uint64(versionOfOne(id, p.texts[p.rows[id]])) }

// Outdated returns the IDs of the documents that a job of the matter ran with a text that they no longer have.
// With byFamily, it also has those that it ran with other members, or other texts of those, than their families have now.
func (p *Present) Outdated(r Record, byFamily bool) (map[uint64]bool, error) {
	outdated := map[uint64]bool{}
	return outdated, r.eachRow(func(member Row, made version) {
		row := p.rows[member.ID]
		if member.Role != Left && (p.gone[member.ID] || p.texts[row] != member.content() || byFamily && !r.Alone && p.versions[row] != made) {
			outdated[member.ID] = true
		}
	})
}

// RunAgain is Outdated for a job of the matter that has no record. It returns the IDs that a later one ran beside their families.
func RunAgain(matter []Record, job ident.Job) (map[uint64]bool, error) {
	again := map[uint64]bool{}
	for _, record := range matter {
		if !slices.Contains(record.Same, job) {
			continue
		}
		if err := record.eachRow(func(r Row, _ version) {
			if r.Role == Beside {
				again[r.ID] = true
			}
		}); err != nil {
			return nil, err
		}
	}
	return again, nil
}

// Replaced returns for each of some records, which are oldest first, the IDs whose rows a later one has made anew.
// Unless an ID is known to mean one document, one that was only sent again, just as it was, keeps both rows.
func Replaced(records []Record, oneEach bool) (map[ident.Job]map[uint64]bool, error) {
	type made struct {
		version version
		record  uint32
	}
	replaced, last := map[ident.Job]map[uint64]bool{}, map[uint64]made{}
	if len(records) < 2 {
		return replaced, nil
	}
	for i, record := range records {
		replaced[record.Job] = map[uint64]bool{}
		err := record.eachRow(func(r Row, v version) {
			if r.Role < Kept {
				return
			}
			if earlier, found := last[r.ID]; found && int(earlier.record) != i && (oneEach || r.Role == Kept || v != earlier.version) {
				replaced[records[earlier.record].Job][r.ID] = true
			}
			last[r.ID] = made{v, uint32(i)}
		})
		if err != nil {
			return nil, err
		}
	}
	return replaced, nil
}
