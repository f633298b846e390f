package volunteer

import (
	"strings"
	"testing"
	"testing/fstest"
)

func TestOnlyTheMachinesOwnBatteryRunningDownCounts(t *testing.T) {
	const battery = "BAT0/type=Battery BAT0/status=Discharging "
	for files, want := range map[string]bool{
		"":                                    false,
		battery:                               true,
		battery + "AC/type=Mains AC/online=0": true,
		battery + "AC/type=Mains AC/online=1": false,
		battery + "BAT0/scope=Device":         false,
		battery + "BAT1/type=Battery BAT1/status=Full": true,
		"BAT0/type=Battery BAT0/status=Charging":       false,
	} {
		supplies := fstest.MapFS{}
		for file := range strings.FieldsSeq(files) {
			name, value, _ := strings.Cut(file, "=")
			supplies[name] = &fstest.MapFile{Data: []byte(value + "\n")}
		}
		if discharging(supplies) != want {
			t.Errorf("%q: want %v", files, want)
		}
	}
}
