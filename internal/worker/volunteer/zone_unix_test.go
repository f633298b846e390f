//go:build !windows

package volunteer

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestHoursFollowTheMachineIntoAnotherZone(t *testing.T) {
	path := filepath.Join(t.TempDir(), "localtime")
	t.Setenv("TZ", ":"+path)
	nightly, midnight := Settings{Hours: "22:00-06:00", OnBattery: true}, time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	for _, hour := range []uint32{1, 12, 5} {
		file, _ := binary.Append([]byte("TZif"), binary.BigEndian, [11]uint32{8: 1, 9: 4, 10: hour * 3600})
		if err := os.WriteFile(path, append(file, "\x00\x00LOC\x00"...), 0o600); err != nil {
			t.Fatal(err)
		}
		if why := nightly.whyRest(midnight, nil); (why != "") != (hour == 12) {
			t.Errorf("at %d o'clock the reason to rest is %q", hour, why)
		}
	}
}
