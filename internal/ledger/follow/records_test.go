package follow

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"testing"

	"capline/internal/base/blob"
	"capline/internal/base/must"
	"capline/internal/kernel"
	"capline/internal/ledger/archive"
	"capline/internal/ledger/lead"
	"capline/internal/policy"
	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/pack"
)

// A ledShard is a kernel that applies its policy's commands at once.
type ledShard struct {
	lead.Shard
	k *kernel.Kernel
	p *policy.Policy
}

func (s *ledShard) Do(_ context.Context, steps []byte, read func(*kernel.Kernel, *policy.Policy)) error {
	if s.k.Apply(append(kernel.NewEntry(nil), steps...), false); read != nil {
		read(s.k, s.p)
	}
	s.k.Apply(kernel.NewEntry(nil).Decided(s.p.Plan(policy.Conditions{}, nil)), false)
	return nil
}

func TestRerunsAndJobsOfAnEarlierReleaseLearnTheSizeOfTheirRecords(t *testing.T) {
	ctx, store := t.Context(), must.Get(blob.Open(t.TempDir()))
	s := feedFrom(store)
	terms := job.Terms{Groups: 10, Documents: 10, Cap: 5, Checks: 1, Weight: 1}
	terms.Function.Module[0] = 1
	put := func(m *pack.Manifest) job.Order {
		data, hash, err := m.Encode()
		must.Get(0, errors.Join(err, store.Put(ctx, pack.Manifests.Key(m.Job, hash), bytes.NewReader(data), int64(len(data)))))
		return job.Order{ID: m.Job, Terms: terms, Manifest: hash}
	}
	upload := &pack.Manifest{Job: ident.Job{1}, Terms: terms, Packs: []pack.Ref{{Groups: 10, Size: 100_000}}}
	first := put(upload)
	must.Get(0, store.Put(ctx, upload.Layouts()[0].Key(), bytes.NewReader(make([]byte, 30_000)), 30_000))
	must.Get(0, s.Archives.WriteCharges(ctx, archive.ChargesOf(first.ID, first.ID), first.ID, [][]byte{make([]byte, 2*terms.Groups)}))
	again := &pack.Manifest{Job: ident.Job{2}, Terms: terms, Rerun: &pack.Source{Job: first.ID, Manifest: first.Manifest}}
	rerun := put(again)
	rerun.Rerun = &job.Rerun{Input: first.ID, After: first.ID, Charges: must.Get(s.Archives.ChargesFor(ctx, again, first.ID, func([]byte) error { return nil })).Sum}

	sh := &ledShard{k: new(kernel.Kernel)}
	sh.k.Apply(kernel.NewEntry(nil).Follow(&feed.Update{To: 1, Open: []job.Order{first, rerun}}).Store(first.ID, 0, 10, ident.Hash{}), false)
	sh.p = policy.New(sh.k.View(), rand.New(rand.NewPCG(1, 1)))
	s.sizeEarlierRecords(ctx, sh)
	must.Get(0, s.feed(ctx, sh, rerun.ID))
	for _, j := range sh.k.Jobs() {
		if noted := job.ReadNote(j.Note()).RecordBytes; noted != 3000 {
			t.Errorf("job %d has records of %d bytes", j.Number(), noted)
		}
	}
}
