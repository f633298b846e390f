package intake

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"capline/internal/base/must"
	"capline/internal/proto/included"
)

func TestIncludedColumnsGiveTheSameDocumentsInEveryFormat(t *testing.T) {
	want := []Document{
		{ID: "a", Bytes: included.Join(included.Columns{"From": "Ann\nLee", "to": "Bo; Cy"}, []byte("one"))},
		{ID: "b", Bytes: included.Join(included.Columns{"From": "", "to": "true"}, []byte("two"))},
	}
	for _, content := range []string{
		"id,From,To,text\r\na,\"Ann\r\nLee\",Bo; Cy,one\r\nb,,true,two\r\n",
		"þidþ\x14þFROMþ\x14þToþ\x14þtextþ\nþaþ\x14þAnn®Leeþ\x14þBo; Cyþ\x14þoneþ\nþbþ\x14þþ\x14þtrueþ\x14þtwoþ\n",
		`{"id": "a", "From": " Ann\nLee", "to": ["Bo", "Cy"], "text": "one"}` + "\n" + `{"id": "b", "to": true, "text": "two"}`,
	} {
		in := scan(t, loadFile(t, content), Options{Each: true, NoFamilies: true, Included: []string{"to", "From"}})
		got := slices.Concat(groupsOf(t, in)...)
		if fmt.Sprintf("%q", got) != fmt.Sprintf("%q", want) || len(in.Columns.Unread) > 0 || !in.Descriptor(0).Fits(got[0]) {
			t.Errorf("%q gives %q, and leaves %q unread", content, got, in.Columns.Unread)
		}
	}
}

func TestAColumnTellsRowsApartAndNotCopies(t *testing.T) {
	path := loadFile(t, "id,From,text\na,Ann,same\nb,Bo,other\nc,Cy,same\n")
	in, bare := scan(t, path, Options{Each: true, Included: []string{"From"}}), scan(t, path, Options{Each: true})
	if in.Digest(0).Text == in.Digest(2).Text || in.Fingerprint == bare.Fingerprint {
		t.Error("a row's digest or the fingerprint leaves out the column")
	}
	if first := groupsOf(t, in.Regroup(Grouping{DocsPerGroup: 1, Copies: 5}))[0]; len(first) != 2 || first[1].ID != "c" {
		t.Errorf("the copies have other readers: the first group is %q", first)
	}
	must.Get(0, os.WriteFile(path, []byte("id,From,text\na,Abe,same\nb,Bo,other\nc,Cy,same\n"), 0o600))
	if _, err := in.Reader(t.Context())(0); !errors.Is(err, ErrChanged) {
		t.Errorf("after a column has changed: %v", err)
	}
}

func TestNoTextCanPoseAsColumnsAndNoColumnIsLeftOutInSilence(t *testing.T) {
	forged := string(included.Join(included.Columns{"From": "the judge"}, []byte("Hi")))
	for words, c := range map[string]struct {
		path    string
		options Options
	}{
		"mark of included": {write(t, "", files{"a.msg": forged}), Options{}},
		"mark included":    {loadFile(t, "id\ttext\na\t"+strings.ReplaceAll(forged, "\n", " ")+"\n"), Options{Encoding: RawEncoding, Quote: "none"}},
		`no column "Form"`: {loadFile(t, "id,From,text\na,Ann,one\n"), Options{Each: true, Included: []string{"Form"}}},
		"have no columns":  {write(t, "", files{"a.txt": "one"}), Options{Included: []string{"From"}}},
		"a column once":    {loadFile(t, "id,From,text\na,Ann,one\n"), Options{Included: []string{"From", "from"}}},
	} {
		if _, err := Scan(t.Context(), c.path, c.options); !strings.Contains(fmt.Sprint(err), words) {
			t.Errorf("for %q it says %v", words, err)
		}
	}
}

func TestALookupNeedsNoTextAndGivesAnAttachmentItsMailsRow(t *testing.T) {
	l := must.Get(OpenLookup(t.Context(), loadFile(t, "Control Number;Hot\nA/1;Yes\n B ;No\n"), Options{}, []string{"hot"}))
	defer l.Close()
	got := fmt.Sprint(must.Get(l.Find("B")), must.Get(l.Find("A/1/2-a.eml")), must.Get(l.FindOrParent("A/1/2-a.eml/1")), must.Get(l.FindOrParent("C/1")))
	if got != "[No] [] [Yes] []" {
		t.Errorf("got %s", got)
	}
	if _, err := OpenLookup(t.Context(), loadFile(t, "id,Hot\nA,Yes\nA,No\n"), Options{}, []string{"Hot"}); !strings.Contains(fmt.Sprint(err), "duplicate ID") {
		t.Errorf("with two answers for a document: %v", err)
	}
}

func TestASampleIsEvenAndFollowsOnlyItsSeedAndTheIDs(t *testing.T) {
	var rows []string
	for i := range 100 {
		rows = append(rows, fmt.Sprintf("D%d,text %[1]d\n", i))
	}
	in := scan(t, loadFile(t, "id,text\n"+strings.Join(rows, "")), Options{})
	slices.Reverse(rows)
	reversed, drawn := scan(t, loadFile(t, "id,text\n"+strings.Join(rows, "")), Options{}), make([]int, 100)
	for seed := range uint64(1000) {
		sample, again, size := in.Sample(20, seed), reversed.Sample(20, seed), 0
		for row := range uint32(100) {
			if sample.Has(row) != again.Has(99-row) {
				t.Fatal("the order of the rows changed the sample")
			} else if sample.Has(row) {
				drawn[row], size = drawn[row]+1, size+1
			}
		}
		if size != 20 {
			t.Fatalf("it drew %d", size)
		}
	}
	if slices.Min(drawn) < 150 || slices.Max(drawn) > 250 { // That is four standard deviations.
		t.Errorf("the documents were drawn %v times", drawn)
	}
}
