package volunteer

import (
	"testing"
	"time"
)

func TestHoursIncludeTheirStartAndMayPassMidnight(t *testing.T) {
	for text, want := range map[string]string{
		"all":               "111111111111111111111111",
		"0-24":              "111111111111111111111111",
		"9-17":              "000000000111111110000000",
		"18:00-08:00":       "111111110000000000111111",
		"22-0, 11:30-13:01": "000000000000110000000011",
	} {
		var hours Hours
		if err := hours.UnmarshalText([]byte(text)); err != nil {
			t.Fatal(text, err)
		}
		for hour := range 24 {
			if hours.include(time.Date(2027, 3, 28, hour, 0, 0, 0, time.UTC)) != (want[hour] == '1') {
				t.Errorf("%q is wrong at %d", text, hour)
			}
		}
	}
	for _, text := range []string{"9", "9-9", "24-0", "9-25", "9am-5pm", "9-17,", "9:60-10", "-"} {
		if new(Hours).UnmarshalText([]byte(text)) == nil {
			t.Errorf("%q was accepted", text)
		}
	}
}

func TestAWorkerRestsOnBatteryUnlessToldOtherwise(t *testing.T) {
	unplugged := func() bool { return true }
	if (Settings{}).whyRest(time.Now(), unplugged) == "" || (Settings{OnBattery: true}).whyRest(time.Now(), unplugged) != "" {
		t.Error("the battery, or the setting, was ignored")
	}
}

func TestSettingsKeepWithinTheLimits(t *testing.T) {
	for _, c := range []struct {
		chosen, limits, want Settings
	}{
		{Settings{}, Settings{Cores: 2, Memory: 512 << 20}, Settings{Cores: 1, Memory: 384 << 20}},
		{Settings{}, Settings{Cores: 8, Memory: 16 << 30}, Settings{Cores: 4, Memory: 8 << 30}},
		{Settings{}, Settings{Cores: 8, Memory: 128 << 30}, Settings{Cores: 4, Memory: 16 << 30}},
		{Settings{Cores: 3, Memory: 4 << 30}, Settings{Cores: 2, Memory: 512 << 20}, Settings{Cores: 3, Memory: 384 << 20}},
	} {
		if got := c.chosen.within(c.limits.Cores, c.limits.Memory); got != c.want {
			t.Errorf("%+v gives %+v", c, got)
		}
	}
}
