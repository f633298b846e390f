package follow

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"testing"

	"capline/internal/base/blob"
	"capline/internal/base/codec"
	"capline/internal/base/must"
	"capline/internal/kernel"
	"capline/internal/ledger/archive"
	"capline/internal/ledger/custody"
	"capline/internal/ledger/lead"
	"capline/internal/policy"
	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/pack"
)

// A mortalShard is a kernel whose leader dies after committing so many entries.
type mortalShard struct {
	lead.Shard
	k           *kernel.Kernel
	entriesLeft int
}

func (s *mortalShard) Do(_ context.Context, steps []byte, read func(*kernel.Kernel, *policy.Policy)) error {
	if steps != nil {
		s.k.Apply(append(kernel.NewEntry(nil), steps...), false)
		if s.entriesLeft--; s.entriesLeft == 0 {
			return errors.New("the leader died")
		}
	}
	if read != nil {
		read(s.k, nil)
	}
	return nil
}

func feedFrom(store blob.Store) *Feed {
	archives := archive.New(archive.Config{Vault: custody.NewVault(custody.Secret{1}, ident.Hash{1}), Blobs: store})
	return New(Config{Blobs: store, Archives: archives, Logger: slog.New(slog.DiscardHandler)})
}

// awaitingRerun returns a shard with a rerun of the odd groups of an input, each of whose groups has had four readers.
func awaitingRerun(t testing.TB, groups uint32) (*Feed, *mortalShard, *job.Order) {
	ctx, input, store := t.Context(), ident.Job{1}, must.Get(blob.Open(t.TempDir()))
	s := feedFrom(store)
	manifest := &pack.Manifest{
		Job: ident.Job{2}, Rerun: &pack.Source{Job: input}, Skipped: pack.NewGroupSet(groups),
		Terms: job.Terms{Groups: groups, Documents: uint64(groups), Cap: groups / 200, Checks: 1, Weight: 1},
	}
	var parts [][]byte
	for group := range groups {
		if group%4096 == 0 {
			parts = append(parts, nil)
		}
		if group%2 == 0 {
			manifest.Skipped.Add(group)
		}
		e, last := 1+4*(group%5500), &parts[len(parts)-1]
		*last = codec.AppendList(codec.AppendBool(*last, false), []uint32{e, e + 1, e + 2, e + 3})
	}
	must.Get(0, s.Archives.WriteCharges(ctx, archive.ChargesOf(input, input), input, parts))
	data, hash, err := manifest.Encode()
	must.Get(0, errors.Join(err, store.Put(ctx, pack.Manifests.Key(manifest.Job, hash), bytes.NewReader(data), int64(len(data)))))
	read := must.Get(s.Archives.ChargesFor(ctx, manifest, input, func([]byte) error { return nil }))
	order := job.Order{ID: manifest.Job, Terms: manifest.Terms, Manifest: hash, Rerun: &job.Rerun{Input: input, After: input, Charges: read.Sum, Readers: read.Readers}}
	sh := &mortalShard{k: new(kernel.Kernel)}
	sh.k.Apply(kernel.NewEntry(nil).Follow(&feed.Update{To: 1, Open: []job.Order{order}}), false)
	return s, sh, &order
}

func TestANewLeaderCarriesOnFeedingARerunItsCharges(t *testing.T) {
	const groups = 150_000
	s, sh, order := awaitingRerun(t, groups)
	j := sh.k.Job(order.ID)
	for entries := range 2 {
		if sh.entriesLeft = 1 + entries; s.feed(t.Context(), sh, order.ID) == nil || j.Inherited() || j.Attempts() == 0 {
			t.Fatalf("a leader that died midway left %d attempts", j.Attempts())
		}
	}
	if err := s.feed(t.Context(), sh, order.ID); err != nil || j.Counts().Reads != 4*groups || j.Counts().Skipped != groups/2 {
		t.Fatalf("got %+v and %v", j.Counts(), err)
	}
	if order.Rerun.Readers != uint64(j.Attempts()) || order.Reservation() < order.Terms.Reservation()+int64(12*j.Attempts()) {
		t.Errorf("%d bytes are reserved for %d inherited attempts", order.Reservation()-order.Terms.Reservation(), j.Attempts())
	}
}

func TestARerunWhoseChargesWereSwappedNeverDeals(t *testing.T) {
	s, sh, order := awaitingRerun(t, 1000)
	nobody := bytes.Repeat([]byte{0, 0}, 1000)
	must.Get(0, s.Archives.WriteCharges(t.Context(), archive.ChargesOf(order.Input(), order.Input()), order.Input(), [][]byte{nobody}))
	if err := s.feed(t.Context(), sh, order.ID); err == nil || sh.k.Job(order.ID).Inherited() {
		t.Errorf("the rerun took them, with %v", err)
	}
}

func BenchmarkFeedingTheChargesOf600000Groups(b *testing.B) {
	for b.Loop() {
		b.StopTimer()
		s, sh, order := awaitingRerun(b, 600_000)
		b.StartTimer()
		must.Get(0, s.feed(b.Context(), sh, order.ID))
		b.ReportMetric(float64(-sh.entriesLeft), "entries")
		b.ReportMetric(float64(must.Get(s.Blobs.Stat(b.Context(), archive.ChargesOf(order.Input(), order.Input()).Key)).Size), "stored-B")
	}
}
