package intake

import (
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/japanese"

	"capline/internal/base/must"
)

func TestNoPartOfAMailIsMisreadOrLostInSilence(t *testing.T) {
	const photo = "\xff\xd8\xff\xe0\x00\x00"
	inCharset := func(name, content string) string {
		return encodedPart("Content-Type: text/plain; charset="+name, content)
	}
	cut := func(part string) string { return part[:strings.LastIndex(part, "\n--")-3] }
	for name, test := range map[string]struct {
		part string
		// want has the start of each row.
		want []string
	}{
		"a code page":         {inCharset("CP932", must.Get(japanese.ShiftJIS.NewEncoder().String("契約"))), []string{"m=契約\n"}},
		"a charset of IANA's": {inCharset("ibm850", must.Get(charmap.CodePage850.NewEncoder().String("Grüße"))), []string{"m=Grüße\n"}},
		"an unknown charset":  {inCharset("x-ours", "Gr\x81\xe1e"), []string{"m is in a charset"}},
		"ASCII in one":        {inCharset("x-ours", "terms"), []string{"m=terms\n"}},
		"no charset":          {inCharset("unknown-8bit", "Gr\xfc\xdfe"), []string{"m=Grüße\n"}},
		"a photo with an ID":  {multipart("mixed", plainPart("See it"), encodedPart("Content-Type: image/jpeg; name=a.jpg\nContent-ID: <x>", photo)), []string{"m=See it\n", "m/1-a.jpg is "}},
		"a related scan":      {multipart("related", "Content-Type: text/html\n\nSee it", attached("a.jpg", "image/jpeg", photo)), []string{"m=See it\n", "m/1-a.jpg is "}},
		"PGP in the body":     {plainPart("-----BEGIN PGP MESSAGE-----\n\nhQEMA\n"), []string{"m is encrypted"}},
		"a body that is cut":  {cut(multipart("mixed", plainPart("We do not agree"))), []string{"m is cut short"}},
		"a cut alternative":   {cut(multipart("alternative", plainPart("We do not agree"), "Content-Type: text/html\n\nWe do not")), []string{"m=We do not agree\n"}},
		"a printed mail":      {"Sent: 3 May 2021\nAttachments: memo.docx\n\nTerms", []string{"m=Sent: 3 May 2021\nSubject: deal\nAttachments: memo.docx\n\nTerms\n"}},
	} {
		if got := rowsOfMail(mailOf(test.part)); !slices.EqualFunc(got, test.want, strings.HasPrefix) {
			t.Errorf("%s: got %q, want %q", name, got, test.want)
		}
	}
}
