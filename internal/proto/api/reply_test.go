package api

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestAReplyThatIsTooLargeIsAFinalErrorThatSaysSo(t *testing.T) {
	_, key, _ := SealCall(EnvelopePublic(clusterKey), Call{})
	sealed := key.Seal(SegmentBytes{make([]byte, MaxReply)}, nil)
	if err := key.Open(sealed, new(SegmentBytes)); CodeOf(err) != TooLarge || !strings.Contains(err.Error(), "the limit is 67108864") {
		t.Errorf("a reply of %d bytes gives %v", len(sealed), err)
	}
}

// A cuttingLine breaks every reply at the same place.
type cuttingLine struct{ tries int }

func (l *cuttingLine) RoundTrip(*http.Request) (*http.Response, error) {
	l.tries++
	time.Sleep(time.Second / 2)
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(strings.Repeat("x", 3*headwayBytes)))}, nil
}

func TestARepeatThatGetsNoFurtherIsNoHeadway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		line := new(cuttingLine)
		caller := NewCallerWith(testToken("127.0.0.1:1"), &http.Client{Transport: line})
		caller.Patience = 5 * time.Second
		if _, err := WhoAmI.Call(t.Context(), caller, None{}); CodeOf(err) != Unavailable || line.tries > 11 {
			t.Errorf("after %d tries: %v", line.tries, err)
		}
	})
}

func TestADryRunsPagesAreJoinedInTheOrderOfTheJobs(t *testing.T) {
	pages := map[int]PreviewPage{
		0: {Names: []string{"a", "b"}, Effects: []PlacedEffect{{0, JobEffect{Name: "first"}}, {2, JobEffect{Name: "its rerun"}}}, Next: 1},
		1: {Next: 5},
		5: {Effects: []PlacedEffect{{1, JobEffect{Name: "second"}}}},
	}
	reply, err := JoinPreview(func(from int) (PreviewPage, error) { return pages[from], nil })
	if err != nil || len(reply.Names) != 2 || len(reply.Effects) != 3 || reply.Effects[1].Name != "second" || reply.Effects[2].Name != "its rerun" {
		t.Errorf("they make %+v: %v", reply, err)
	}
}
