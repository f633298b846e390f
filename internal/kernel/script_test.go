package kernel_test

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"capline/internal/base/must"
	"capline/internal/kernel"
	"capline/internal/kernel/roster"
	"capline/internal/proto/exchange"
	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/transcript"
)

var rewrite = flag.Bool("rewrite", false, "replace the outcomes in testdata with those that the kernel gives")

// TestScripts plays each file in testdata, which testdata/README.md explains. It plays it again with a restart after every command.
func TestScripts(t *testing.T) {
	for _, path := range must.Get(filepath.Glob("testdata/*.txt")) {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".txt"), func(t *testing.T) {
			if *rewrite {
				must.Get(0, os.WriteFile(path, []byte(play(string(must.Get(os.ReadFile(path))), false)), 0o644))
			}
			want := string(must.Get(os.ReadFile(path)))
			for _, restarts := range []bool{false, true} {
				got, wanted := strings.Split(play(want, restarts)+"\n", "\n"), strings.Split(want+"\n", "\n")
				for n := range min(len(got), len(wanted)) {
					if got[n] != wanted[n] {
						t.Fatalf("%s:%d, with restarts %t:\nwant %q\n got %q", path, n+1, restarts, wanted[n], got[n])
					}
				}
			}
		})
	}
}

// play returns the script with the outcome of each command indented under it.
func play(text string, restarts bool) string {
	var out strings.Builder
	s := &script{k: new(kernel.Kernel), seqs: map[ident.Machine]uint64{}, shown: map[ident.Job]int{}}
	for line := range strings.Lines(text) {
		if strings.HasPrefix(line, " ") {
			continue
		}
		out.WriteString(line)
		if words := strings.Fields(line); len(words) > 0 && words[0] != "#" {
			for _, outcome := range s.run(words[0], words[1:]) {
				out.WriteString("    " + outcome + "\n")
			}
		}
		if restarts {
			var stored bytes.Buffer
			must.Get(0, s.k.Snapshot()(&stored))
			must.Get(0, s.k.Restore(&stored))
		}
	}
	return out.String()
}

type script struct {
	k *kernel.Kernel
	// id is the job that was opened last, which commands are about, and parts are the charges that it should inherit.
	id     ident.Job
	opened job.Order
	parts  [][]byte
	seqs   map[ident.Machine]uint64
	// shown counts each job's events that have been printed.
	shown map[ident.Job]int
	news  []*feed.Update
}

var (
	decks    = []string{"fresh", "won", "again"}
	causes   = []string{"lateness", "a new combine", "a merge", "a failure", "a disagreement"}
	verdicts = []string{"open", "accepted", "rechecking", "disputed", "given up", "retired"}
)

func number(word string) uint32 {
	return uint32(must.Get(strconv.ParseUint(strings.TrimLeft(word, "gcem"), 10, 32)))
}

func numbers[T ~uint32](words []string) (list []T) {
	for _, word := range words {
		list = append(list, T(number(word)))
	}
	return list
}

func task(word string) ident.Task {
	if word[0] == 'c' {
		return ident.CombineTask(number(word))
	}
	return ident.GroupTask(number(word))
}

func (s *script) run(verb string, args []string) []string {
	var e kernel.Entry
	var c kernel.Commands
	switch verb {
	case "status":
		return s.status()
	case "open", "rerun":
		e = s.follow(feed.Update{Open: []job.Order{s.order(verb == "rerun", args)}})
	case "merge":
		e = s.follow(feed.Update{FirstMerge: s.k.MergeCount(), Merges: []roster.Merge{numbers[ident.Enrollment](args)}})
	case "bar", "unbar":
		e = s.follow(feed.Update{Enrollments: []feed.Enrollment{{ID: ident.Enrollment(number(args[0])), Barred: verb == "bar"}}})
	case "drop":
		e = s.follow(feed.Update{Drop: []ident.Job{s.id}})
	case "open-again":
		e = s.follow(feed.Update{Open: []job.Order{s.opened}})
	case "merge-after-gap":
		e = s.follow(feed.Update{FirstMerge: s.k.MergeCount() + 1, Merges: []roster.Merge{numbers[ident.Enrollment](args)}})
	case "version":
		return []string{fmt.Sprintf("version %d, with %d merges and %d jobs", s.k.Version(), s.k.MergeCount(), len(s.k.Jobs()))}
	case "repeat-news":
		e = e.Follow(s.news[number(args[0])-1])
	case "store":
		e = e.Store(s.id, number(args[0]), number(args[1]), ident.Hash{})
	case "inherit":
		e = e.Inherit(s.id, 0, s.parts[0])
	case "inherit-nothing":
		e = e.Inherit(s.id, 0, make([]byte, len(s.parts[0])))
	case "limit":
		c = c.SetLimit(s.id, number(args[0]))
	case "window":
		c = c.SetWindow(s.id, number(args[0]))
	case "readers":
		c = c.SetReaders(s.id, task(args[0]), uint8(number(args[1])))
	case "tickets":
		c = c.SetTickets(s.id, number(args[0]))
	case "list":
		c = c.List(s.id, numbers[ident.Enrollment](args))
	case "lot", "listed-lot":
		lot := kernel.Lot{Names: uint8(number(args[1])), Listed: verb != "lot"}
		if len(args) > 2 {
			lot.LeastRoom = number(strings.TrimPrefix(args[2], "room="))
		}
		lines := s.apply(e.Decided(c.DrawLot(s.id, task(args[0]), lot)))
		return append(lines, fmt.Sprint("named ", s.k.Job(s.id).View().Named(task(args[0]))))
	case "combine":
		c = c.FormCombine(s.id, numbers[uint32](args))
	case "split":
		c = c.Split(s.id, task(args[0]))
	case "give-up":
		c = c.GiveUp(s.id, task(args[0]), exchange.Crashed)
	case "resume":
		e = e.Resume(s.id, number(args[0]))
	case "cancel":
		e = e.Cancel(s.id, "cancelled")
	default:
		e = e.Turn(s.turn(verb, args))
	}
	return s.apply(e.Decided(c))
}

func (s *script) follow(update feed.Update) kernel.Entry {
	update.From, update.To = s.k.Version(), s.k.Version()+1
	s.news = append(s.news, &update)
	return kernel.Entry(nil).Follow(&update)
}

func (s *script) order(rerun bool, args []string) job.Order {
	order, skipped := job.Order{ID: ident.Job{s.id[0] + 1}, Terms: job.Terms{Checks: 1}}, []uint32{}
	if rerun {
		order.Terms = s.k.Job(s.id).Order().Terms
	}
	for _, arg := range args {
		switch name, value, _ := strings.Cut(arg, "="); name {
		case "combine":
			order.Terms.Combine = true
		case "skip":
			skipped = append(skipped, number(value))
		default:
			t := &order.Terms
			*map[string]*uint32{"groups": &t.Groups, "cap": &t.Cap, "margin": &t.MergeMargin, "checks": &t.Checks}[name] = number(value)
		}
	}
	if rerun {
		order.Rerun = &job.Rerun{After: s.id}
		s.parts, order.Rerun.Charges = s.k.Job(s.id).Charges(func(group uint32) bool { return slices.Contains(skipped, group) })
	}
	s.id, order.Seed = order.ID, ident.Hash{order.ID[0]}
	s.opened = order
	return order
}

func (s *script) turn(who string, args []string) *kernel.Turn {
	machine, enrollment, given := strings.Cut(who, "@")
	if !given {
		enrollment = machine
	}
	turn := &kernel.Turn{Machine: ident.Machine(number(machine)), Enrollment: ident.Enrollment(number(enrollment)), Want: exchange.MaxGrants}
	turn.Seq = s.seqs[turn.Machine] + 1
	for _, arg := range args {
		name, value, _ := strings.Cut(arg, "=")
		switch deck, held := slices.Index(decks, name), (kernel.Held{Job: uint32(s.id[0])}); {
		case name == "seq":
			turn.Seq = uint64(number(value))
		case name == "again" || name == "won":
			turn.Offers = append(turn.Offers, kernel.Offer{Job: held.Job, Deck: kernel.Deck(deck), N: 1, Task: task(value)})
		case deck >= 0:
			turn.Offers = append(turn.Offers, kernel.Offer{Job: held.Job, Deck: kernel.Deck(deck), N: uint8(number(value))})
		case value == "crash":
			held.Task = task(name)
			turn.Reports = append(turn.Reports, kernel.Report{Held: held, Failure: exchange.Crashed})
		default:
			held.Task = task(name)
			turn.Reports = append(turn.Reports, kernel.Report{Held: held, Sealed: []byte(value), Faulty: value == "faulty"})
		}
	}
	s.seqs[turn.Machine] = max(s.seqs[turn.Machine], turn.Seq)
	return turn
}

// apply describes an entry's events, and then its reply.
func (s *script) apply(commands kernel.Entry) (lines []string) {
	outcome := s.k.Apply(append(kernel.NewEntry(nil), commands...), true)
	for _, j := range s.k.Jobs() {
		id, n := j.Order().ID, 0
		s.k.Apply(kernel.NewEntry(nil).Checkpoint(id), false)
		for _, record := range j.Transcript() {
			must.Get(0, transcript.Read(record, func(event transcript.Event) error {
				if n++; n > s.shown[id] && id == s.id {
					lines = append(lines, describe(event))
				}
				return nil
			}))
		}
		s.shown[id] = n
	}
	for _, reply := range outcome.Replies {
		lines = append(lines, describeReply(&reply)...)
	}
	if len(lines) == 0 {
		return []string{"nothing happens"}
	}
	return lines
}

func describe(e transcript.Event) string {
	switch e.Kind {
	case transcript.Open:
		return fmt.Sprintf("open under version %d", e.Number)
	case transcript.Limit, transcript.Window, transcript.Pack, transcript.Tickets:
		return fmt.Sprintf("%v of %d", e.Kind, e.Number)
	case transcript.Draw:
		return fmt.Sprintf("e%d draws %v %s", e.Enrollment, e.Task, []string{"from fresh", "by lot"}[e.Number])
	case transcript.Report:
		return fmt.Sprintf("e%d votes for %s of %v", e.Enrollment, describeAnswer(e.Number), e.Task)
	case transcript.Accept:
		return fmt.Sprintf("accept %s of %v", describeAnswer(e.Number), e.Task)
	case transcript.Handover, transcript.Fail, transcript.Void:
		return fmt.Sprintf("%v: e%d at %v", e.Kind, e.Enrollment, e.Task)
	case transcript.Card:
		return fmt.Sprintf("card for %v, because of %s", e.Task, causes[e.Number])
	case transcript.Withdraw:
		return fmt.Sprintf("%v: %v, %s", e.Kind, e.Task, []string{"fresh", "further"}[e.Number])
	case transcript.Lot, transcript.ListedLot:
		return fmt.Sprintf("%v for %v", e.Kind, e.Task)
	case transcript.Dispute, transcript.GiveUp, transcript.Split:
		return fmt.Sprintf("%v %v", e.Kind, e.Task)
	case transcript.Combine:
		return fmt.Sprintf("%v covers groups %v", e.Task, e.List)
	case transcript.Merge, transcript.List:
		return fmt.Sprintf("%v %v", e.Kind, e.List)
	case transcript.Overrun:
		return fmt.Sprintf("overrun: e%d has read %d", e.Enrollment, e.Number)
	case transcript.Prior:
		return fmt.Sprintf("%v was read by %v%s", e.Task, slices.Sorted(slices.Values(e.List)), []string{"", ", and is left out"}[e.Number])
	}
	return e.Kind.String()
}

func describeAnswer(number uint32) string {
	if kernel.Answer(number).Faulty() {
		return fmt.Sprintf("faulty answer %d", number%64)
	}
	return fmt.Sprintf("answer %d", number)
}

func describeReply(reply *kernel.Reply) (lines []string) {
	if reply.Barred {
		lines = append(lines, fmt.Sprintf("m%d is barred", reply.Machine))
	}
	for _, closed := range reply.Closed {
		if closed.Withdrawn {
			lines = append(lines, fmt.Sprintf("m%d no longer holds %v", reply.Machine, closed.Task))
		}
	}
	var keys []string
	for _, grant := range reply.Grants {
		keys = append(keys, grant.Held().Task.String())
		for _, input := range grant.Inputs() {
			keys = append(keys, fmt.Sprintf("(g%d=%s)", input.Group, input.Sealed))
		}
	}
	if len(keys) > 0 {
		lines = append(lines, fmt.Sprintf("m%d gets keys to %s", reply.Machine, strings.Join(keys, " ")))
	}
	return lines
}

func (s *script) status() []string {
	j := s.k.Job(s.id)
	state, charges, tasks := "dealing", []string{}, []string{}
	if j.Ended() {
		state = "ended"
	} else if !j.Dealing() {
		state = fmt.Sprintf("held at finding %d", j.Findings())
	}
	for exposure := range j.Exposures() {
		charges = append(charges, fmt.Sprintf("e%d=%d", exposure.Owner, exposure.Groups))
	}
	for _, from := range []ident.Task{ident.GroupTask(0), ident.CombineTask(0)} {
		page, _, _ := j.Results(from, 1<<20)
		must.Get(0, job.ReadResults(page, func(r job.Result) error {
			tasks = append(tasks, fmt.Sprintf("%v=%s (%s)", r.Task, r.Sealed, verdicts[j.Verdict(r.Task)]))
			return nil
		}))
	}
	return []string{state, fmt.Sprint("charges ", charges), fmt.Sprint("results ", tasks)}
}
