package main

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"capline/client"
	"capline/internal/lab/functiontest"
)

var rowStories = flag.Uint64("row-stories", 1, "how many seeds the story of sound rows takes")

// A familyRow is one of functiontest.Family's.
type familyRow struct{ ID, Label, Problem, Params, Text string }

// A story takes one input through random steps, and holds every read to what its documents' families say.
type story struct {
	person
	dice  *rand.Rand
	input string
	// right has each document's label and text, as the call on its whole family gives them.
	right map[string]familyRow
	runs  []*storyRun
}

type storyRun struct {
	id string
	// sound has the rows that must stay. followed has those that --since gave, up to cursor.
	sound, followed map[string]familyRow
	cursor          client.Cursor
}

func (s *story) writeInput() {
	var texts, families []string
	add := func(members int, word func() string) {
		family := fmt.Sprint("f", len(texts))
		for range members {
			text := fmt.Sprint(family, " ", len(texts), " ", word())
			s.right[documentID(len(texts))] = familyRow{Label: fmt.Sprint("of-", members), Text: text}
			texts, families = append(texts, text), append(families, family)
		}
	}
	for range 60 {
		add(1+s.dice.IntN(2)*s.dice.IntN(4), func() string { return map[int]string{0: "BOOM", 1: "MUTE", 2: "TWICE"}[s.dice.IntN(50)] })
	}
	long := func() string { return strings.Repeat("x", 210) }
	add(4, func() string { return "BIG" })
	add(75, long)                          // No result has room for these.
	add(1200, func() string { return "" }) // These are kept.
	s.input = exportOf(s.t, texts, func(row int) string { return families[row] })
}

// rows adds those that a command prints to into.
func (s *story) rows(into map[string]familyRow, args ...string) (_ map[string]familyRow, done exit) {
	s.t.Helper()
	if done = s.run(append(args, "--json")...); done.code != 0 && done.code != 7 && done.code != 8 {
		s.t.Fatalf("%s: %+v", args, done)
	}
	for line := range strings.Lines(done.stdout) {
		row := decode[familyRow](s.t, line)
		if _, again := into[row.ID]; again {
			s.t.Fatalf("%s gives %s twice", args, row.ID)
		}
		into[row.ID] = row
	}
	return into, done
}

func (s *story) check(r *storyRun) (problems int) {
	all, done := s.rows(map[string]familyRow{}, "results", r.id)
	for id, want := range s.right {
		row := all[id]
		if before, wasSound := r.sound[id]; wasSound && row != before {
			s.t.Fatalf("the sound row %+v is now %+v", before, row)
		}
		if row.Problem != "" {
			if problems++; want.Label == "of-1" && strings.HasPrefix(row.Problem, "apart") {
				s.t.Fatalf("%+v has no family", row)
			}
		} else if r.sound[id] = row; row.Label != want.Label || row.Text != want.Text {
			s.t.Fatalf("the sound row %+v should be %+v", row, want)
		}
	}
	if done.code != 8 && (done.code == 7) != (problems > 0) {
		s.t.Fatalf("with %d problems the exit code is %d", problems, done.code)
	}
	for _, flags := range [][]string{{"--partial"}, {"--since", "start"}} {
		if other, ended := s.rows(map[string]familyRow{}, append([]string{"results", r.id}, flags...)...); !maps.Equal(other, all) || ended.code != done.code {
			s.t.Fatalf("%s gives other rows, or the exit code %d for %d: %s", flags, ended.code, done.code, ended.stderr)
		}
	}
	if news, code := s.follow(r); news.Stale == maps.Equal(r.followed, all) || news.Stale && code == 0 {
		s.t.Fatalf("a follower is told %+v, with the exit code %d", news, code)
	} else if news.Stale {
		clear(r.followed)
		r.cursor = client.Start
		s.follow(r)
	}
	return problems
}

func (s *story) follow(r *storyRun) (news client.News, code int) {
	_, done := s.rows(r.followed, "results", r.id, "--since", string(r.cursor))
	news = decode[client.News](s.t, strings.Split(done.stderr, "\n")[0])
	r.cursor = news.Cursor
	return news, done.code
}

func (s *story) begin(sound map[string]familyRow, args ...string) {
	s.addWorkers(fmt.Sprint("o", len(s.runs), "-"), 5) // They have room for a run, whatever the others have read.
	r := &storyRun{s.ok(args...), sound, map[string]familyRow{}, client.Start}
	s.follow(r)
	waited := s.run("status", r.id, "--follow")
	if waited.code == 6 { // The merge has shown an overrun.
		s.run(advised(s.t, waited.stdout, "resume")...)
		waited = s.run("status", r.id, "--follow")
	}
	if !strings.Contains(waited.stdout, "finished") {
		s.t.Fatalf("the job did not finish: %+v", waited)
	}
	if problems := s.check(r); waited.code != 8 && (waited.code == 7) != (problems > 0) {
		s.t.Fatalf("with %d problems, waiting gives %+v", problems, waited)
	}
	s.runs = append(s.runs, r)
}

func TestEverySoundRowIsThatOfItsWholeFamilyHoweverItIsMadeOrRead(t *testing.T) {
	t.Parallel()
	module := fileOf(t, "f.wasm", string(functiontest.Reactor(t, functiontest.Family)))
	for seed := range *rowStories {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := &story{person: newCluster(t), dice: rand.New(rand.NewPCG(seed, 0)), right: map[string]familyRow{}}
			s.writeInput()
			s.tell(module)
		})
	}
}

func (s *story) tell(module string) {
	params := func(text string) string { return fileOf(s.t, "params", text) }
	s.begin(map[string]familyRow{}, "submit", s.input, "--function", module, "--params", params("first"), "--function-memory", "64",
		"--cap", "85%", "--merge-margin", "1", "--no-combine", "--large-families", "local")
	for turn, step := range s.dice.Perm(5) {
		r := s.runs[s.dice.IntN(len(s.runs))]
		function := []string{"--params", params(fmt.Sprint([]string{"broken", "mended"}[s.dice.IntN(2)], turn)), "--function-memory", []string{"64", "256"}[s.dice.IntN(2)]}
		s.t.Log("step", step, "on", r.id, function)
		switch step {
		case 0:
			s.run("owners", "merge", "o0-0", "o0-1", "o0-2")
			for _, r := range s.runs { // Only a merge may take a sound row back.
				clear(r.sound)
			}
		case 1:
			s.begin(maps.Clone(r.sound), append([]string{"rerun", r.id, "--failed"}, function...)...)
			continue
		case 2:
			s.begin(map[string]familyRow{}, append([]string{"rerun", r.id}, function...)...)
			continue
		default:
			s.rows(map[string]familyRow{}, append([]string{"finish", r.id, s.input}, function...)...)
		}
		for _, r := range s.runs {
			s.check(r)
		}
	}
	for _, r := range s.runs {
		finished, _ := s.rows(map[string]familyRow{}, "finish", r.id, s.input, "--params", params("mended"), "--function-memory", "256")
		if problems := s.check(r); problems > 0 || !maps.Equal(finished, r.sound) {
			s.t.Errorf("finish leaves %d problems, or gives other rows than results", problems)
		}
	}
}
