package history

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"capline/internal/lab/drill/scenario"
	"capline/internal/proto/ident"
)

func sampleLog() Log {
	log := (&Reply{Machine: 3, Idle: 1, Asked: 2, Got: 3, Keys: []Key{{Task: ident.GroupTask(17)}, {Task: ident.CombineTask(3), Inputs: []uint32{4, 9}}}}).Append(nil)
	log = (&Report{Machine: 0, Sent: 4, Results: []Result{{Task: ident.GroupTask(17), Digest: DigestOf([]byte("abc"))}}}).Append(log)
	return (&Page{At: 5, Until: ToTheEnd, Final: true, Results: []Result{{Task: ident.GroupTask(17), Digest: 0xab, Wrong: true}}}).Append(log)
}

func TestCSVHasTheColumnsOfTheFormat(t *testing.T) {
	file, err := scenario.Parse([]byte(`{"fleet": [{"name": "a,b", "owners": 2, "machines": 2}], "jobs": [{"name": "j", "groups": 20}]}`))
	if err != nil {
		t.Fatal(err)
	}
	cast, _ := file.Draw()
	dir := t.TempDir()
	if err := WriteCSV(dir, cast, 0, sampleLog()); err != nil {
		t.Fatal(err)
	}
	if err := WriteMergesCSV(dir, cast, []Merge{{6, 7, []uint32{0, 1}}}); err != nil {
		t.Fatal(err)
	}
	for name, want := range map[string]string{
		"keys-0.csv":    "asked_ns,got_ns,enrollment,job,task,group\n2,3,\"a,b-1\",j-0,g17,17\n2,3,\"a,b-1\",j-0,c3,4\n2,3,\"a,b-1\",j-0,c3,9\n",
		"reports-0.csv": "sent_ns,acked_ns,enrollment,job,task,digest\n4,0,\"a,b-0\",j-0,g17,ba7816bf8f01cfea\n",
		"reads-0.csv":   "at_ns,job,task,digest,correct,final\n5,j-0,g17,00000000000000ab,0,1\n",
		"merges.csv":    "sent_ns,acked_ns,enrollments\n6,7,\"a,b-0 a,b-1\"\n",
	} {
		if got, _ := os.ReadFile(filepath.Join(dir, name)); string(got) != want {
			t.Errorf("%s:\n%s\nwant:\n%s", name, got, want)
		}
	}
}

func TestAStoreKeepsEachJobsRecordsInOrderAcrossSpills(t *testing.T) {
	store, err := NewStore(filepath.Join(t.TempDir(), "history"), 2)
	if err != nil {
		t.Fatal(err)
	}
	var want Log
	for n := uint32(0); len(want) < 3*spillAt; n++ {
		record := (&Reply{Machine: n}).Append(nil)
		want = append(want, record...)
		store.Add(1, record)
	}
	for job, want := range []Log{nil, want} {
		if got, err := store.Load(job); err != nil || !bytes.Equal(got, want) {
			t.Errorf("job %d: got %d bytes and %v, want %d", job, len(got), err, len(want))
		}
	}
}

func TestALogCutShortIsAnError(t *testing.T) {
	if log := sampleLog(); log[:len(log)-1].Visit(Visitor{}) == nil {
		t.Error("no error")
	}
}

func FuzzVisit(f *testing.F) {
	f.Add([]byte(sampleLog()))
	rewrite := func(log Log) (out Log, err error) {
		err = log.Visit(Visitor{
			Reply:  func(h *Reply) { out = h.Append(out) },
			Report: func(r *Report) { out = r.Append(out) },
			Page:   func(p *Page) { out = p.Append(out) },
		})
		return out, err
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		once, _ := rewrite(data)
		if twice, err := rewrite(once); err != nil || !bytes.Equal(once, twice) {
			t.Errorf("records changed on being read again: %v", err)
		}
	})
}
