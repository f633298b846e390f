package volunteer

import (
	"context"
	"encoding/json"
	"net/http"
	"strings"
	"sync"
	"testing"
)

func TestOrdersNeedThePasswordInTheFolder(t *testing.T) {
	dir := t.TempDir()
	c, err := listen(dir)
	if err != nil {
		t.Fatal(err)
	}
	var serving sync.WaitGroup
	defer serving.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	obeyed := make(chan Order, 2)
	serving.Go(func() {
		c.serve(ctx, func(_ context.Context, r Request) Status { obeyed <- r.Order; return Status{Owner: "alice"} })
	})

	response, err := http.Post("http://"+c.Addr+"/leave", "", nil)
	if err != nil || response.Body.Close() != nil || response.StatusCode != http.StatusForbidden {
		t.Fatalf("with no password: %v, %v", response, err)
	}
	if status, err := send(ctx, dir, Request{Order: Pause}); err != nil || status.Owner != "alice" || <-obeyed != Pause {
		t.Errorf("with the password: %+v, %v", status, err)
	}
}

func TestARecordThatCannotBeReadNamesTheCause(t *testing.T) {
	for data, want := range map[string]string{`{"capline_worker":2}`: "upgrade", `{"capline_worker":1,`: "damaged", `{}`: "damaged", ``: "damaged"} {
		if _, err := parseRecord([]byte(data)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v", data, err)
		}
	}
}

func FuzzARecordThatIsReadCanBeSavedUnchanged(f *testing.F) {
	f.Add([]byte(`{"capline_worker":1,"identity":{"machine":3,"owner":"alice"},"settings":{"cores":2},"totals":{"tasks":9}}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		first, err := parseRecord(data)
		if err != nil {
			return
		}
		saved, _ := json.Marshal(first)
		second, err := parseRecord(saved)
		if again, _ := json.Marshal(second); err != nil || string(again) != string(saved) || second.Settings != first.Settings || second.Totals != first.Totals {
			t.Errorf("%q came back as %q: %v", data, saved, err)
		}
	})
}
