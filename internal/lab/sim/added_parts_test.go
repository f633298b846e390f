package sim

import (
	"bytes"
	"context"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"capline/internal/base/must"
	"capline/internal/proto/api"
)

func TestAPartThatWasAddedAndCutOffStandsAndHoldsUpNoOther(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		id, own := must.Get(w.submit(w.ctx, w.customer)).ID(), w.ledgers[0].config.Vault().Incarnation()
		content := func(fill uint32) []byte { return bytes.Repeat([]byte{byte(fill)}, api.ListPartBytes) }
		put := func(ctx context.Context, number, fill uint32) error {
			return errorOf(api.PutList.Call(ctx, w.customer.Caller(), api.ListPart{Job: id, Number: number, Sealed: content(fill)}))
		}
		expect := func(number uint32) {
			if got, err := api.GetList.Call(w.ctx, w.customer.Caller(), api.ListPart{Job: id, Number: number, StoredBy: own}); !bytes.Equal(got, content(number)) {
				w.failf("part %d is not as it was first sent: %v", number, err)
			}
		}
		w.demand(put(w.ctx, 1, 1), "adding a part")
		mend := w.refuse(refusal{prefix: "archives/sent/"})
		ctx, cancel := context.WithTimeout(w.ctx, time.Second)
		defer cancel()
		if put(ctx, 2, 2) == nil {
			w.failf("a part that the store refused was confirmed")
		}
		for _, p := range w.ledgers {
			w.cutPower(p)()
		}
		expect(2)
		mend()
		var parts errgroup.Group
		for number := range uint32(4) {
			parts.Go(func() error { return put(w.ctx, 1+number, max(1+number, 3)) })
		}
		w.demand(parts.Wait(), "adding parts side by side")
		for number := range uint32(4) {
			expect(1 + number)
		}
		if copies := w.copiesOf("archives/sent/"); copies < 2*4 {
			w.failf("the ledgers have %d copies", copies)
		}
	})
}

func TestAListThatTheStoreRefusedIsNotWrittenLater(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		must.Get(w.submit(w.ctx, w.customer))
		before, mend := w.storeNow(), w.refuse(refusal{prefix: "archives/sent/"})
		ctx, cancel := context.WithTimeout(w.ctx, 3*time.Second)
		defer cancel()
		if errorOf(w.submit(ctx, w.customer)) == nil {
			w.failf("a job opened with no list")
		}
		mend()
		time.Sleep(time.Minute)
		w.expectStoreAsAt(before, "/heads/")
	})
}

func TestALostListThatIsSentAgainIsNotHeldInTheDirectory(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		id := must.Get(w.submit(w.ctx, w.customer)).ID()
		w.loseWithAllCopies("archives/sent/")
		part := api.ListPart{Job: id, Number: 1, Sealed: []byte{1}, StoredBy: w.ledgers[0].config.Vault().Incarnation()}
		must.Get(api.PutList.Call(w.ctx, w.customer.Caller(), part))
		w.refuse(refusal{prefix: "archives/sent/"})
		ctx, cancel := context.WithTimeout(w.ctx, time.Second)
		defer cancel()
		part.Number++
		if errorOf(api.PutList.Call(ctx, w.customer.Caller(), part)) == nil || errorOf(api.GetList.Call(w.ctx, w.customer.Caller(), part)) == nil {
			w.failf("a part that the store refused was taken")
		}
	})
}
