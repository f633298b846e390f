package intake

import (
	"fmt"
	"testing"

	"capline/internal/lab/knownbugs"
)

func TestKnownAttachmentsAreKeyedByIDsThatLookLikePlaces(t *testing.T) {
	lines := load(`{"id":"M1","family":"F","text":"a"}
{"id":"A1","family":"F","text":"b"}
{"id":"M2","text":"c","attachments":{"1":{"size":3}}}
{"id":"1","text":"d"}`)
	in, err := Scan(t.Context(), inputOf(t, lines), Options{})
	if err == nil {
		defer func() { _ = in.Close() }()
	}
	knownbugs.Expect(t, "attachments-keyed-by-plain-ids-go-unseen", err == nil, fmt.Sprintf("the refusal to part the attachment from its mail is %v", err))
}
