package matter

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/zeebo/xxh3"

	"capline/internal/base/must"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

// A doc's parent is zero if it has none.
type doc struct{ text, parent int }

// A table of docs by their IDs, which the tests divide into families in their own way.
type docs map[int]doc

func (d docs) topOf(id int) int {
	for d[id].parent != 0 {
		id = d[id].parent
	}
	return id
}

func (d docs) familyOf(id int) docs {
	family := docs{}
	for other, member := range d {
		if d.topOf(other) == d.topOf(id) {
			family[other] = doc{text: member.text}
		}
	}
	return family
}

func digest(number int) uint64 {
	if number == 0 {
		return 0
	}
	return xxh3.HashString(fmt.Sprint(number))
}

type input struct {
	docs
	ids      []int
	families [][]uint32
}

func (in input) Digests(row uint32) (id, text uint64) {
	return digest(in.ids[row]), digest(in.docs[in.ids[row]].text)
}
func (in input) Within(uint32) uint64        { return 0 }
func (in input) IsUnreadable(uint32) bool    { return false }
func (in input) CountFamilies() int          { return len(in.families) }
func (in input) Members(family int) []uint32 { return in.families[family] }

func batchOf(d docs) (*Batch, input) {
	in, kin, places := input{docs: d, ids: slices.Sorted(maps.Keys(d))}, Kin{}, map[int]int{}
	for row, id := range in.ids {
		if _, found := places[d.topOf(id)]; !found {
			places[d.topOf(id)], in.families = len(places), append(in.families, nil)
		}
		family := &in.families[places[d.topOf(id)]]
		*family = append(*family, uint32(row))
		kin = Kin{append(kin.Names, digest(id)), append(kin.Ties, digest(d[id].parent)), append(kin.Heads, true)}
	}
	return NewBatch(in, kin, Header{SeesFamilies: true}), in
}

// recordOf is that of a job which ran every document.
func recordOf(b *Batch, number int, same ...ident.Job) Record {
	r := b.Record()
	families := r.Families
	r.Job, r.Same, r.InList = ident.Job{byte(number)}, same, true
	r.Families = func(visit func([]Row)) error {
		return families(func(family []Row) {
			for i := range family {
				family[i].Role = Sent
			}
			visit(family)
		})
	}
	return r
}

func noneIsVoid(Record) (bool, error) { return false, nil }

func TestTheFoldAgreesWithATableOfTheMatter(t *testing.T) {
	const ids = 14
	for seed := range uint64(300) {
		dice, state, lastRun := rand.New(rand.NewPCG(seed, 1)), docs{}, map[int]docs{}
		var records []Record
		var inputs []docs
		for number := 1; number <= 6; number++ {
			given := docs{}
			for id := 1; id <= ids; id++ {
				if old, isKnown := state[id]; dice.IntN(2) == 0 {
					continue
				} else if given[id] = old; !isKnown || dice.IntN(4) == 0 {
					given[id] = doc{100*id + dice.IntN(2), dice.IntN(2) * dice.IntN(id)}
				}
			}
			before := maps.Clone(state)
			maps.Copy(state, given)
			b, in := batchOf(given)
			links := must.Get(b.Link(records, Answers{Same: []ident.Job{{1}}}, noneIsVoid))
			s := must.Get(b.Judge(links))
			for row, id := range in.ids {
				old, isKnown := before[id]
				for mark, want := range map[Mark]bool{
					Changed: isKnown && old.text != given[id].text,
					Moved:   isKnown && old.parent != given[id].parent,
					Made:    maps.Equal(lastRun[id], given.familyOf(id)),
					Partial: !maps.Equal(state.familyOf(id), given.familyOf(id)),
					Torn: isKnown && old.parent != given[id].parent &&
						slices.ContainsFunc(slices.Concat(slices.Collect(maps.Keys(before.familyOf(id))), slices.Collect(maps.Keys(state.familyOf(id)))), func(id int) bool { return given[id] == doc{} }),
				} {
					if s.Has(uint32(row), mark) != want {
						t.Fatalf("seed %d: after %v, mark %b of document %d in %v should be %v", seed, before, mark, id, given, want)
					}
				}
				lastRun[id] = given.familyOf(id)
			}
			records, inputs = append(records, recordOf(b, number, ident.Job{1})), append(inputs, given)
		}
		present := must.Get(Fold(records))
		for i, given := range inputs {
			outdated := must.Get(present.Outdated(records[i], true))
			for id := range given {
				if want := !maps.Equal(given.familyOf(id), state.familyOf(id)); outdated[digest(id)] != want {
					t.Fatalf("seed %d: whether document %d of %v is outdated in %v should be %v", seed, id, given, state, want)
				}
			}
		}
	}
}

func TestABatchIsLinkedByItsRowsOrByAnAnswerAndOtherwiseAskedAbout(t *testing.T) {
	first, _ := batchOf(docs{1: {101, 0}, 2: {102, 1}, 3: {103, 0}, 4: {0, 0}})
	second, _ := batchOf(docs{5: {105, 0}})
	records := []Record{recordOf(first, 1), recordOf(second, 2, ident.Job{1})}
	for name, c := range map[string]struct {
		docs
		said          Answers
		linked, asked bool
	}{
		"a row of any batch":           {docs: docs{5: {105, 0}, 6: {106, 1}}, linked: true},
		"a new member alone":           {docs: docs{6: {106, 1}}, asked: true},
		"an answer for any batch":      {docs: docs{6: {106, 1}}, said: Answers{Same: []ident.Job{{2}}}, linked: true},
		"another matter's":             {docs: docs{5: {105, 0}, 6: {106, 1}}, said: Answers{Other: []ident.Job{{1}}}},
		"every member changed":         {docs: docs{1: {201, 0}, 2: {202, 1}}, asked: true},
		"a blank row":                  {docs: docs{4: {0, 0}, 6: {106, 1}}, asked: true},
		"a placeholder among others":   {docs: docs{1: {201, 0}, 2: {202, 0}, 3: {103, 0}}, asked: true},
		"only IDs that are in no kin":  {docs: docs{3: {203, 0}, 5: {205, 0}}},
		"a family renumbered, whole":   {docs: docs{11: {101, 1}, 12: {102, 1}, 13: {113, 1}}},
		"a family renumbered, in part": {docs: docs{11: {101, 1}, 13: {113, 1}}, asked: true},
		"one text under a new ID":      {docs: docs{13: {103, 3}}, asked: true},
	} {
		b, _ := batchOf(c.docs)
		links := must.Get(b.Link(records, c.said, noneIsVoid))
		if (len(links.Matter) == 2) != c.linked || (len(links.Collisions) == 1) != c.asked {
			t.Errorf("%s: %d records are linked, and %d asked about", name, len(links.Matter), len(links.Collisions))
		}
	}
	b, _ := batchOf(docs{6: {106, 1}})
	if links := must.Get(b.Link(records, Answers{}, func(Record) (bool, error) { return true, nil })); len(links.Collisions) > 0 {
		t.Error("a batch that was taken back is asked about")
	}
}

func TestFamiliesOfOneNameThatTheInputKeepsApartStayApart(t *testing.T) {
	in := input{docs{1: {text: 1}, 2: {text: 2}, 3: {text: 3}, 4: {text: 4}}, []int{1, 2, 3, 4}, [][]uint32{{0, 1}, {2, 3}}}
	kin := Kin{[]uint64{digest(1), digest(2), digest(3), digest(4)}, slices.Repeat([]uint64{digest(7)}, 4), make([]bool, 4)}
	r := recordOf(NewBatch(in, kin, Header{}), 1)
	if outdated := must.Get(must.Get(Fold([]Record{r})).Outdated(r, true)); len(outdated) > 0 {
		t.Errorf("%d rows of a matter's only batch are outdated", len(outdated))
	}
}

func TestAListHasNoDigestThatIsNotKeyed(t *testing.T) {
	b, _ := batchOf(docs{1: {101, 0}, 2: {102, 1}})
	section, stored := must.Get(recordOf(b, 1).Section()), map[string]bool{}
	for key := range byte(2) {
		var out bytes.Buffer
		size, write := section(api.Secret{key})
		if err := write(&out); err != nil || out.Len() != size {
			t.Fatalf("it wrote %d bytes of %d: %v", out.Len(), size, err)
		}
		_, families, _ := bytes.Cut(out.Bytes(), []byte("\n"))
		stored[string(families[1:9])] = true
	}
	if len(stored) != 2 {
		t.Error("two keys give one digest")
	}
}

func BenchmarkJudgingAGrowingExport(b *testing.B) {
	d := docs{}
	for id := 1; id <= 300_000; id++ {
		d[id] = doc{id, id - 1 - (id-1)%3 + 1}
		if id%3 == 1 {
			d[id] = doc{id, 0}
		}
	}
	batch, in := batchOf(d)
	digests := make([][2]uint64, len(in.ids))
	for row := range digests {
		digests[row][0], digests[row][1] = in.Digests(uint32(row))
	}
	batch.in = digested{in, digests}
	spool := &Spool{Dir: b.TempDir()}
	defer spool.Close()
	records := []Record{must.Get(spool.Hold(recordOf(batch, 1)))}
	for b.Loop() {
		must.Get(batch.Judge(must.Get(batch.Link(records, Answers{}, noneIsVoid))))
	}
}

type digested struct {
	input
	digests [][2]uint64
}

func (d digested) Digests(row uint32) (id, text uint64) { return d.digests[row][0], d.digests[row][1] }
