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

func TestKnownRespelledParentsLookLikeCountedFamilies(t *testing.T) {
	in, err := Scan(t.Context(), inputOf(t, load("id,family_id,text\n001,,a\n002,,b\n003,1.0,c\n004,2.0,d\n")), Options{})
	if err == nil {
		defer func() { _ = in.Close() }()
	}
	knownbugs.Expect(t, "respelled-parents-look-like-counted-families", err == nil, fmt.Sprintf("the refusal to part the attachments from their mails is %v", err))
}

func TestKnownAnAttachmentsTextUnderAnUnusualKeyGetsNoRow(t *testing.T) {
	lines := load(`{"id":"M1","text":"a","attachments":[{"scan_result":"Please see the advice of our counsel."}]}
{"id":"A1","family":"M1","text":"b"}`)
	in, err := Scan(t.Context(), inputOf(t, lines), Options{})
	if err == nil {
		defer func() { _ = in.Close() }()
	}
	knownbugs.Expect(t, "attachments-text-looks-like-a-description", err == nil, fmt.Sprintf("the refusal to leave the attachment out is %v", err))
}

func TestKnownCountedFamiliesWithGapsAreRefused(t *testing.T) {
	in, err := Scan(t.Context(), inputOf(t, load("id,family_id,text\n001,,a\n004,1,b\n005,1,c\n002,,d\n006,3,e\n007,3,f\n003,,g\n")), Options{})
	if err == nil {
		defer func() { _ = in.Close() }()
	}
	knownbugs.Expect(t, "counted-families-with-gaps-are-refused", err != nil, fmt.Sprint("the refusal is ", err))
}

func TestKnownAnAttachmentsPlaceLooksLikeAnID(t *testing.T) {
	in, err := Scan(t.Context(), inputOf(t, load("id,family,attachment_id,text\n1,A,,a\n2,A,1,b\n3,B,,c\n4,B,1,d\n5,C,,e\n6,C,1,f\n")), Options{})
	if err == nil {
		defer func() { _ = in.Close() }()
	}
	knownbugs.Expect(t, "attachments-keyed-by-plain-ids-go-unseen", err != nil, fmt.Sprint("the refusal is ", err))
}

func TestKnownAnAttachmentThatEveryMailSharesLooksLikeACount(t *testing.T) {
	in, err := Scan(t.Context(), inputOf(t, load("id,family,Attachments,text\n1,A,7,a\n2,A,,b\n3,B,7,c\n4,B,,d\n5,C,7,e\n6,C,,f\n7,,,g\n")), Options{})
	if err == nil {
		defer func() { _ = in.Close() }()
	}
	knownbugs.Expect(t, "attachments-keyed-by-plain-ids-go-unseen", err == nil, fmt.Sprintf("the refusal to part the attachment from its mails is %v", err))
}
