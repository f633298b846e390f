package follow

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"testing"

	"capline/internal/base/must"
	"capline/internal/ledger/directory"
	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/layout"
)

// A fleet is a directory whose owners each have a machine, and tags of their own.
type fleet struct {
	*directory.State
	names []string
}

func newFleet(owners int) *fleet {
	f := &fleet{State: directory.Found(must.Get(layout.New([]string{"a:1", "b:1", "c:1"}, 3)), ident.Hash{1}, ident.Hash{2})}
	for i := range owners {
		name := fmt.Sprint("owner-", i)
		f.names = append(f.names, name)
		f.do(directory.Command{Invite: &directory.Invite{Role: directory.Owner, Invitees: []directory.Invitee{{Name: name, Hash: sha256.Sum256([]byte(name))}}}})
		f.do(directory.Command{Enroll: &directory.Enroll{Enrollment: ident.Enrollment(i + 1), Key: sha256.Sum256([]byte(name + "'s key"))}})
		f.do(directory.Command{Tags: &directory.SetTags{By: 1, Seen: f.Version(), Names: []string{name}, Give: job.Tags("serial=" + name)}})
	}
	return f
}

func (f *fleet) do(c directory.Command) { must.Get(0, f.Apply(directory.Encode(c), true)[0].Err) }

func (f *fleet) change(random *rand.Rand) {
	who, standing := random.IntN(min(len(f.names), 1<<random.IntN(10))), []directory.Standing{directory.Active, directory.Suspended}[random.IntN(2)]
	tags := &directory.SetTags{By: 1, Seen: f.Version(), Names: f.names[who:][:1], Give: "nda"}
	switch random.IntN(4) {
	case 0:
		f.do(directory.Command{Standing: &directory.SetStanding{By: 1, Seen: f.Version(), Standing: standing, Role: directory.Owner, Names: tags.Names}})
	case 1:
		f.do(directory.Command{Standing: &directory.SetStanding{By: 1, Seen: f.Version(), Standing: standing, Role: directory.Owner, Machines: []ident.Machine{ident.Machine(who + 1)}}})
	case 2:
		tags.Give, tags.Take = "", "nda"
		fallthrough
	default:
		f.do(directory.Command{Tags: tags})
	}
}

// outcomeOf is what an update leaves a shard and its leader knowing.
func outcomeOf(update feed.Update) []any {
	tags, suspended := map[ident.Enrollment]job.Tags{}, map[ident.Machine]bool{}
	for _, alike := range update.Tags {
		for _, e := range alike.IDs {
			tags[e] = alike.Tags
		}
	}
	for _, id := range update.SuspendedMachines {
		suspended[id] = true
	}
	for _, m := range update.Machines {
		if suspended[m.ID] && !m.Suspended {
			return nil // A split update would have them in the wrong order.
		}
		suspended[m.ID] = m.Suspended
	}
	maps.DeleteFunc(suspended, func(_ ident.Machine, is bool) bool { return !is })
	return []any{update.From, update.To, update.Whole, update.Enrollments, append([]feed.Machine{}, update.Machines...), tags, suspended}
}

func TestANewShardGetsEveryTagAndStandingInSmallRepliesThoughTheyChangeAndRepliesAreLost(t *testing.T) {
	const pageBytes = 2000
	for seed := range uint64(12) {
		random, f := rand.New(rand.NewPCG(seed, 1)), newFleet(100<<(seed%3))
		for range 200 {
			f.change(random)
		}
		var ahead pages
		for polls, complete := 0, false; !complete; polls++ {
			for range random.IntN(8) {
				f.change(random)
			}
			sent := replyOf(f.Portion(1, 0, true, ahead.next, pageBytes))
			text := must.Get(json.Marshal(sent))
			if size := len(text) + len(sent.Attached); size > pageBytes+500 || polls > len(f.names)/2 {
				t.Fatalf("with %d owners, reply %d has %d bytes", len(f.names), polls, size)
			}
			if random.IntN(4) == 0 {
				continue
			}
			received := reply{Attachment: sent.Attachment}
			must.Get(0, json.Unmarshal(text, &received))
			var update feed.Update
			if update, complete = ahead.add(must.Get(received.portion())); !complete {
				continue
			}
			if got, want := outcomeOf(update), outcomeOf(f.Portion(1, 0, true, directory.Cursor{}, math.MaxInt).Update); got == nil || !reflect.DeepEqual(got, want) {
				t.Fatalf("with the seed %d the pages come to\n%v, and not\n%v", seed, got, want)
			}
		}
	}
}

func TestPagesOfAHistoryThatTheDirectoryLacksAreVoid(t *testing.T) {
	var ahead pages
	ahead.add(newFleet(50).Portion(1, 0, true, ahead.next, 2000))
	earlier := newFleet(2)
	if update, complete := ahead.add(earlier.Portion(1, 0, true, ahead.next, 2000)); !complete || len(update.Enrollments) != 2 || len(update.Tags) != 2 {
		t.Errorf("the shard takes %+v", update)
	}
}
