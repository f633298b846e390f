package intake

import "testing"

func TestAnAttachmentsNameIsNoText(t *testing.T) {
	expectReadings(t, map[string]reading{
		"under file": {files: load(`{"id":"M1","text":"a","attachments":[{"file":"Fw: Agreement with Acme Holdings Inc.","attachment_name":"Are we still on for lunch?"}]}`), want: "M1=a"},
	})
}

func TestOnlySomeHeadingsMayTieRowsByASmallNumber(t *testing.T) {
	for heading, want := range map[string]bool{"converted": false, "age_group": false, "conversation_turn": false, "conversation_id": true, "doc_group_no": true, "thread": true} {
		if headingOf(heading).MayTie != want {
			t.Errorf("%s gives %t", heading, !want)
		}
	}
}
