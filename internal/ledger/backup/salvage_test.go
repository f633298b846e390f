package backup

import (
	"os"
	"path/filepath"
	"testing"

	"capline/internal/base/must"
	"capline/internal/ledger/setup"
)

func TestASalvageNamesACopyThatItCannotReadThoughAnotherDiskHasTheGroup(t *testing.T) {
	dir := t.TempDir()
	plan := setup.Plan{Ledgers: []string{"a:1", "b:1", "c:1", "d:1"}, Placers: []string{"p:1"}, Replicas: 3, Blobs: t.TempDir()}
	if err := setup.Init(dir, plan); err != nil {
		t.Fatal(err)
	}
	var disks []setup.LedgerConfig
	for _, name := range []string{"ledger-1", "ledger-2", "ledger-4"} {
		disks = append(disks, must.Get(setup.LoadLedger(filepath.Join(dir, name))))
	}
	if label, err := Salvage(t.TempDir(), disks); err != nil || len(label.Damaged) > 0 {
		t.Fatalf("sound disks give %+v: %v", label.Damaged, err)
	}
	for _, file := range must.Get(filepath.Glob(filepath.Join(disks[0].GroupsDir(), "group-0", "*"))) {
		if err := os.Truncate(file, 20); err != nil {
			t.Fatal(err)
		}
	}
	if label, err := Salvage(t.TempDir(), disks); err != nil || len(label.Damaged) != 1 || label.Damaged[0].Ledger != 1 || label.Damaged[0].Group != 0 || label.Damaged[0].Absent {
		t.Errorf("with ledger 1's directory cut short, the damage is %+v: %v", label.Damaged, err)
	}
	if err := os.RemoveAll(filepath.Join(disks[0].GroupsDir(), "group-0")); err != nil {
		t.Fatal(err)
	}
	if label, err := Salvage(t.TempDir(), disks); err != nil || len(label.Damaged) != 1 || !label.Damaged[0].Absent {
		t.Errorf("with no directory at ledger 1, the damage is %+v: %v", label.Damaged, err)
	}
}
