package sim

import (
	"testing"

	"capline/client"
	"capline/internal/base/must"
)

func TestEachProfileFromBeforeAnOldStoreIsStoppedOnce(t *testing.T) {
	play(t, 3, func(w *world) {
		_, back := w.restoreOnCopy(false)
		login := must.Get(w.customer.SharedLogin(w.ctx, w.newFolder()))
		program := func(folder string) *client.Client {
			c := must.Get(client.New(login, client.Options{Dial: w.visitor("colleague").dial, Patience: 2 * calmLimit, SentDir: folder}))
			must.Get(c.SharedLogin(w.ctx, w.newFolder()))
			return c
		}
		submit := func(folder string) error {
			c := program(folder)
			defer c.Close()
			_, err := w.submit(w.ctx, c)
			return err
		}
		colleagues := w.newFolder()
		program(colleagues).Close()
		back()
		w.expectStoppedOnce()
		if err := submit(colleagues); client.CodeOf(err) != client.Refused {
			w.failf("a colleague's first submit gives %v", err)
		}
		w.demand(submit(colleagues), "the colleague's second submit")
		w.demand(submit(w.newFolder()), "a submit from a new folder")
	})
}
