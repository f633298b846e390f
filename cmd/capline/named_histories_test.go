package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"capline/internal/lab/functiontest"
)

var namedSeeds = flag.Int("named-seeds", 1, "random histories of two matters that have names")

// A namedHistory is one of two matters that have the same IDs, and borrow each other's texts.
type namedHistory struct {
	*history
	name  string
	other *namedHistory
	// function has the flags of its present one, and inputs the arguments of each batch.
	function []string
	inputs   [][]string
	// sent has the texts that volunteers were given in either matter.
	sent map[string]bool
	// followed has the rows that --since has given up to cursor.
	followed map[string]string
	cursor   string
}

type batchReport struct {
	ID                string
	Documents         int
	Local             int `json:"local_documents"`
	Taken             int `json:"taken_rows"`
	Existing, Resumed bool
}

func (h *history) text(id string) string { return h.texts[id][len(h.texts[id])-1] }

// copyOne adds a document with a text of either matter, which may have other line breaks.
func (h *namedHistory) copyOne() string {
	from := []*namedHistory{h, h.other}[h.dice.IntN(2)]
	text := from.text(from.any())
	if h.dice.IntN(3) == 0 {
		text = strings.ReplaceAll(text, "\n", "\r")
	}
	id := h.add(h.newID(), []string{"", h.any()}[h.dice.IntN(2)])
	h.texts[id] = []string{text}
	return id
}

// table keeps each text's very bytes.
func (h *namedHistory) table(ids []string) []string {
	var lines []byte
	for _, i := range h.dice.Perm(len(ids)) {
		line, err := json.Marshal(map[string]string{"id": ids[i], "ParentID": h.parents[ids[i]], "text": h.text(ids[i])})
		must(h.t, err)
		lines = append(append(lines, line...), '\n')
	}
	perGroup := "1" // A function without each would see whatever else shares a group.
	if slices.Contains(h.function, "--params") {
		perGroup = "2"
	}
	return []string{fileOf(h.t, "export.jsonl", string(lines)), "--family-key", "id", "--docs-per-group", perGroup}
}

func (h *namedHistory) anyone() person { return h.profiles[h.dice.IntN(2)] }

func (h *namedHistory) submit(changed []string) {
	who, share := h.anyone(), h.dice.IntN(3)
	args := slices.Concat([]string{"submit", "--json", "--wait", "--matter", h.name, "--changed-texts", "--yes", "--cap", "100%", "--no-combine", "--large-families", "local"}, h.function)
	input := h.table(slices.DeleteFunc(h.all(), func(id string) bool { return !slices.Contains(changed, id) && h.dice.IntN(2) >= share }))
	e := who.run(slices.Concat(args, input)...)
	if e.code == 6 && strings.Contains(e.stderr, "lacks members") {
		input = h.table(h.all())
		e = who.run(slices.Concat(args, input)...)
	}
	var report batchReport
	if err := json.Unmarshal([]byte(e.stdout), &report); e.code != 0 || err != nil || report.Existing {
		h.t.Fatalf("a batch of %s with the changes %q exits with %d: %s%s", h.name, changed, e.code, e.stdout, e.stderr)
	}
	h.inputs = append(h.inputs, input[:3])
	h.shareKept(who)
	// With two owners, each is given all that is sent.
	given, now := ask[struct{ Documents []string }](who, "given", report.ID, "owner0").Documents, map[string]bool{}
	for _, id := range given {
		if text := strings.ReplaceAll(h.text(id), "\r", "\n"); h.sent[text] {
			h.t.Errorf("the text of %s in %s has had a second budget", id, h.name)
		} else {
			now[text] = true
		}
	}
	if maps.Copy(h.sent, now); len(given) != report.Documents {
		h.t.Errorf("an owner was given %d of the %d documents that were sent", len(given), report.Documents)
	}
}

func (h *namedHistory) shareKept(who person) { who.ok("deposit", h.name, "--kept-rows") }

func (h *namedHistory) rerun(function []string) {
	who := h.anyone()
	h.function = function
	var status struct{ Batches []struct{ ID string } }
	e := who.run(slices.Concat([]string{"rerun", h.name, "--wait", "--json"}, function)...)
	if err := json.Unmarshal([]byte(e.stdout), &status); e.code != 0 && e.code != 7 || err != nil || len(status.Batches) != len(h.inputs) {
		h.t.Fatalf("a rerun of %s exits with %d: %s%s", h.name, e.code, e.stdout, e.stderr)
	}
	for i, b := range status.Batches { // What was kept, and is no copy, needs finish.
		if e := who.run(append([]string{"finish", b.ID}, h.inputs[i]...)...); e.code != 0 && e.code != 7 {
			h.t.Fatalf("finish exits with %d: %s", e.code, e.stderr)
		}
	}
	h.shareKept(who)
}

func labelsOf(t *testing.T, table string, into map[string]string) map[string]string {
	for _, row := range tableOf(t, table) {
		if _, isRepeat := into[row[0]]; isRepeat || row[2] != "" {
			t.Errorf("document %s has a second row, or the problem %q", row[0], row[2])
		}
		into[row[0]] = row[1]
	}
	return into
}

func (h *namedHistory) check() {
	who := h.anyone()
	want := labelsOf(h.t, who.ok(slices.Concat([]string{"try"}, h.function, h.table(h.all()))...), map[string]string{})
	if got := labelsOf(h.t, who.ok("results", h.name), map[string]string{}); !maps.Equal(got, want) {
		h.t.Errorf("%s has the rows\n%v, and try gives\n%v", h.name, got, want)
	}
	e := who.run("results", h.name, "--since", h.cursor)
	if e.code == 7 && strings.Contains(e.stderr, "read again with --since start") {
		h.followed, e = map[string]string{}, who.exits(0, "", "results", h.name, "--since", "start")
	}
	_, cursor, _ := strings.Cut(e.stderr, "--since ")
	if h.cursor = strings.TrimSpace(cursor); e.code != 0 || !maps.Equal(labelsOf(h.t, e.stdout, h.followed), want) {
		h.t.Errorf("following %s gives\n%v, and try gives\n%v\n%s", h.name, h.followed, want, e.stderr)
	}
}

func TestARandomHistoryOfTwoMattersHasTheRowsOfTryAndSendsNoTextTwice(t *testing.T) {
	t.Parallel()
	whole := fileOf(t, "whole.wasm", string(functiontest.Build(t, "capline/cmd/capline/testdata/whole")))
	each := fileOf(t, "each.wasm", string(functiontest.Reactor(t, "capline/cmd/capline/testdata/each")))
	asking := func(question string) []string {
		return []string{"--function", each, "--params", fileOf(t, "params", question)}
	}
	for seed := range *namedSeeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			p, dice, sent := newCluster(t), rand.New(rand.NewPCG(uint64(seed), 68)), map[string]bool{}
			p.addWorkers("owner", 2)
			profiles := [2]person{p, loggedIn(t, p.ok("login", "--share"))}
			var matters [2]*namedHistory
			for i, name := range []string{"Acme v. Zenith", "20417"} {
				h := &history{t: t, dice: dice, profiles: profiles, parents: map[string]string{}, texts: map[string][]string{}}
				matters[i] = &namedHistory{history: h, name: name, function: asking("one"), sent: sent, followed: map[string]string{}, cursor: "start"}
				for range 4 {
					id := h.add(h.newID(), h.add(h.newID(), ""))
					h.texts[id][0] += "\n" + h.newText()
				}
			}
			matters[0].other, matters[1].other = matters[1], matters[0]
			matters[1].texts["DOC-1"] = slices.Clone(matters[0].texts["DOC-1"])
			if seed%2 == 0 {
				matters[1].function = []string{"--function", whole}
			}
			for _, h := range matters {
				h.submit(h.all())
			}
			for step := range 3 {
				h := matters[(step+dice.IntN(3)/2)%2]
				changed := []string{h.copyOne(), h.copyOne()}
				for range dice.IntN(3) {
					changed = append(changed, h.change())
				}
				if h.submit(changed); h.function[1] == each && dice.IntN(3) == 0 {
					h.rerun(asking(fmt.Sprint("question ", step)))
				}
				h.check()
			}
		})
	}
}
