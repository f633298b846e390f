package spec

import (
	"encoding/json"
	"strings"
	"testing"
)

func TestJSONHasAModuleInHexAndOnlyWhenSet(t *testing.T) {
	for want, s := range map[string]Spec{
		`{"cost":3}`: {Cost: 3},
		`{"module":"ab` + strings.Repeat("0", 62) + `","seconds":5}`: {Module: Hash{0xab}, Seconds: 5},
	} {
		var decoded Spec
		got, err := json.Marshal(s)
		if err != nil || string(got) != want || json.Unmarshal(got, &decoded) != nil || decoded != s {
			t.Errorf("%+v became %s (%v), then %+v", s, got, err, decoded)
		}
	}
	if json.Unmarshal([]byte(`{"module":"ab"}`), new(Spec)) == nil {
		t.Error("a short hash was accepted")
	}
}

func TestSettingsPastTheirBoundsAreRefused(t *testing.T) {
	for _, s := range []Spec{{Cost: MaxCost + 1}, {MemoryMiB: MaxMemoryMiB + 1}, {Seconds: MaxSeconds + 1}} {
		if s.Validate() == nil {
			t.Errorf("%+v was accepted", s)
		}
	}
	for _, s := range []Spec{{}, {Cost: MaxCost, MemoryMiB: MaxMemoryMiB, Seconds: MaxSeconds}} {
		if err := s.Validate(); err != nil {
			t.Error(err)
		}
	}
}
