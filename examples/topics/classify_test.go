package main

import "testing"

func TestASubjectIsReadOverAllItsLines(t *testing.T) {
	for document, want := range map[string]any{
		"Subject: one\r\n two\r\n\tthree\r\nTo: desk\r\n four\r\n": "one two three",
		"Subject:\n one\n\n two":                                   "one",
		"Subject:\n\nbody":                                         "",
		"To: desk\n\nSubject: one":                                 nil,
	} {
		if got := subject([]byte(document)); got != want {
			t.Errorf("%q has the subject %v, want %v", document, got, want)
		}
	}
}
