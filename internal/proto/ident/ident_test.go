package ident_test

import (
	"encoding/json"
	"strings"
	"testing"

	"capline/internal/proto/ident"
)

func TestTasksOfTheTwoKindsNeverCollide(t *testing.T) {
	for _, n := range []uint32{0, 17, 1<<31 - 1} {
		group, combine := ident.GroupTask(n), ident.CombineTask(n)
		if group.IsCombine() || !combine.IsCombine() || group.Index() != n || combine.Index() != n {
			t.Errorf("number %d gives %v and %v", n, group, combine)
		}
	}
	if names := ident.GroupTask(17).String() + " " + ident.CombineTask(3).String(); names != "g17 c3" {
		t.Errorf("the names are %q", names)
	}
}

func TestJobsAndHashesSurviveJSON(t *testing.T) {
	type pair struct {
		Job  ident.Job
		Hash ident.Hash
	}
	sent, read := pair{ident.Job{0xab, 15: 1}, ident.Hash{0xcd, 31: 2}}, pair{}
	data, err := json.Marshal(sent)
	if err != nil || json.Unmarshal(data, &read) != nil || read != sent || !strings.Contains(string(data), sent.Hash.String()) {
		t.Fatalf("%s reads as %v, %v", data, read, err)
	}
}

func FuzzParseJob(f *testing.F) {
	for _, text := range []string{"", "ab", strings.Repeat("Ab", 16), strings.Repeat("xy", 16), strings.Repeat("ab", 5000)} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		job, err := ident.ParseJob(text)
		if err == nil && job.String() != strings.ToLower(text) || err != nil && len(err.Error()) > 1000 {
			t.Fatalf("%q gives %v, %v", text, job, err)
		}
	})
}
