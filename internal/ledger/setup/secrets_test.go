package setup

import (
	"bytes"
	"path/filepath"
	"testing"

	"capline/internal/ledger/custody"
	"capline/internal/proto/api"
)

func TestAPlacerNeverGoesBackToAnEarlierRotationsKeys(t *testing.T) {
	dir := founded(t)
	config, placer := ledger(t, dir, "ledger-1"), filepath.Join(dir, PlacerName(1))
	var files [2][]byte
	for i := range files {
		config = config.WithSecret(custody.NewSecret())
		path := filepath.Join(t.TempDir(), "placer.json")
		if err := config.WritePlacer(path, "p:7443", api.NewSecret()); err != nil {
			t.Fatal(err)
		}
		files[i] = read(t, path)
	}
	for _, file := range [][]byte{files[0], files[1], files[1]} {
		if err := UseSecret(placer, file); err != nil {
			t.Fatal(err)
		}
	}
	before := read(t, placer, ConfigName)
	if err := UseSecret(placer, files[0]); err == nil || !bytes.Equal(before, read(t, placer, ConfigName)) {
		t.Errorf("the earlier file gives %v", err)
	}
}
