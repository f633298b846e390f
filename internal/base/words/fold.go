package words

import (
	"strings"

	"golang.org/x/text/unicode/norm"
)

// Fold gives the same text for names that a person takes for one: those that differ in case, spacing or Unicode form.
// The directory's log depends on it, so it never changes.
func Fold(name string) string {
	if name = strings.ToLower(strings.ToUpper(norm.NFKC.String(name))); strings.Contains(name, "  ") {
		return strings.Join(strings.Fields(name), " ")
	}
	return name
}
