package main

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"capline/internal/lab/functiontest"
)

var historySeeds = flag.Int("history-seeds", 3, "random histories of a matter's batches")

// A history is a matter as its batches have left it, and the jobs that have its rows.
type history struct {
	t        *testing.T
	dice     *rand.Rand
	profiles [2]person
	module   string
	parents  map[string]string
	// texts has all that each document has had, the present one last.
	texts map[string][]string
	// awaited are parents that have yet to come.
	awaited []string
	ids     int
	// uploads has each batch's job, and runs the latest run of it with the module.
	uploads, runs []string
	senders       []person
	// isWhole tells that every batch was submitted with the module, so that none lacked a member.
	isWhole bool
}

func (h *history) newID() string {
	h.ids++
	return fmt.Sprint("DOC-", h.ids)
}

func (h *history) newText() string {
	words := make([]string, 12)
	for i := range words {
		words[i] = strings.Map(func(r rune) rune { return 'a' + r%26 }, fmt.Sprintf("%x", h.dice.Uint32()))
	}
	return strings.Join(words, " ")
}

func (h *history) all() []string { return slices.Sorted(maps.Keys(h.texts)) }

func (h *history) any() string { return h.all()[h.dice.IntN(len(h.texts))] }

func (h *history) add(id, parent string) string {
	h.parents[id], h.texts[id] = parent, []string{h.newText()}
	return id
}

// under returns a parent for a document that makes no loop, or none.
func (h *history) under(id string) string {
	parent := h.any()
	for above := parent; above != ""; above = h.parents[above] {
		if above == id {
			return ""
		}
	}
	return parent
}

// change makes one, and returns its document.
func (h *history) change() string {
	id := h.any()
	switch kind := h.dice.IntN(8); {
	case kind == 0:
		return h.add(h.newID(), id)
	case kind == 1:
		h.awaited = append(h.awaited, h.newID())
		return h.add(h.newID(), h.awaited[len(h.awaited)-1])
	case kind <= 3 && len(h.awaited) > 0:
		id, h.awaited = h.awaited[0], h.awaited[1:]
		return h.add(id, []string{"", h.under(id)}[h.dice.IntN(2)])
	case kind == 4:
		h.parents[id] = []string{"", h.under(id)}[h.dice.IntN(2)]
		return id
	case kind >= 6:
		for _, id := range h.all() {
			if texts := h.texts[id]; len(texts) == 2 {
				h.texts[id] = append(texts, texts[0])
				return id
			}
		}
	}
	h.texts[id] = append(h.texts[id], h.newText())
	return id
}

func (h *history) export(ids []string) []string {
	table := "id,ParentID,text\n"
	for _, i := range h.dice.Perm(len(ids)) {
		texts := h.texts[ids[i]]
		table += fmt.Sprintf("%s,%s,%s\n", ids[i], h.parents[ids[i]], texts[len(texts)-1])
	}
	return []string{fileOf(h.t, "export.csv", table), "--family-key", "id", "--docs-per-group", "1"}
}

var sameMatterFlag = regexp.MustCompile(`--same-matter [0-9a-f]+`)

// answering runs a command, and says that the matter is the same if it is asked.
func answering(who person, args ...string) exit {
	e := who.run(args...)
	if flags := sameMatterFlag.FindAllString(e.stderr, -1); e.code == 6 && flags != nil {
		return who.run(append(args, strings.Fields(strings.Join(flags, " "))...)...)
	}
	return e
}

// submit sends some documents and a random part of the others, or all of them if that is refused.
func (h *history) submit(changed []string, bySinglesFirst bool) {
	who, share := h.profiles[h.dice.IntN(2)], h.dice.IntN(3)
	part := slices.DeleteFunc(h.all(), func(id string) bool { return !slices.Contains(changed, id) && h.dice.IntN(2) >= share })
	args := []string{"submit", "--only-new", "--cap", "100%", "--no-combine", "--large-families", "local", "--wait"}
	if !bySinglesFirst {
		args = append(args, "--function", h.module)
	}
	// Nothing else shows that a document which stands alone is a corrected one, and not another matter's.
	if slices.ContainsFunc(changed, func(id string) bool { return len(h.texts[id]) > 1 }) {
		for _, upload := range h.uploads {
			args = append(args, "--same-matter", upload)
		}
	}
	input := h.export(part)
	e := answering(who, slices.Concat(args, input)...)
	if e.code == 6 && strings.Contains(e.stderr, "lacks members") {
		input = h.export(h.all())
		e = answering(who, slices.Concat(args, input)...)
	}
	if e.code != 0 {
		h.t.Fatalf("a batch with the changes %q exits with %d: %s", changed, e.code, e.stderr)
	}
	id := strings.TrimSpace(e.stdout)
	h.uploads, h.runs, h.senders = append(h.uploads, id), append(h.runs, id), append(h.senders, who)
	if h.isWhole = h.isWhole && !bySinglesFirst; bySinglesFirst || h.dice.IntN(4) == 0 {
		h.rerun(who, input)
	}
}

func (h *history) rerun(who person, input []string) {
	last := &h.runs[len(h.runs)-1]
	e := answering(who, "rerun", *last, "--function", h.module, "--name", fmt.Sprint("again-", len(h.runs)), "--wait")
	if *last = strings.TrimSpace(e.stdout); e.code != 0 && e.code != 7 { // What was kept needs finish.
		h.t.Fatalf("a rerun exits with %d: %s", e.code, e.stderr)
	}
	if e := who.run(append([]string{"finish", *last}, input[:3]...)...); e.code != 0 && e.code != 7 {
		h.t.Fatalf("finish exits with %d: %s", e.code, e.stderr)
	}
}

// check reads some batches in one profile, and returns how many rows they have, and how many of those a problem.
func (h *history) check(want map[string]string, batches []int) (rows, problems int) {
	reader, args := h.profiles[h.dice.IntN(2)], []string{"results"}
	for _, batch := range batches {
		for _, job := range []string{h.uploads[batch], h.runs[batch]} {
			if _, err := os.Stat(reader.folder(job)); err != nil {
				must(h.t, os.CopyFS(reader.folder(job), os.DirFS(h.senders[batch].folder(job))))
			}
		}
		args = append(args, h.runs[batch])
	}
	e := reader.run(args...)
	for _, row := range tableOf(h.t, e.stdout) {
		if rows++; row[2] != "" {
			problems++
		} else if row[1] != want[row[0]] {
			h.t.Errorf("batches %v of %d give %s the sound label %q, and try gives %q", batches, len(h.runs), row[0], row[1], want[row[0]])
		}
	}
	if e.code != 7*min(problems, 1) {
		h.t.Fatalf("batches %v have %d problems, and exit with %d: %s", batches, problems, e.code, e.stderr)
	}
	return rows, problems
}

// rows returns the labels of try on the present state.
func (h *history) rows() map[string]string {
	want := map[string]string{}
	for _, row := range tableOf(h.t, h.profiles[0].ok(append([]string{"try", "--function", h.module}, h.export(h.all())...)...)) {
		want[row[0]] = row[1]
	}
	return want
}

func (h *history) checkAll(want map[string]string) {
	batches := h.dice.Perm(len(h.runs))
	if rows, problems := h.check(want, batches); rows != len(want) || h.isWhole && problems > 0 {
		h.t.Errorf("%d batches have %d rows for %d documents, and %d problems", len(batches), rows, len(want), problems)
	}
	h.check(want, batches[:1+h.dice.IntN(len(batches))])
}

func TestEveryRowOfARandomHistoryIsThatOfTryOnTheFinalStateOrHasAProblem(t *testing.T) {
	t.Parallel()
	module := fileOf(t, "whole.wasm", string(functiontest.Build(t, "capline/cmd/capline/testdata/whole")))
	for seed := range *historySeeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			p := newCluster(t)
			p.addWorkers("owner", 2)
			h := &history{t: t, dice: rand.New(rand.NewPCG(uint64(seed), 61)), module: module, parents: map[string]string{}, texts: map[string][]string{}, isWhole: true}
			h.profiles = [2]person{p, loggedIn(t, p.ok("login", "--share"))}
			for range 5 {
				h.add(h.newID(), h.add(h.newID(), ""))
			}
			h.submit(h.all(), false)
			want := h.rows()
			for range 6 {
				changed := []string{h.change(), h.change(), h.change()}
				// A batch that gives no row is refused, as is one of nothing but moves under the built-in classifier.
				if h.dice.IntN(2) == 0 || seed%3 == 2 || maps.Equal(want, h.rows()) {
					changed = append(changed, h.add(h.newID(), ""))
				}
				h.submit(changed, seed%3 == 2 && h.dice.IntN(2) == 0)
				want = h.rows()
				h.checkAll(want)
			}
		})
	}
}
