package agent

import (
	"testing"
	"time"

	"capline/internal/proto/api"
	"capline/internal/proto/wire"
)

func TestASummonsEndsAQuietButHurriesNoOtherLetter(t *testing.T) {
	const now = 5 * time.Minute
	summoned := func(heardAt, quietUntil moment) (*Agent, *lane) {
		a := &Agent{token: api.Token{Addrs: []string{"a"}}, placers: []string{"a"}}
		a.assemble()
		l := a.lane(1)
		l.tally[running], l.heardAt, l.quiet.until = 1, heardAt, quietUntil
		for _, body := range wire.Batch((&wire.Speak{Shard: 1}).Append(nil)).All() {
			if err := a.handleSpeak(body, now); err != nil {
				t.Fatal(err)
			}
		}
		return a, l
	}

	a, l := summoned(0, time.Hour)
	l.quiet.grant(time.Hour, now) // by a reply that the summons has overtaken
	if due := a.stillDue(l); due < now || due >= now+a.stillEvery() {
		t.Errorf("a quiet machine writes at %v", due)
	}

	a, l = summoned(now-20*time.Second, 0)
	l.heardAt = now + 10*time.Second // when a crowded shard has answered the letter that was open
	if due := a.stillDue(l); due != l.heardAt+a.stillEvery() {
		t.Errorf("a machine whose letter was only late writes again at %v", due)
	}
}
