package setup

import (
	"net/netip"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"capline/internal/base/must"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
	"capline/internal/proto/pki"
)

func TestNoDamagedFileOfADataFolderIsBelieved(t *testing.T) {
	c := LedgerConfig{Node: 1, Data: t.TempDir()}
	for path, file := range map[string]struct {
		written  error
		believed func() bool
	}{
		c.notePath():       {c.Remember(must.Get(layout.New([]string{"a:1", "b:1", "c:1"}, 3))), func() bool { _, ok := c.readNote(); return ok }},
		c.allowedPath():    {c.RememberAllowed(pki.AllowList{Version: 2, Badges: []ident.Hash{{1}}}), func() bool { return c.AllowedPlacers().Version > 0 }},
		c.placersPath():    {c.RememberPlacers([]netip.AddrPort{netip.MustParseAddrPort("127.0.0.1:1")}), func() bool { return c.KnownPlacers() != nil }},
		c.lastBackupPath(): {c.RememberBackup(12), func() bool { return c.LastBackup() != 0 }},
	} {
		if file.written != nil || !file.believed() {
			t.Fatalf("%s is not read back: %v", path, file.written)
		}
		sound, open := must.Get(os.ReadFile(path)), must.Get(os.OpenFile(path, os.O_WRONLY, 0))
		for at := range sound {
			for _, bit := range []byte{1, 1 << (at % 8)} {
				if must.Get(open.WriteAt([]byte{sound[at] ^ bit}, int64(at))); file.believed() {
					t.Fatalf("%s is believed with byte %d flipped", path, at)
				}
			}
			must.Get(open.WriteAt(sound[at:at+1], int64(at)))
		}
		for size := range slices.Backward(sound) {
			if err := open.Truncate(int64(size)); err != nil || file.believed() {
				t.Fatalf("%s is believed when cut to %d bytes: %v", path, size, err)
			}
		}
		_ = open.Close()
	}
}

func TestAnEarlierReleasesListOfPlacersIsKeptAndGivenAChecksum(t *testing.T) {
	c, list := LedgerConfig{Data: t.TempDir()}, pki.AllowList{Version: 2, Badges: []ident.Hash{{1}}}
	if err := save(c.allowedPath(), allowedFile{"capline-allowed-placers/1", list}); err != nil {
		t.Fatal(err)
	}
	err := c.UpgradeData()
	if text := string(must.Get(os.ReadFile(c.allowedPath()))); err != nil || !reflect.DeepEqual(c.AllowedPlacers(), list) || !strings.Contains(text, "checksum") {
		t.Fatalf("it became %s: %v", text, err)
	}
}
