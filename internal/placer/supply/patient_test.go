package supply

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/base/blob"
	"capline/internal/base/headway"
	"capline/internal/base/sleep"
	"capline/internal/proto/pack"
)

// A crawling store takes ten minutes over each blob, and moves all the while.
type crawling struct{ blob.Store }

func (c crawling) Create(ctx context.Context, key string, data []byte) error {
	for range 600 {
		sleep.For(ctx, time.Second)
		headway.Note(ctx)
	}
	return c.Store.Create(ctx, key, data)
}

// A listening sender counts the interim answers.
type listening struct {
	*httptest.ResponseRecorder
	told int
}

func (l *listening) WriteHeader(status int) {
	if status == http.StatusProcessing {
		l.told++
	} else {
		l.ResponseRecorder.WriteHeader(status)
	}
}

func sendToCrawlingStore(desk uploadDesk) *listening {
	desk.store.Store = crawling{desk.store.Store}
	r, sender := uploadRequest("PUT", pack.Packs, somePack(uploadJob)), &listening{ResponseRecorder: httptest.NewRecorder()}
	r.Header.Set(pack.HeadwayHeader, "1")
	desk.ServeHTTP(sender, r)
	return sender
}

func TestAPackThatMovesToASlowStoreGoesOnAndItsSenderHearsSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if sender := sendToCrawlingStore(newDesk(t)); sender.Code != http.StatusOK || sender.told < 290 {
			t.Errorf("after %d interim answers: %d %s", sender.told, sender.Code, sender.Body)
		}
	})
}

func TestADeletionStopsASlowPackInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		desk, began := newDesk(t), time.Now()
		files := desk.store.Store
		time.AfterFunc(2*time.Minute, func() { _ = files.DeletePrefix(t.Context(), pack.Prefix(uploadJob)) })
		sender := sendToCrawlingStore(desk)
		if took := time.Since(began); sender.Code != http.StatusUnprocessableEntity || took > 2*time.Minute+pack.StoreWithin {
			t.Errorf("after %v: %d %s", took, sender.Code, sender.Body)
		}
	})
}
