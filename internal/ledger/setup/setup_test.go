package setup

import (
	"bytes"
	"encoding/base64"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

func founded(t testing.TB) string {
	dir := filepath.Join(t.TempDir(), "cluster")
	if err := Init(dir, testPlan(dir)); err != nil {
		t.Fatal(err)
	}
	return dir
}

func testPlan(dir string) Plan {
	return Plan{Ledgers: []string{"a:7400", "b:7400", "127.0.0.1:7400"}, Placers: []string{"p:7443"}, Blobs: dir + "-blobs"}
}

func read(t testing.TB, path ...string) []byte {
	data, err := os.ReadFile(filepath.Join(path...))
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func ledger(t testing.TB, path ...string) LedgerConfig {
	config, err := LoadLedger(filepath.Join(path...))
	if err != nil {
		t.Fatal(err)
	}
	return config
}

func TestInitNeverOverwritesACluster(t *testing.T) {
	dir := founded(t)
	before := read(t, dir, "ledger-1", ConfigName)
	if err := Init(dir, testPlan(dir)); err == nil || !bytes.Equal(before, read(t, dir, "ledger-1", ConfigName)) {
		t.Errorf("the second init gave %v", err)
	}
}

func TestABadPlanWritesNothing(t *testing.T) {
	for want, spoil := range map[string]func(*Plan){
		"at least one placer": func(p *Plan) { p.Placers = nil },
		"its own port":        func(p *Plan) { p.Placers = []string{"a:7400"} },
		"not an address":      func(p *Plan) { p.Placers = []string{"https://p"} },
		"no blob store":       func(p *Plan) { p.Blobs = "" },
		"unsupported":         func(p *Plan) { p.Blobs = "ftp://x" },
		"at least 5":          func(p *Plan) { p.Replicas = 5 },
	} {
		parent := t.TempDir()
		plan := testPlan(filepath.Join(parent, "cluster"))
		spoil(&plan)
		if err := Init(filepath.Join(parent, "cluster"), plan); err == nil || !strings.Contains(err.Error(), want) || CheckEmpty(parent) != nil {
			t.Errorf("want %q and no files, got %v", want, err)
		}
	}
}

func TestOnlyALedgersConfigHoldsTheClusterSecret(t *testing.T) {
	dir := founded(t)
	secret := ledger(t, dir, "ledger-1").Secret
	err := filepath.WalkDir(dir, func(path string, entry os.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data := read(t, path)
		has := bytes.Contains(data, secret[:]) || bytes.Contains(data, []byte(secret.String())) ||
			bytes.Contains(data, []byte(base64.StdEncoding.EncodeToString(secret[:])))
		if should, _ := filepath.Match(filepath.Join(dir, "ledger-*", ConfigName), path); has != should {
			t.Errorf("%s: has the secret: %v", path, has)
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestOnlyALoopbackAddressKeepsAServerOffOtherInterfaces(t *testing.T) {
	dir := founded(t)
	if far, near := ledger(t, dir, "ledger-1"), ledger(t, dir, "ledger-3"); far.Listen != ":7400" || near.Listen != "127.0.0.1:7400" || far.Metrics != "127.0.0.1:8400" {
		t.Errorf("got %+v and %+v", far.Server, near.Server)
	}
}

func TestAnEditedConfigReadsTheSameOrSaysWhyNot(t *testing.T) {
	dir := founded(t)
	path := filepath.Join(dir, "ledger-1", ConfigName)
	clean, text := ledger(t, path), string(read(t, path))
	for edited, want := range map[string]string{
		"\ufeff" + strings.ReplaceAll(text, "\n", "\r\n"):       "",
		strings.Replace(text, `"listen"`, `"listn"`, 1):         `unknown field "listn"`,
		strings.Replace(text, "ledger/3", "ledger/4", 1):        `format is "capline-ledger/4"`,
		string(read(t, dir, "placer-1", ConfigName)):            `format is "capline-placer/2"`,
		strings.Replace(text, `"node": 1`, `"node": 0`, 1):      "needs node",
		strings.Replace(text, `"replicas": 3`, `"nodes":[]`, 1): "malformed",
		text[:len(text)/2]: "not valid JSON",
	} {
		if err := os.WriteFile(path, []byte(edited), 0o600); err != nil {
			t.Fatal(err)
		}
		got, err := LoadLedger(path)
		if want == "" && (err != nil || !reflect.DeepEqual(got, clean)) || want != "" && (err == nil || !strings.Contains(err.Error(), want)) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
}

func TestALedgerRefusesAnotherLedgersDataFolder(t *testing.T) {
	dir := founded(t)
	config := ledger(t, dir, "ledger-1")
	for data, want := range map[string]string{
		config.Data:                            "",
		t.TempDir():                            "",
		ledger(t, dir, "ledger-2").Data:        "belongs to ledger 2",
		ledger(t, founded(t), "ledger-1").Data: "another cluster",
	} {
		config.Data = data
		if err := config.CheckData(); (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
}

func FuzzLoadLedger(f *testing.F) {
	f.Add(read(f, founded(f), "ledger-1", ConfigName))
	f.Fuzz(func(t *testing.T, data []byte) {
		var config LedgerConfig
		if decode(data, ledgerFormat, &config) != nil || config.Layout.Validate() != nil {
			return
		}
		for _, group := range config.Layout.Groups {
			if members := Members(config.Layout, group.ID); len(members) < 3 && !group.Abandoned() {
				t.Errorf("group %d passes with the members %v", group.ID, members)
			}
		}
	})
}
