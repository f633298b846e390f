package intake

import (
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"capline/internal/customer/intake/parquetrows"
	"capline/internal/proto/spec"
)

func TestCaplinesOwnFilesAreToldFromDocumentsThatResembleThem(t *testing.T) {
	token, hex := "capline-owner-"+strings.Repeat("Ab_-", 40), strings.Repeat("0f", 32)
	for _, c := range []struct {
		files files
		own   string
	}{
		{files{"x.csv": "\ufeff\"Doc, No\";\"label\";\"problem\"\r\nA;spam;\r\n"}, "x.csv"},
		{files{"x.csv": "id,label,problem\n" + strings.Repeat("x", spec.MaxGroupBytes)}, "x.csv"},
		{files{"x.jsonl": `{"id":"letter","label":"a","score":1}` + "\n"}, "x.jsonl"},
		{files{"x.json": strings.Repeat(`{"id":"elsewhere","label":"a","score":1}`+"\n", 2)}, "x.json"},
		{files{"placers/" + hex[:16] + ".json": "[]"}, "placers/" + hex[:16] + ".json"},
		{files{"x": "id\nletter\n"}, "x"},
		{files{"x": "id,job\nletter," + hex[:32] + "\n"}, "x"},
		{files{"x": "alice  " + token + "\n"}, "x"},
		{files{"x": "capline audit bundle\n\x01"}, "x"},
		{files{"x/worker.json": `{"capline_worker": 1}`, "x/lock": "", "x/control.json": "{}"}, "x"},
		{files{"x/node.json": `{"format": "capline-data/1"}`, "x/groups/log": "log"}, "x"},
		{files{"x/clusters/" + hex + "/identity": "", "x/jobs/pack": "pack"}, "x"},
		{files{"x.json": `{"token":"` + token + `"}`}, "x.json"},
		{files{"x.json": "{\n  \"invitations\": [\n    {\n      \"token\": \"" + token + "\"\n}]}"}, "x.json"},
		{files{"x.json": "{\n  \"documents\": 5,\n  \"labelled\": 4,\n  \"problems\": 1\n}"}, "x.json"},
		{files{"x.json": `{"verdict":"guilty","job":"welder"}`}, ""},
		{files{"x.jsonl": `{"text":"buy","label":"spam","id":"1"}` + "\n"}, ""},
		{files{"x.jsonl": `{"id":"` + hex[:32] + `","customer":"Ann","text":"hello"}` + "\n"}, ""},
		{files{"x.json": `{"number":1,"label":"billing","title":"Late"}`}, ""},
		{files{"x.json": `{"number":1,"label":"billing","title":"` + strings.Repeat("a", ownHead) + `"}` + "\n"}, ""},
		{files{"x.json": `{"id":1,"label":"a","problem":"","answer":"` + strings.Repeat("a", ownHead) + `"}` + "\n"}, "x.json"},
		{files{"x.json": strings.Repeat(`{"id":1,"label":"a","answer":"`+strings.Repeat("a", ownHead)+`"}`+"\n", 2)}, "x.json"},
		{files{"x.csv": "id,label,problems seen\n1,a,none\n"}, ""},
		{files{"x": "id\n17\n"}, ""},
		{files{"x": "Ask for a capline-customer-token.\n"}, ""},
		{files{"x.jsonl": `{"id":"1","label":"spam","text":"buy"}` + "\n"}, ""},
		{files{"x/job.json": `{"title": "welder"}`, "x/outline": "The work"}, ""},
		{files{"x/lists/" + hex[:32]: "Members", "x/keys/" + hex: "Key accounts", "x/key": "to the map", "x/" + hex[:32]: "Dear Ann"}, ""},
		{files{"x/lists/" + hex[:32]: `{"version":2,"job":"` + hex[:32] + `","documents":1}`, "x/lock": ""}, "x"},
		{files{"x/keys/" + hex: hex[:32]}, "x"},
		{files{"x/keys/house": "under the mat", "x/lock": "is broken"}, ""},
	} {
		c.files["letter"] = "Dear all"
		in := scan(t, write(t, "", c.files), eachAlone)
		documents := map[bool]int{true: len(c.files), false: 1}[c.own == ""]
		if !slices.Equal(in.Own, strings.Fields(c.own)) || len(slices.Concat(groupsOf(t, in)...)) != documents {
			t.Errorf("%.60q: %d documents were read, and %q left out", c.files, in.Documents, in.Own)
		}
	}
}

func TestAShardIsReadWhateverKeyItsTextIsNamedUnder(t *testing.T) {
	for _, key := range []string{"problem", "function", "run"} {
		shards := files{"closed.jsonl": `{"id":"1","label":"hardware","` + key + `":"it jams"}`, "open.jsonl": `{"id":"2","` + key + `":"it smokes"}`, "rows.jsonl": `{"id":"2","label":"a"}`}
		if in := scan(t, write(t, "", shards), Options{TextColumn: key, Each: true}); in.Documents != 2 || !slices.Equal(in.Own, []string{"rows.jsonl"}) {
			t.Errorf("under %s, %d documents were read, and %q left out", key, in.Documents, in.Own)
		}
	}
}

func TestWhatCouldBeResultsOrDocumentsIsNeitherSentNorDropped(t *testing.T) {
	const shard = `{"id":"1","text":"a"}` + "\n" + `{"id":"2","text":"b"}`
	type result struct {
		ID      string `parquet:"id"`
		Label   string `parquet:"label"`
		Problem string `parquet:"problem"`
		Text    string `parquet:"text"`
	}
	for name, content := range map[string]string{
		"rows.jsonl":   rowsOf(`{"id":"R%d","label":"a","problem":"","text":"A"}`, 0, 2),
		"long.jsonl":   rowsOf(`{"id":"R%d","label":"a","problem":"","text":"`+strings.Repeat("A", ownHead)+`"}`, 0, 2),
		"given.csv":    "id\n1\n2\n",
		"rows.parquet": parquetOf([]result{{"R", "a", "", "A"}}, parquet.KeyValueMetadata(parquetrows.ResultsKey, "1")),
	} {
		expectError(t, write(t, "", files{"mail.jsonl": shard, name: content}), eachAlone, `--is-document "`+name)
	}
	settled := write(t, "", files{"mail.jsonl": shard, "rows.jsonl": rowsOf(`{"id":"R%d","label":"a","problem":"","text":"A"}`, 0, 2)})
	if in := scan(t, settled, Options{Each: true, Documents: []string{"rows.jsonl"}}); in.Documents != 4 {
		t.Errorf("the flag gave %d documents", in.Documents)
	}
	nullsFirst := rowsOf(`{"id":"N%d","label":"a"}`, 0, ownHead/10) + `{"id":"3","label":"a","text":"c"}`
	expectError(t, write(t, "", files{"part-0.jsonl": shard, "part-1.jsonl": nullsFirst}), eachAlone, "part-1.jsonl line 1")
}

func TestThePartsOfATableAreNeverOneDocumentEach(t *testing.T) {
	named := Options{IDColumn: "sku", TextColumn: "title"}
	expectError(t, write(t, "", files{"year=2023/part-00000-c000.csv": "sku,title\n1,Mug\n"}), Options{}, "a part of one")
	expectError(t, write(t, "", files{"2023.csv": "sku,title\n1,Mug\n"}), named, "is a table")
	const emptyBzip2 = "BZh9\x17rE8P\x90\x00\x00\x00\x00"
	expectGroups(t, scan(t, write(t, "", files{"part-0.json.bz2": emptyBzip2, "part-1.json": rowsOf(`{"sku":%d,"title":"Mug"}`, 1, 3)}), named), "1=Mug 2=Mug")
}
