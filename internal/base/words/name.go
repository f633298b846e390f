package words

import (
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"
)

// MaxName is the most bytes in the name of an account, a job or a matter.
const MaxName = 200

// CheckName reports a name that could not be shown or typed again as it is.
func CheckName(name string) error {
	switch {
	case name == "" || len(name) > MaxName:
		return fmt.Errorf("the name %.40q has %d bytes, but must have 1 to %d", name, len(name), MaxName)
	case !utf8.ValidString(name) || strings.ContainsFunc(name, func(r rune) bool { return !unicode.IsPrint(r) }):
		return fmt.Errorf("the name %q has a character that cannot be printed", name)
	case name != strings.TrimSpace(name):
		return fmt.Errorf("the name %q starts or ends with a space", name)
	}
	return nil
}
