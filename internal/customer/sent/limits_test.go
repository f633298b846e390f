package sent

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"capline/internal/base/must"
	"capline/internal/lab/knownbugs"
	"capline/internal/proto/api"
)

// Each test has two cases with the same bytes and different right answers. It demands the answer that ordinary use needs.

// "Summarize page 7" may be the page that was classified, or another matter's. A mail with a new folder's name may be
// a copy, or three new words above a disclaimer. To refuse would stop every numbered export, and every sender's next short mail.
func TestLimitAChangedTextMayLookLikeANewOne(t *testing.T) {
	pages := compare(t, encoded(t, api.Secret{1}, nil, wordy(0).matter(1, within("Classify page #"))...), renumbered(wordy(0).matter(1, within("Summarize page #")))...).Known
	list := encoded(t, api.Secret{1}, nil, copied(4).matter(1, withFolder(5))...)
	mails := compare(t, list, renumbered(append(copied(4).matter(1, withFolder(6))[:1], wordy(150).matter(2, withFolder(7))...))...).Known
	if pages+mails > 0 {
		t.Fatalf("as new documents, %d pages and %d mails count as sent", pages, mails)
	}
	knownbugs.Expect(t, "some-changed-texts-look-new", true, "as changed copies, they get a second budget")
}

// With a few of each form, these may be new notices, or the same mails with new Bates numbers. They run at home with --only-new.
func TestLimitAFewNoticesOfAFormLookLikeReendorsedCopies(t *testing.T) {
	known := compare(t, encoded(t, api.Secret{1}, nil, copied(2).matter(1, within("*\nREF1000#"))...), renumbered(copied(2).matter(1, within("*\nREF2000#")))...).Known
	if known != matterRows {
		t.Fatalf("as restamped copies, only %d are known", known)
	}
	knownbugs.Expect(t, "new-form-letters-count-as-sent", true, fmt.Sprint("as new notices, ", known, " count as sent"))
}

// Forty mails may quote the kept one, or the banner that their firm puts on all mail. To keep them would keep a firm's whole mail at home.
func TestLimitAMuchQuotedPassageLooksLikeABanner(t *testing.T) {
	if rows := holdersOfFirst(t, mailsSharing(40, "^@***", slices.Repeat([]string{"^*^@***"}, 40)...), unchanged); len(rows) > 0 {
		t.Fatalf("for a banner, rows %d are kept", rows)
	}
	knownbugs.Expect(t, "replies-quote-part-of-a-kept-mail", true, "as replies, they are sent")
}

// The words may be a whole document that the prompt gives away, or a label that some slip sheet has too.
// Among millions of documents some have just a label's words, so a refusal would stop every prompt.
func TestLimitAShortDocumentLooksLikeALabel(t *testing.T) {
	const words = "Privileged and confidential"
	if PassagesOf([]byte(`{"labels": ["`+words+`", "Other"]}`)).Find([]byte(words)) != "" {
		t.Fatal("a label is refused")
	}
	knownbugs.Expect(t, "parameters-may-quote-a-short-document", true, "as a document, it is given to every owner")
}

// Texts that differ in a few words may be copies with endorsements of their own, or letters to different people.
// A sentence with a number may be one text under many Bates numbers, or many invoices, which must not all go to the same readers.
func TestLimitAnEndorsementMayLookLikeALettersOwnWords(t *testing.T) {
	greeted := func(row int, text string) string {
		return "for " + someWords(rand.New(rand.NewPCG(uint64(row), 1)), 2) + " " + text
	}
	docs := append(copied(matterRows).matter(1, greeted), wordy(0).matter(1, within("Please pay invoice INV-000#"))...)
	if texts := slices.Compact(must.Get(indexOf(docs...).source.EndorsedTexts(t.Context()))); len(texts) != len(docs) {
		t.Fatalf("as different letters, they count as %d", len(texts))
	}
	knownbugs.Expect(t, "stamped-copies-are-spread-uncounted", true, "as copies, they get readers of their own")
}
