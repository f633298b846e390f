package blob

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/base/sleep"
)

// A dawdler is a store that takes a pause before it reads each byte of a request, and before each of its answer.
type dawdler struct {
	pauses  []time.Duration
	request *http.Request
}

func (d *dawdler) Read(p []byte) (int, error) {
	if len(d.pauses) == 0 {
		return 0, io.EOF
	}
	sleep.For(d.request.Context(), d.pauses[0])
	d.pauses = d.pauses[1:]
	return 1, d.request.Context().Err()
}

func (d *dawdler) RoundTrip(r *http.Request) (*http.Response, error) {
	d.request = r
	for range r.ContentLength {
		if _, err := d.Read(nil); err != nil {
			return nil, err
		}
		_, _ = r.Body.Read(make([]byte, 1))
	}
	return &http.Response{Body: io.NopCloser(d)}, nil
}

func TestOnlyARequestThatMakesNoProgressIsGivenUp(t *testing.T) {
	const slow, never = stallAfter - time.Second, time.Hour
	for _, c := range []struct {
		pauses []time.Duration
		want   error
	}{
		{[]time.Duration{slow, slow, slow, slow}, nil},
		{[]time.Duration{never}, errStalled},
		{[]time.Duration{0, never}, errStalled},
		{[]time.Duration{0, 0, 0, never}, errStalled},
	} {
		synctest.Test(t, func(t *testing.T) {
			request, _ := http.NewRequest(http.MethodPut, "/", strings.NewReader("ab"))
			answer, err := stallWatch{&dawdler{pauses: c.pauses}, stallAfter}.RoundTrip(request)
			if err == nil {
				time.Sleep(never) // A reader may take its time.
				_, err = io.ReadAll(answer.Body)
			}
			if !errors.Is(err, c.want) {
				t.Errorf("after the pauses %v: %v", c.pauses, err)
			}
		})
	}
}
