package blob

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/base/headway"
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
			answer, err := (&stallWatch{next: &dawdler{pauses: c.pauses}}).RoundTrip(request)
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

// A swallower takes a whole request at once, as a local proxy does, and then needs so long to answer.
type swallower time.Duration

func (s swallower) RoundTrip(r *http.Request) (*http.Response, error) {
	_, _ = io.Copy(io.Discard, r.Body)
	sleep.For(r.Context(), time.Duration(s))
	return &http.Response{Body: http.NoBody}, r.Context().Err()
}

func TestAStoreThatWorksUnseenGetsItsTimeInTheEnd(t *testing.T) {
	for _, c := range []struct {
		method, url string
		bytes       int
		takes       time.Duration
		tries       int
	}{
		{http.MethodPost, "/?uploadId=1", 100, 100 * time.Second, 1},
		{http.MethodPost, "/?uploadId=1", 100, 15 * time.Minute, 4},
		{http.MethodPut, "/", partBytes, 20 * time.Second, 1},
		{http.MethodPut, "/", partBytes, 5 * time.Minute, 6},
	} {
		synctest.Test(t, func(t *testing.T) {
			watch, tries := &stallWatch{next: swallower(c.takes)}, 0
			for err := errStalled; errors.Is(err, errStalled) && tries < 10; tries++ {
				ctx, cancel := headway.Within(t.Context(), 2*stallAfter)
				request, _ := http.NewRequestWithContext(ctx, c.method, c.url, bytes.NewReader(make([]byte, c.bytes)))
				if _, err = watch.RoundTrip(request); ctx.Err() != nil {
					t.Errorf("%+v: the caller heard of no headway", c)
				}
				cancel()
			}
			if tries != c.tries {
				t.Errorf("%+v took %d tries", c, tries)
			}
		})
	}
}

func TestTheLargestObjectFitsInThePartsThatS3Allows(t *testing.T) {
	var sum int64
	for sent := range 10_000 {
		if sum += partSize(sent); partSize(sent) > 5<<30 {
			t.Fatalf("part %d has %d bytes", sent+1, partSize(sent))
		}
	}
	if sum < 5<<40 {
		t.Errorf("they hold %d GiB", sum>>30)
	}
}

func TestAStoreThatSendsItsStatusFirstStillHasTimeToJoinTheParts(t *testing.T) {
	for pause, want := range map[time.Duration]error{45 * time.Second: nil, time.Hour: errStalled} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := headway.Within(t.Context(), 2*stallAfter)
			defer cancel()
			request, _ := http.NewRequestWithContext(ctx, http.MethodPost, "/?uploadId=1", nil)
			answer, _ := (&stallWatch{next: &dawdler{pauses: []time.Duration{pause, pause}}}).RoundTrip(request)
			if _, err := io.ReadAll(answer.Body); !errors.Is(err, want) {
				t.Errorf("after pauses of %v: %v", pause, err)
			}
		})
	}
}

// A refuser answers every request with its status.
type refuser int

func (r refuser) RoundTrip(*http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: int(r), Body: io.NopCloser(strings.NewReader("<Error/>"))}, nil
}

func TestAnAnswerThatAsksForAnotherTryIsNoHeadway(t *testing.T) {
	for status, want := range map[refuser]bool{200: true, 404: true, 429: false, 500: false, 503: false} {
		moved := false
		request, _ := http.NewRequestWithContext(headway.Listen(t.Context(), func() { moved = true }), http.MethodGet, "/", nil)
		answer, err := (&stallWatch{next: status}).RoundTrip(request)
		if err != nil {
			t.Fatal(err)
		}
		if _, err = io.ReadAll(answer.Body); errors.Join(err, answer.Body.Close()) != nil || moved != want {
			t.Errorf("status %d: headway is %t, with the error %v", status, moved, err)
		}
	}
}
