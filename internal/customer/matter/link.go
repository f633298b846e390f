package matter

import (
	"slices"

	"capline/internal/proto/ident"
)

// Divide returns the records of each matter, which stay in their order. links gives the jobs that a record is of one matter with.
func Divide(records []Record, links func(Record) []ident.Job) (matters [][]Record) {
	numbers := map[ident.Job]uint32{}
	for _, r := range records {
		for _, job := range append([]ident.Job{r.Job}, links(r)...) { // One with no record still joins those that name it.
			if _, found := numbers[job]; !found {
				numbers[job] = uint32(len(numbers))
			}
		}
	}
	linked, named := newSets(len(numbers)), map[string]ident.Job{}
	for _, r := range records {
		if last, found := named[r.Name]; found && r.Name != "" { // Batches that open at once do not name each other.
			linked.join(numbers[r.Job], numbers[last])
		}
		named[r.Name] = r.Job
		for _, job := range links(r) {
			linked.join(numbers[r.Job], numbers[job])
		}
	}
	places := map[uint32]int{}
	for _, r := range records {
		top := linked.top(numbers[r.Job])
		if _, found := places[top]; !found {
			places[top], matters = len(matters), append(matters, nil)
		}
		matters[places[top]] = append(matters[places[top]], r)
	}
	return matters
}

// Has reports whether a job is of a matter, with a record or without.
func Has(matter []Record, job ident.Job) bool {
	return slices.ContainsFunc(matter, func(r Record) bool { return r.Job == job || slices.Contains(r.Same, job) })
}

// Answers are the jobs that the customer has said to be of a batch's matter, or of another. Any job stands for all of its own matter.
type Answers struct{ Same, Other []ident.Job }

// A Collision is a family that a batch would share with an earlier job, if they were of one matter.
type Collision struct {
	Job ident.Job
	// Row is one of the batch's in that family.
	Row uint32
	// Matters tells that some row depends on the answer: one of the batch's, or an earlier one to whose family it may add.
	Matters bool
}

// Links are how a batch relates to earlier ones.
type Links struct {
	// Matter has the records of its own, oldest first. Others has those of other matters that have some of its rows.
	Matter, Others []Record
	// Latest has the last job of each matter that the batch joins.
	Latest []ident.Job
	// Collisions has one for each matter about which nothing is known.
	Collisions []Collision
}

// Link finds a batch's matter among records, which are oldest first. That is each matter that the customer names,
// and each with which it shares documents exactly, unless it gives most of the shared IDs to other texts.
// It passes over the jobs that isVoid takes, and asks that only of those which have to do with the batch.
func (b *Batch) Link(records []Record, said Answers, isVoid func(Record) (bool, error)) (links Links, _ error) {
	isOwn := map[ident.Job]bool{}
	for _, matter := range Divide(records, func(r Record) []ident.Job { return r.Same }) {
		isNamed := func(jobs []ident.Job) bool {
			return slices.ContainsFunc(jobs, func(job ident.Job) bool { return Has(matter, job) })
		}
		c, err := b.compareAll(matter, isVoid)
		switch {
		case err != nil:
			return links, err
		case isNamed(said.Same), !isNamed(said.Other) && c.same > 0 && c.same >= c.changed:
			for _, r := range c.live {
				isOwn[r.Job] = true
			}
			if len(c.live) > 0 {
				links.Latest = append(links.Latest, c.live[len(c.live)-1].Job)
			}
			continue
		case c.collision != nil && !isNamed(said.Other):
			c.collision.Matters = b.dependsOn(c.live...)
			links.Collisions = append(links.Collisions, *c.collision)
		}
		if c.same > 0 {
			links.Others = append(links.Others, c.live...)
		}
	}
	links.Matter = slices.DeleteFunc(slices.Clone(records), func(r Record) bool { return !isOwn[r.Job] })
	return links, nil
}

// dependsOn reports whether any row depends on a family that the batch shares with some records.
func (b *Batch) dependsOn(records ...Record) bool {
	return b.NeedsFamilies() || !b.NoTies && slices.ContainsFunc(records, Record.NeedsFamilies)
}

// Collides reports whether a row could depend on a record that the batch was not judged by.
func (b *Batch) Collides(r Record) (bool, error) {
	if !b.dependsOn(r) {
		return false, nil
	}
	c, err := b.compare(r)
	return c.collision != nil, err
}

// Replaces reports whether the batch has another text under any of a record's IDs.
func (b *Batch) Replaces(r Record) (bool, error) {
	c, err := b.compare(r)
	return c.changed > 0, err
}

// A contact is what a batch has in common with some records.
type contact struct {
	// same counts the IDs that have the same text in both, unless that is blank, and changed those that have another.
	same, changed int
	collision     *Collision
	// live are the records that count.
	live []Record
}

func (b *Batch) compareAll(matter []Record, isVoid func(Record) (bool, error)) (all contact, _ error) {
	contacts, isRelated := make([]contact, len(matter)), b.Name != "" && b.Name == NameOf(matter)
	for i, r := range matter {
		c, err := b.compare(r)
		if err != nil {
			return all, err
		}
		contacts[i], isRelated = c, isRelated || c.same+c.changed > 0 || c.collision != nil
	}
	for i, r := range matter {
		if isRelated {
			if void, err := isVoid(r); err != nil {
				return all, err
			} else if void {
				continue
			}
		}
		all.same, all.changed, all.live = all.same+contacts[i].same, all.changed+contacts[i].changed, append(all.live, r)
		if contacts[i].collision != nil {
			all.collision = contacts[i].collision
		}
	}
	return all, nil
}

func (b *Batch) compare(r Record) (c contact, _ error) {
	b.prepare()
	texts := &textSearch{Batch: b}
	// A renumbered export has whole families under new IDs, and lacks nothing. One text alone shows no such thing.
	var renumbered *Collision
	moved := 0
	err := r.Families(func(family []Row) {
		met, hasMet, hasID := uint32(0), false, false
		note := func(row uint32) { met, hasMet = row, true }
		for _, member := range family {
			row, found := b.byID.find(member.ID)
			switch {
			case !found:
			case b.contentOf(row) != member.content():
				c.changed++
			case member.Text != 0:
				c.same, hasID = c.same+1, true
			}
			if c.collision != nil {
				continue
			} else if found && len(family)+len(b.membersWith(row)) > 2 {
				note(row)
			}
			b.meet(member, func(other uint32) {
				if !found || other != row {
					note(other)
				}
			})
		}
		if !hasMet && c.collision == nil {
			met, hasMet = texts.findMost(family)
		}
		switch {
		case !hasMet, b.versions[b.familyOf[met]] == versionOf(family):
		case hasID || !texts.hasAll(met, family):
			c.collision = &Collision{Job: r.Job, Row: met}
		default:
			renumbered, moved = &Collision{Job: r.Job, Row: met}, moved+len(family)
		}
	})
	if c.collision == nil && moved == 1 {
		c.collision = renumbered
	}
	return c, err
}

// LinkFolders gives a record that was made from a folder, and names no other, the earlier ones that have rows of what it ran beside its families.
func LinkFolders(records []Record) error {
	for i, later := range records {
		if later.InList || len(later.Same) > 0 {
			continue
		}
		beside := map[version]bool{}
		err := later.eachRow(func(r Row, _ version) {
			if r.Role == Beside && r.Text != 0 {
				beside[versionOfOne(r.ID, r.Text)] = true
			}
		})
		for _, earlier := range records[:i] {
			if err != nil || len(beside) == 0 {
				break
			}
			shares := false
			err = earlier.eachRow(func(r Row, _ version) { shares = shares || r.Role >= Kept && beside[versionOfOne(r.ID, r.Text)] })
			if shares {
				records[i].Same = append(records[i].Same, earlier.Job)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}
