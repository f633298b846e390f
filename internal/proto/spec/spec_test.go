package spec

import (
	"encoding/json"
	"math/rand/v2"
	"strings"
	"testing"
)

func TestARepeatedCommandAsksForWhatItDidInTheEarlierFormat(t *testing.T) {
	for now, earlier := range map[Format]Format{Matched: Current, MatchedOneByOne: OneByOne} {
		if asked := (Spec{Module: Hash{1}, Format: now}).AsAsked(); asked != (Spec{Module: Hash{1}, Format: earlier}) {
			t.Errorf("format %d is asked for as %d", now, asked.Format)
		}
	}
}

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
	for _, s := range []Spec{{Cost: MaxCost + 1}, {MemoryMiB: MaxMemoryMiB + 1}, {Seconds: MaxSeconds + 1}, {Format: LastFormat + 1}, {ResultBytes: MaxResultBytes + 1}} {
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

func TestResultRoomBoundsEveryGroupingAndIsExactForEvenOnes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, s := range []Spec{{}, {Module: Hash{1}}, {Module: Hash{1}, ResultBytes: 255}, {Module: Hash{1}, ResultBytes: MaxResultBytes, SummaryBytes: 20}} {
		if s.ResultSize(5) != 0 || s.PartialSize(5) != 0 || s.ResultRoom(5, 25, true) != 0 {
			t.Errorf("%+v has a size in format 0", s)
		}
		s.Format = Current
		if got, want := s.ResultRoom(1000, 5000, false), int64(1000*s.ResultSize(5)); got != want {
			t.Errorf("%+v reserves %d for %d", s, got, want)
		}
		for range 100 {
			var groups, documents uint64
			var taken int64
			for range 10 {
				inputs := 1 + random.IntN(1<<random.IntN(7))
				for range inputs {
					docs := 1 + random.IntN(1<<random.IntN(12))
					groups, documents, taken = groups+1, documents+uint64(docs), taken+int64(s.ResultSize(docs))
				}
				taken += int64(s.PartialSize(inputs))
			}
			if room := s.ResultRoom(groups, documents, true); taken > room {
				t.Fatalf("%+v takes %d of %d", s, taken, room)
			}
		}
	}
}
