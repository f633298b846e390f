package usage

import (
	"context"
	"io"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"capline/internal/base/blob"
	"capline/internal/base/must"
	"capline/internal/ledger/custody"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/transcript"
)

type events = []transcript.Event

func report(by ident.Enrollment, answer uint32) transcript.Event {
	return transcript.Event{Kind: transcript.Report, Enrollment: by, Number: answer}
}
func accept(answer uint32) transcript.Event {
	return transcript.Event{Kind: transcript.Accept, Number: answer}
}
func merge(enrollments ...uint32) transcript.Event {
	return transcript.Event{Kind: transcript.Merge, List: enrollments}
}
func void(by ident.Enrollment) transcript.Event {
	return transcript.Event{Kind: transcript.Void, Enrollment: by}
}

func written(all events) [][]byte {
	var w transcript.Writer
	for _, event := range append(all, transcript.Event{Kind: transcript.Cancel}) {
		w.Append(event)
	}
	w.CloseRecord()
	return w.Records()
}

func orderOf(id byte) *job.Order {
	return &job.Order{ID: ident.Job{id}, Terms: job.Terms{Groups: 1000, Documents: 4000, Checks: 1}, InputBytes: 1 << 60}
}

func TestOnlyResultsThatDifferentOwnersAgreedOnCount(t *testing.T) {
	agreed := func(e ident.Enrollment) share { return share{Enrollment: e, Groups: 1} }
	refuted := func(e ident.Enrollment) share { return share{Enrollment: e, Refuted: 1} }
	pair := events{report(1, 1), report(2, 1), accept(1)}
	sybils := slices.Concat(pair, events{merge(1, 2), void(2)})
	for name, c := range map[string]struct {
		events events
		want   []share
	}{
		"a pair":                      {pair, []share{agreed(1), agreed(2)}},
		"a lie":                       {events{report(1, 1), report(2, 2), report(3, 2), accept(2)}, []share{refuted(1), agreed(2), agreed(3)}},
		"an undecided task":           {events{report(1, 1), report(2, 2)}, nil},
		"a pair that is one owner":    {sybils, nil},
		"who is then confirmed":       {slices.Concat(sybils, events{report(3, 1)}), []share{agreed(1), agreed(3)}},
		"who is then contradicted":    {slices.Concat(sybils, events{report(3, 2), report(4, 2)}), []share{refuted(1), refuted(2), agreed(3), agreed(4)}},
		"a merge after the end":       {slices.Concat(pair, events{{Kind: transcript.Finish}, merge(1, 2), void(2)}), []share{agreed(1), agreed(2)}},
		"a sibling's void report":     {events{merge(2, 5), report(1, 1), report(5, 1), accept(1), merge(1, 2), void(2)}, nil},
		"a void that had no report":   {events{report(1, 1), merge(1, 2), void(2), report(3, 1), accept(1)}, []share{agreed(1), agreed(3)}},
		"a failure that lacks a vote": {events{report(1, 65), report(2, 65), report(3, 65), accept(65), merge(1, 2), void(2)}, nil},
	} {
		r, err := tally(orderOf(1), written(c.events))
		if err != nil || !slices.Equal(r.Owners, c.want) || r.Groups != uint64(min(1, len(c.want))) {
			t.Errorf("%s gives %d groups and %+v (%v)", name, r.Groups, r.Owners, err)
		}
	}
}

func TestASlicedJobIsOneJob(t *testing.T) {
	sum := newSum()
	for index := range uint32(3) {
		order := orderOf(byte(index))
		order.Slice = job.Slice{Job: orderOf(0).ID, Index: index, Count: 3}
		sum.addRecord(must.Get(tally(order, written(events{report(1, 1), report(2, 1), accept(1)}))))
	}
	if got := sum.Customers[""]; got.Jobs != 1 || got.Groups != 3 {
		t.Errorf("its customer has %+v", got)
	}
}

// A shelf is a blob store that counts the reads of records, with a clock.
type shelf struct {
	blob.Store
	reads atomic.Int32
	now   time.Time
}

func (s *shelf) Get(ctx context.Context, key string) (io.ReadCloser, error) {
	if strings.Contains(key, "/jobs/") {
		s.reads.Add(1)
	}
	return s.Store.Get(ctx, key)
}

func newShelf(t testing.TB) *shelf {
	return &shelf{Store: must.Get(blob.Open(t.TempDir())), now: time.Date(2027, time.January, 30, 23, 0, 0, 0, time.UTC)}
}

// book returns a new ledger's.
func (s *shelf) book() *Book {
	return New(Config{
		Vault: custody.NewVault(custody.Secret{1}, ident.Hash{1}), Blobs: s, Logger: slog.New(slog.DiscardHandler),
		CustomerOf: func(context.Context, ident.Job) (string, error) { return "smith", nil }, Now: func() time.Time { return s.now },
	})
}

// end records a job in which owners 1 and 2 agreed on so many groups.
func (s *shelf) end(t testing.TB, id byte, opened time.Time, groups uint32) {
	var all events
	for group := range groups {
		for _, event := range (events{report(1, 1), report(2, 1), accept(1)}) {
			event.Task = ident.GroupTask(group)
			all = append(all, event)
		}
	}
	if err := s.book().Record(t.Context(), Ended{orderOf(id), job.Note{OpenedMs: opened.UnixMilli(), EndedMs: s.now.UnixMilli()}, written(all)}); err != nil {
		t.Fatal(err)
	}
}

func TestAPeriodHasTheJobsThatEndedOnItsDays(t *testing.T) {
	s := newShelf(t)
	opened, b := s.now, s.book()
	for id := range byte(3) {
		s.end(t, id, opened, 1<<id)
		s.now = s.now.Add(dayLength)
	}
	for period, groups := range map[api.Period]uint64{
		{}: 7, {From: "2027-01-31"}: 6, {To: "2027-01-31"}: 3, {From: "2027-01-01", To: "2027-01-31"}: 3,
		{From: "2027-01-31", To: "2027-01-31"}: 2, {From: "2027-01-31", To: "2027-02-01"}: 6, {From: "2026-01-01", To: "2026-12-31"}: 0,
	} {
		sum := must.Get(b.Sum(t.Context(), period))
		if got := sum.Customers["smith"]; got.Groups != groups || got.Documents != 4*groups || got.Results != 2*groups || sum.Owners[2].Groups != groups {
			t.Errorf("%+v has %+v", period, sum)
		}
		if bytes := sum.Owners[1].InputBytes; bytes/(1<<60/1000) != groups {
			t.Errorf("%d groups have %d bytes", groups, bytes)
		}
	}
}

func TestAJobThatRestoresEndAgainCountsOnceAsItsFullestCopy(t *testing.T) {
	s := newShelf(t)
	opened, b := s.now.Add(-3*dayLength), s.book()
	for _, c := range []struct{ copied, want uint32 }{{5, 5}, {9, 9}, {2, 9}, {9, 9}} {
		s.end(t, 1, opened, c.copied)
		if got := must.Get(b.Sum(t.Context(), api.Period{})).Customers["smith"]; got.Jobs != 1 || got.Groups != uint64(c.want) {
			t.Errorf("after a copy with %d groups: %+v", c.copied, got)
		}
		s.now = s.now.Add(2 * dayLength)
	}
}

func TestEachRecordIsReadOnceWhicheverLedgerAsks(t *testing.T) {
	s := newShelf(t)
	for id := range byte(10) {
		s.now = s.now.Add(7 * time.Hour)
		s.end(t, id, s.now, 1)
		if got := must.Get(s.book().Sum(t.Context(), api.Period{})).Customers["smith"]; got.Jobs != uint64(id)+1 || s.reads.Load() != int32(id)+1 {
			t.Fatalf("%d reads give %+v", s.reads.Load(), got)
		}
	}
}

func TestADamagedRecordIsReportedUntilItIsPutBackAndADamagedSumIsMadeAgain(t *testing.T) {
	s := newShelf(t)
	s.end(t, 1, s.now, 3)
	s.now = s.now.Add(dayLength)
	b := s.book()
	replace := func(folder string, content func(key string) string) map[string]string {
		before := map[string]string{}
		for info, err := range s.List(t.Context(), b.folder+folder) {
			if err != nil {
				t.Fatal(err)
			}
			body := must.Get(s.Get(t.Context(), info.Key))
			before[info.Key] = string(must.Get(io.ReadAll(body)))
			_ = body.Close()
		}
		for key := range maps.Keys(before) {
			if err := s.Put(t.Context(), key, strings.NewReader(content(key)), blob.UnknownSize); err != nil {
				t.Fatal(err)
			}
		}
		return before
	}
	expect := func(b *Book, unreadable int, groups uint64) {
		t.Helper()
		if sum := must.Get(b.Sum(t.Context(), api.Period{})); sum.Unreadable != unreadable || sum.Customers["smith"].Groups != groups {
			t.Errorf("the sum is %+v", sum)
		}
	}
	damage := func(string) string { return "rubbish" }
	sound := replace("/jobs", damage)
	expect(b, 1, 0)
	expect(s.book(), 1, 0)
	replace("/jobs", func(key string) string { return sound[key] })
	expect(b, 0, 3)
	replace("/sums", damage)
	expect(s.book(), 0, 3)
}

func BenchmarkTallyOfAMillionGroups(b *testing.B) {
	const groups, owners = 1_000_000, 22_000
	var all events
	for group := range uint32(groups) {
		for _, event := range (events{report(ident.Enrollment(1+group%owners), 1), report(ident.Enrollment(1+(group+7)%owners), 1), accept(1)}) {
			event.Task = ident.GroupTask(group)
			all = append(all, event)
		}
	}
	records := written(all)
	b.ReportAllocs()
	for b.Loop() {
		must.Get(tally(orderOf(1), records))
	}
}
