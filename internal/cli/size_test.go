package cli

import "testing"

func TestASizeWithADecimalCommaIsRefused(t *testing.T) {
	for text, want := range map[string]uint64{
		"1.5GB": 1.5e9, "1,500MB": 1.5e9, "1,024 MiB": 1 << 30, "500,000": 5e5, "1,000,000KB": 1e9, "1,000.5GB": 1000.5e9,
		"1,5GB": 0, "0,25GB": 0, "0,250MB": 0, "1,250GB": 0, "1.000,5MB": 0, "12,5 MB": 0,
	} {
		if got, err := parseSize(text); got != want || (err != nil) != (want == 0) {
			t.Errorf("%q gives %d, %v", text, got, err)
		}
	}
}
