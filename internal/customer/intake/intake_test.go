package intake

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"capline/internal/proto/spec"
)

type files map[string]string

// write makes the files in a new folder, and returns the path of name in it.
func write(t testing.TB, name string, files files) string {
	t.Helper()
	dir := t.TempDir()
	for name, content := range files {
		path := filepath.Join(dir, name)
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(content), 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	return filepath.Join(dir, name)
}

func loadFile(t testing.TB, content string) string {
	t.Helper()
	return write(t, "load", files{"load": content})
}

func scan(t testing.TB, path string, options Options) *Input {
	t.Helper()
	in, err := Scan(t.Context(), path, options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := in.Close(); err != nil {
			t.Error(err)
		}
	})
	return in
}

// groupsOf reads everything, and checks it against the counts from the scan.
func groupsOf(t *testing.T, in *Input) (groups [][]Document) {
	t.Helper()
	documents, size := 0, int64(0)
	for group, err := range in.All(t.Context()) {
		if err != nil {
			t.Fatal(err)
		}
		groups, documents = append(groups, group), documents+len(group)
		for _, doc := range group {
			size += int64(len(doc.Bytes))
		}
	}
	if documents != in.Documents || len(groups) != in.Groups || size != in.Bytes {
		t.Fatalf("read %d documents, %d groups and %d bytes; the scan counted %d, %d and %d", documents, len(groups), size, in.Documents, in.Groups, in.Bytes)
	}
	return groups
}

// expectGroups compares with groups written as "id=text id=text".
func expectGroups(t *testing.T, in *Input, want ...string) {
	t.Helper()
	var got []string
	for _, group := range groupsOf(t, in) {
		var docs []string
		for _, doc := range group {
			docs = append(docs, doc.ID+"="+string(doc.Bytes))
		}
		got = append(got, strings.Join(docs, " "))
	}
	if !slices.Equal(got, want) {
		t.Errorf("got  %q\nwant %q", got, want)
	}
}

func TestFolderIsReadInPathOrderWithoutSystemFiles(t *testing.T) {
	in := scan(t, write(t, ".", files{
		"b.bin": "\xff\x00\r\n", "a/é.txt": "", "a/deep/c": "c", ".DS_Store": "x", "a/Thumbs.db": "x", ".git/config": "x",
	}), Options{DocsPerGroup: 2, TakesBytes: true})
	expectGroups(t, in, "a/deep/c=c a/é.txt=", "b.bin=\xff\x00\r\n")
	if in.Skipped != 3 {
		t.Errorf("skipped %d, want 3", in.Skipped)
	}
}

func TestScatteredFamiliesStayWhole(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	const documents = 20_000
	familyOf, sizes := map[string]string{}, map[string]int{}
	var csv strings.Builder
	csv.WriteString("id,family,text\n")
	for i := range documents {
		id, family := fmt.Sprint("D", i), ""
		if random.IntN(3) > 0 {
			family = fmt.Sprint("F", random.IntN(1+random.IntN(5000)))
			sizes[family]++
		}
		familyOf[id] = family
		fmt.Fprintf(&csv, "%s,%s,text of %s\n", id, family, id)
	}
	seen := map[string]bool{}
	for _, group := range groupsOf(t, scan(t, loadFile(t, csv.String()), Options{})) {
		for _, doc := range group {
			family := familyOf[doc.ID]
			whole := len(group) == sizes[family] && family == familyOf[group[0].ID]
			if sizes[family] > 1 && !whole || sizes[family] <= 1 && len(group) > DefaultDocsPerGroup || string(doc.Bytes) != "text of "+doc.ID {
				t.Fatalf("%s (%q), one of %d in family %q, is in a group of %d", doc.ID, doc.Bytes, sizes[family], family, len(group))
			}
			seen[doc.ID] = true
		}
	}
	if len(seen) != documents {
		t.Fatalf("read %d documents, want %d", len(seen), documents)
	}
}

func TestParentColumnsJoinEveryGeneration(t *testing.T) {
	path := loadFile(t, "DocID,ParentID,Text\nzipped,zip,\nloose,NULL,\nzip,mail,\norphan1,gone,\nmail,,\norphan2,gone,\nalone,NULL,x\n")
	expectGroups(t, scan(t, path, Options{}), "zipped= zip= mail=", "orphan1= orphan2=", "loose= alone=x")
	expectGroups(t, scan(t, path, Options{NoFamilies: true}), "zipped= loose= zip= orphan1= mail=", "orphan2= alone=x")
}

func TestGroupsKeepWithinTheByteLimit(t *testing.T) {
	path := write(t, "load", files{"load": "id,family,path\na,f,big\nb,f,big\nc,,big\n", "big": ""})
	resize := func(size int64) {
		if err := os.Truncate(filepath.Join(filepath.Dir(path), "big"), size); err != nil {
			t.Fatal(err)
		}
	}
	resize(spec.MaxGroupBytes / 2)
	if in := scan(t, path, Options{NoFamilies: true}); in.Groups != 2 {
		t.Errorf("%d groups, want 2", in.Groups)
	}
	resize(spec.MaxGroupBytes/2 + 1)
	expectError(t, path, Options{}, "line 2: the family that starts here")
	resize(spec.MaxGroupBytes + 1)
	expectError(t, path, Options{}, "larger than the 64 MiB")
}

func TestFingerprintFollowsIDsContentAndGrouping(t *testing.T) {
	seen := map[[32]byte]bool{}
	for _, rows := range []string{"a,,x\nb,,y\nc,,z", "a,,x\nb,,y\nd,,z", "a,,x\nb,,y\nc,,Z", "a,,xb\nb,,\nc,,z", "a,f,x\nb,,y\nc,f,z", "b,,y\na,,x\nc,,z"} {
		for _, perGroup := range []int{1, 2} {
			seen[scan(t, loadFile(t, "id,family,text\n"+rows), Options{DocsPerGroup: perGroup}).Fingerprint] = true
		}
	}
	// One input has a single loose document, so its grouping does not change.
	if len(seen) != 11 {
		t.Errorf("%d different fingerprints, want 11", len(seen))
	}
}

func TestAnEditAfterTheScanIsNeverYielded(t *testing.T) {
	for _, edit := range []struct{ name, content string }{
		{"b.txt", "TWO"}, {"b.txt", ""}, {"load", "id,path\na,a.txt\nB,b.txt\n"}, {"load", "id,path\na,a.txt\n"},
	} {
		path := write(t, "load", files{"load": "id,path\na,a.txt\nb,b.txt\n", "a.txt": "one", "b.txt": "two"})
		in := scan(t, path, Options{DocsPerGroup: 1})
		if err := os.WriteFile(filepath.Join(filepath.Dir(path), edit.name), []byte(edit.content), 0o600); err != nil {
			t.Fatal(err)
		}
		var errs []error
		for _, err := range in.All(t.Context()) {
			errs = append(errs, err)
		}
		if len(errs) != 2 || errs[0] != nil || !errors.Is(errs[1], ErrChanged) {
			t.Errorf("%+v: got %v", edit, errs)
		}
	}
}

func FuzzWhateverScansReadsBackAsCounted(f *testing.F) {
	for _, content := range savedForms() {
		f.Add(content)
	}
	f.Fuzz(func(t *testing.T, content string) {
		if in, err := Scan(t.Context(), loadFile(t, content), Options{}); err == nil {
			groupsOf(t, in)
			if err := in.Close(); err != nil {
				t.Fatal(err)
			}
		}
	})
}

func BenchmarkScatteredFamilies(b *testing.B) {
	const documents = 300_000
	random := rand.New(rand.NewPCG(1, 2))
	csv := []byte("id,family,text\n")
	for i := range documents {
		csv = fmt.Appendf(csv, "DOC-%08d,F%d,%s\n", i, random.IntN(documents/3), strings.Repeat("word ", 50))
	}
	path := loadFile(b, string(csv))
	for b.Loop() {
		for _, err := range scan(b, path, Options{}).All(b.Context()) {
			if err != nil {
				b.Fatal(err)
			}
		}
	}
	b.ReportMetric(float64(b.N*documents)/b.Elapsed().Seconds(), "documents/s")
}
